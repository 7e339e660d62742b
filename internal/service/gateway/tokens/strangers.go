package tokens

import (
	"sync"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// MaxStrangers bounds the revoked tokens that the file does not name. Anyone can make up their IDs, so without it a stolen token
// could fill the log's list.
const MaxStrangers = ledger.FirstRevocations / 16

// Want is Revoked.Want for a caller's request. It does nothing, and returns false, for a stranger beyond MaxStrangers.
func (s *Set) Want(id, by ledger.User) bool {
	s.admitting.Lock()
	defer s.admitting.Unlock()
	if !s.Knows(id) && s.strangers() >= MaxStrangers {
		return false
	}
	s.Revoked.Want(id, by)
	return true
}

// IsStranger reports whether neither the file nor the log names a token.
func (s *Set) IsStranger(id ledger.User) bool {
	return !s.last.Load().ids[id] && !s.Revoked.isLogged(id)
}

func (s *Set) strangers() int {
	named, found := s.last.Load().ids, map[ledger.User]bool{}
	for _, ids := range []*sync.Map{&s.Revoked.wanted, &s.Revoked.logged} {
		for key := range ids.Range {
			if id := key.(ledger.User); !named[id] && s.Revoked.Has(id) {
				found[id] = true
			}
		}
	}
	return len(found)
}

// Resembles reports whether an ID that is not known is a slip of up to two digits away from a token's in the file. A true one is so
// about once in ten billion times, for each token there.
func (s *Set) Resembles(id ledger.User) bool {
	if s.Knows(id) {
		return false
	}
	for _, g := range s.last.Load().grants {
		if typed := id.String(); inCommon(typed, g.ID().String()) >= len(typed)-2 {
			return true
		}
	}
	return false
}

// inCommon returns the length of the longest subsequence of both.
func inCommon(a, b string) int {
	row := make([]int, len(b)+1)
	for i := range a {
		diagonal := 0
		for j := range b {
			if a[i] == b[j] {
				diagonal++
			}
			row[j+1], diagonal = max(diagonal, row[j], row[j+1]), row[j+1]
		}
	}
	return row[len(b)]
}
