package tokens

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// Load reads a token file.
func Load(path string) ([]Grant, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	grants, err := Parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return grants, nil
}

// Add makes a token and puts its grant in a file, which need not exist yet.
func Add(path, name string, scopes ...Scope) (token string, err error) {
	token, grant, err := New(name, scopes...)
	if err != nil {
		return "", err
	}
	return token, edit(path, func(lines []string) ([]string, error) {
		if slices.ContainsFunc(lines, named(name)) {
			return nil, fmt.Errorf("there is a token named %s already; choose another name, or revoke that one", name)
		}
		return append(lines, grant.Line()), nil
	})
}

// Revoke takes a grant out of a file.
func Revoke(path, name string) error {
	return edit(path, func(lines []string) ([]string, error) {
		if !validName.MatchString(name) || !slices.ContainsFunc(lines, named(name)) {
			return nil, fmt.Errorf("%s has no token named %s", path, name)
		}
		return slices.DeleteFunc(lines, named(name)), nil
	})
}

func named(name string) func(line string) bool {
	return func(line string) bool {
		words := strings.Fields(line)
		return len(words) > 0 && words[0] == name
	}
}

// edit replaces the file in one step, and keeps its comments. Edits take turns, since otherwise adding one
// token could bring back another that was being revoked. The file holds no secret, so a gateway that runs as
// another user may read it.
func edit(path string, change func(lines []string) ([]string, error)) error {
	if target, err := filepath.EvalSymlinks(path); err == nil { // or only the link would be replaced
		path = target
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink > 1 {
		return fmt.Errorf("%s has other hard links, which would keep its tokens as they are; make them symbolic links", path)
	}
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var lines []string
	for line := range strings.Lines(string(old)) {
		lines = append(lines, strings.TrimSuffix(line, "\n")+"\n")
	}
	lines, err = change(lines)
	if err != nil {
		return err
	}
	text := strings.Join(lines, "")
	if _, err := Parse(text); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return durable.WriteFile(path, []byte(text), 0o644)
}

// Set is the tokens of a file, as it was last read. It is safe for concurrent use.
type Set struct {
	path   string
	grants atomic.Pointer[map[[sha256.Size]byte]*Grant]
}

// Open reads a token file, which must hold at least one grant.
func Open(path string) (*Set, error) {
	s := &Set{path: path}
	if err := s.Reload(); err != nil {
		return nil, err
	}
	if len(*s.grants.Load()) == 0 {
		return nil, fmt.Errorf("%s holds no token; make one with: tidewater token add", path)
	}
	return s, nil
}

// Reload reads the file again. After an error the set is as it was, so that a slip in an editor locks
// nobody out.
func (s *Set) Reload() error {
	grants, err := Load(s.path)
	if err != nil {
		return err
	}
	byHash := make(map[[sha256.Size]byte]*Grant, len(grants))
	for i := range grants {
		byHash[grants[i].Hash] = &grants[i]
	}
	s.grants.Store(&byHash)
	return nil
}

// Find returns the grant of the token in an Authorization header, or nil. The time that it takes depends
// only on the token's hash, which tells a guesser nothing about any token.
func (s *Set) Find(header string) *Grant {
	scheme, token, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	return s.ByHash(sha256.Sum256([]byte(strings.TrimSpace(token))))
}

// ByHash returns the grant of the token with a hash, or nil.
func (s *Set) ByHash(hash [sha256.Size]byte) *Grant { return (*s.grants.Load())[hash] }
