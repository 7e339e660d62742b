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
