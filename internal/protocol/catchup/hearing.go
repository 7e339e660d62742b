package catchup

import (
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Hearing questions the archives as a Replica does, for a validator that cannot run before it has pruned.
type Hearing struct{ replica Replica }

// NewHearing takes the books of the disk's newest checkpoint. Of the config it reads Retention, Scheme and Nonce.
func NewHearing(config Config, disk Disk, books *ledger.Books) *Hearing {
	var seed [32]byte
	copy(seed[:], config.Nonce[:])
	h := &Hearing{Replica{config: config, disk: disk, books: books, random: rand.New(rand.NewChaCha8(seed))}}
	r := &h.replica
	r.head = &proof.Sealed{Header: proof.Header{Height: disk.Height()}}
	r.pruner.begin(r)
	return h
}

// Receive takes any validator's message.
func (h *Hearing) Receive(from ledger.ValidatorID, m wire.Message) {
	request, ok := answers(m)
	if !ok || request == 0 {
		return
	}
	if holdings, ok := m.(*wire.Holdings); ok && !h.follow(holdings.Amendments) {
		m = &wire.Refusal{Request: request}
	}
	h.replica.pruner.receive(&h.replica, from, request, m)
}

// follow takes an archive's later amendments as pending, so that the archives must be enough under those too. It reports false if
// they do not follow, or have a restart order.
func (h *Hearing) follow(amendments []*ledger.Amendment) bool {
	books := *h.replica.books
	later, err := books.Pending.Follow(h.replica.config.Scheme, amendments)
	if err != nil || later.Incarnation() != books.Pending.Incarnation() {
		return false
	}
	books.Pending, h.replica.books = later, &books
	return true
}

// Step returns what is to be sent, and what has happened. Keep.PruneBelow is above zero once archives have shown enough.
func (h *Hearing) Step() Effects {
	effects := h.replica.effects
	h.replica.effects = Effects{}
	return effects
}

// Over reports whether no answer is awaited.
func (h *Hearing) Over() bool {
	return !slices.ContainsFunc(h.replica.pruner.inquiries, func(q *inquiry) bool { return q.request != 0 })
}
