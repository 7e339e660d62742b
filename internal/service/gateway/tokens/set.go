package tokens

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// settling is how long an editor is given to finish saving, once a change has been seen.
const settling = 100 * time.Millisecond

// patience is how long a read may take before the file counts as unreadable.
const patience = 5 * time.Second

// Set is the tokens of a file, as it was last read. One goroutine may call Reload while any number read.
type Set struct {
	path  string
	mount mount         // on which the file was last read
	late  chan *reading // if not nil, a read is under way
	last  atomic.Pointer[reading]
}

// reading is the file at one moment. After an error it has no grants.
type reading struct {
	text   string
	grants map[[sha256.Size]byte]*Grant
	err    error
}

// Open reads a token file, which must hold at least one grant.
func Open(path string) (*Set, error) {
	s := &Set{path: path}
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
	return &reading{err: fmt.Errorf("a read of %s hangs", s.path)}
}

func (s *Set) read() *reading {
	file, err := os.OpenFile(s.path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // or a pipe with no writer would block it for ever
	if err != nil {
		return &reading{err: err}
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err = cmp.Or(err, s.checkInPlace(file)); err != nil {
		return &reading{err: err}
	}
	grants, err := Parse(string(text))
	if err != nil {
		return &reading{err: fmt.Errorf("%s: %w", s.path, err)}
	}
	r := &reading{text: string(text), grants: make(map[[sha256.Size]byte]*Grant, len(grants))}
	for i := range grants {
		r.grants[grants[i].Hash] = &grants[i]
	}
	return r
}

// checkInPlace fails for a file that has been deleted or moved away outside a mount, which goes on showing it.
func (s *Set) checkInPlace(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	now := cmp.Or(mountOf(file), s.mount)
	if info.Sys().(*syscall.Stat_t).Nlink == 0 || now.id == s.mount.id && now.source != s.mount.source {
		return fmt.Errorf("%s has been replaced outside its mount, where the gateway cannot see the new file; "+
			"mount it again, as by restarting the container, and best mount its folder", s.path)
	}
	s.mount = now
	return nil
}

// mount says which file or folder of its file system a mount shows.
type mount struct{ id, source string }

// mountOf returns zero on a system without /proc.
func mountOf(file *os.File) mount {
	self, err := procfs.Self()
	if err != nil {
		return mount{}
	}
	open, err := self.FDInfo(fmt.Sprint(file.Fd()))
	if err != nil {
		return mount{}
	}
	mounts, _ := self.MountInfo() // after an error there are none
	for _, m := range mounts {
		if strconv.Itoa(m.MountID) == open.MntID {
			return mount{open.MntID, m.Root}
		}
	}
	return mount{}
}

// Find returns the grant of the token in an Authorization header, or nil. If the file is unusable, it also says why.
// The time that it takes depends only on the token's hash, which tells a guesser nothing about any token.
func (s *Set) Find(header string) (*Grant, error) {
	scheme, token, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, nil
	}
	last := s.last.Load()
	return last.grants[sha256.Sum256([]byte(strings.TrimSpace(token)))], last.err
}

// ByHash returns the grant of the token with a hash, or nil.
func (s *Set) ByHash(hash [sha256.Size]byte) *Grant { return s.last.Load().grants[hash] }
