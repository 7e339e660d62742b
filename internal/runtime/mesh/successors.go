package mesh

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// successors are the keys that logged amendments will give to validators of the fleet. A validator may be alone in having the
// block that brings its new key into force. So a peer that dials it accepts that key, and takes only blocks from it, which prove
// themselves. A successor cannot dial in, or one that is started early could displace the validator.
type successors map[keys.Public]wire.Peer

func successorsOf(inForce, pending *ledger.Roster) *successors {
	next := successors{}
	for _, id := range inForce.Fleet {
		if len(pending.Amendments) > len(inForce.Amendments) && pending.Has(id) && pending.Validators[id].Identity != inForce.Validators[id].Identity {
			next[pending.Validators[id].Identity] = wire.ToValidator(id)
		}
	}
	return &next
}

// coming returns the last roster that the books are known to lead to.
func (m *Mesh) coming(books *ledger.Books) *ledger.Roster {
	if shown := m.shown.Load(); shown != nil && shown.DescendsFrom(books.Pending) {
		return shown
	}
	return books.Pending
}

// Show takes a later roster under which a client has shown a seal. A validator that was restored from before a re-key has never logged
// that amendment, and would not know the survivor. It must not be called during SetBooks.
func (m *Mesh) Show(sealer *ledger.Roster) {
	books := m.books.Load()
	if known := m.coming(books); sealer.Hash != known.Hash && sealer.DescendsFrom(known) {
		m.shown.Store(sealer)
		m.applyBooks(books)
	}
}

func (h *hub) succeeds(peer wire.Peer, key keys.Public) bool {
	next := h.successors.Load()
	if next == nil {
		return false
	}
	owner, ok := (*next)[key]
	return ok && owner == peer
}

// heeds reports whether a message that came under a key may be delivered.
func (h *hub) heeds(peer wire.Peer, key keys.Public, m wire.Message) bool {
	_, blocks := m.(*wire.Blocks)
	return blocks || !h.succeeds(peer, key)
}
