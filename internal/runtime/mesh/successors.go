package mesh

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// successors are the keys that logged amendments will give to validators of the fleet. A validator may be alone in having the
// block that brings its new key into force. So a peer that dials it accepts that key, and takes only blocks from it, which prove
// themselves. A successor cannot dial in, or one that is started early could displace the validator.
type successors struct {
	keys  map[keys.Public]wire.Peer
	shown *ledger.Roster // see Show; nil unless it is ahead of the roster in force
}

func successorsOf(inForce, pending, shown *ledger.Roster) *successors {
	next := &successors{keys: map[keys.Public]wire.Peer{}}
	add := func(later *ledger.Roster, among []ledger.ValidatorID) {
		for _, id := range among {
			if later.Has(id) && (!inForce.Has(id) || later.Validators[id].Identity != inForce.Validators[id].Identity) {
				next.keys[later.Validators[id].Identity] = wire.ToValidator(id)
			}
		}
	}
	if len(pending.Amendments) > len(inForce.Amendments) {
		add(pending, inForce.Fleet)
	}
	if shown != nil && len(shown.Amendments) > len(inForce.Amendments) && !shown.ForksFrom(pending) {
		next.shown = shown
		add(shown, shown.Fleet)
	}
	return next
}

// Show takes a later roster under which a seal has been shown. A validator that was restored from before it would not know a survivor
// that has since been re-keyed or moved, or has joined. It must not be called during SetBooks.
func (m *Mesh) Show(sealer *ledger.Roster) {
	if known := m.successors.Load().shown; known == nil || sealer.Hash != known.Hash && sealer.DescendsFrom(known) {
		m.shown.Store(sealer)
		m.applyBooks(m.books.Load())
	}
}

func (h *hub) succeeds(peer wire.Peer, key keys.Public) bool {
	next := h.successors.Load()
	if next == nil {
		return false
	}
	owner, ok := next.keys[key]
	return ok && owner == peer
}

// whereabouts returns what to dial for a validator, in order. The caller holds mu.
func (h *hub) whereabouts(id ledger.ValidatorID) (known []*ledger.Validator) {
	if roster := h.peersUnder(h.roster); roster.Has(id) {
		known = append(known, &roster.Validators[id])
	}
	if next := h.successors.Load(); next != nil && next.shown != nil && next.shown.Has(id) {
		if v := &next.shown.Validators[id]; len(known) == 0 || v.Address != known[0].Address {
			known = append(known, v)
		}
	}
	return known
}

// heeds reports whether a message that came under a key may be delivered.
func (h *hub) heeds(peer wire.Peer, key keys.Public, m wire.Message) bool {
	if _, blocks := m.(*wire.Blocks); blocks || !h.succeeds(peer, key) {
		return true
	}
	// A survivor may have dropped the blocks since, so its checkpoint is taken too. Before protocol 6, that may be of a log which was given up.
	switch shown := h.successors.Load().shown; m.(type) {
	case *wire.Status, *wire.Refusal, *wire.Manifest, *wire.Chunk, *wire.Page:
		return shown != nil && shown.Protocol >= ledger.Protocol6 && shown.Has(ledger.ValidatorID(peer.ID)) && shown.Validators[peer.ID].Identity == key
	}
	return false
}
