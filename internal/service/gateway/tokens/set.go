package tokens

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/mounted"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// settling is how long an editor is given to finish saving, once a change has been seen.
const settling = 100 * time.Millisecond

// patience is how long a read may take before the file counts as unreadable.
const patience = 5 * time.Second

// Set is the tokens of a file, as it was last read. One goroutine may call Reload while any number read.
type Set struct {
	// Revoked, if it is set before the first use, has tokens that are refused whatever the file says.
	Revoked *Revoked

	file mounted.File
	late chan *reading // if not nil, a read is under way
	last atomic.Pointer[reading]

	admitting sync.Mutex // for Want
}

// reading is the file at one moment. After an error it has no grants.
type reading struct {
	text   string
	grants map[[sha256.Size]byte]*Grant
	ids    map[ledger.User]bool // of its grants, and of those that it has revoked
	err    error
}

// Open reads a token file, which must hold at least one grant.
func Open(path string) (*Set, error) {
	s := &Set{file: mounted.File{Path: path}}
	first := s.read()
	if first.err != nil {
		return nil, first.err
	}
	if len(first.grants) == 0 {
		return nil, fmt.Errorf("%s holds no token; make one with: tidewater token add", path)
	}
	s.last.Store(first)
	return s, nil
}

// Reload reads the file again. After an error the set is empty, since any token may have been revoked.
func (s *Set) Reload() error {
	next := s.readInTime()
	if next.text != s.last.Load().text {
		time.Sleep(settling)
		next = s.readInTime()
	}
	s.last.Store(next)
	for _, ids := range revokedIn(next.text) {
		for i := 0; s.Revoked != nil && i < len(ids); i++ {
			s.Revoked.Want(ids[i], Owner)
		}
	}
	return next.err
}

// Err returns the error of the last Reload.
func (s *Set) Err() error { return s.last.Load().err }

// readInTime gives up on a read that hangs, as on a dead mount, and starts no other until that has ended.
// It counts its wait in steps, so that a pause of the whole process does not use it up.
func (s *Set) readInTime() *reading {
	if s.late == nil {
		done := make(chan *reading, 1)
		s.late = done
		go func() { done <- s.read() }()
	}
	for range patience / settling {
		select {
		case r := <-s.late:
			s.late = nil
			return r
		case <-time.After(settling):
		}
	}
	return &reading{err: fmt.Errorf("a read of %s hangs", s.file.Path)}
}

func (s *Set) read() *reading {
	text, err := s.file.Read()
	if err != nil {
		return &reading{err: err}
	}
	grants, err := Parse(text)
	if err != nil {
		return &reading{err: fmt.Errorf("%s: %w", s.file.Path, err)}
	}
	r := &reading{text: text, grants: make(map[[sha256.Size]byte]*Grant, len(grants)), ids: map[ledger.User]bool{}}
	for i := range grants {
		r.grants[grants[i].Hash], r.ids[grants[i].ID()] = &grants[i], true
	}
	for _, ids := range revokedIn(text) {
		for _, id := range ids {
			r.ids[id] = true
		}
	}
	return r
}

// Find returns the grant of the token in an Authorization header, or nil. If the file is unusable, it also says why.
// The time that it takes depends only on the token's hash, which tells a guesser nothing about any token.
func (s *Set) Find(header string) (*Grant, error) {
	scheme, token, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, nil
	}
	last, token := s.last.Load(), strings.TrimSpace(token)
	plain := hashOf(token, false)
	if g := last.grants[plain]; g != nil && g.Limits == nil {
		return s.unlessRevoked(g), last.err
	}
	g := last.grants[hashOf(token, true)]
	if g == nil || g.Limits == nil {
		return nil, last.err
	}
	if s.Revoked != nil {
		s.Revoked.aliases.LoadOrStore(g.ID(), ledger.User(plain[:]))
	}
	return s.unlessRevoked(g), last.err
}

// ByHash returns the grant of the token with a hash, or nil.
func (s *Set) ByHash(hash [sha256.Size]byte) *Grant {
	return s.unlessRevoked(s.last.Load().grants[hash])
}

// Knows reports whether an ID is that of a token in the file, or of a revoked one.
func (s *Set) Knows(id ledger.User) bool {
	return s.last.Load().ids[id] || s.Revoked != nil && s.Revoked.Has(id)
}

func (s *Set) unlessRevoked(g *Grant) *Grant {
	if g != nil && s.Revoked != nil && s.Revoked.Has(g.ID()) {
		return nil
	}
	return g
}
