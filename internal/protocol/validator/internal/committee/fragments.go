package committee

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/mempool"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A leader that sends its batch whole sends it 29 times, while the members' links lie idle. So it cuts a large one
// into an erasure fragment for each seat, each member shows its fragment to the others, and any half of them give the
// batch back. Everyone then sends it about twice. Any quorum without its leader is half or more, so members that
// lie or are silent cannot hold a batch up while the others could certify it.
//
// The leader tells each member the hashes of all fragments, which keeps liars' fragments out. Fragments prove nothing:
// what they give back must be the batch that the leader signed for, and is then treated as if it had come whole.

// assembly is what a member has of one slot's fragments, in its present view.
type assembly struct {
	own       *wire.Proposal // the leader's, to this member
	fragments [][]byte       // by seat; once own has come, only those that match its hashes
	heard     []bool         // by seat: each is heard once
	done      bool           // there were enough, and they have been let go
}

// cut returns the form in which each seat gets a proposal. Fragments cost a hop and many messages, so a batch that
// every leader must be able to send goes whole. So does any among four with wide batches: fragments would only halve what
// the leader sends, and have every member hash and decode the log on its loop.
func (m *Member) cut(p *wire.Proposal) []*wire.Proposal {
	if p.Size() > mempool.LeastRoom && (len(m.members) > 4 || m.env.Params.Scale() == 1) {
		if parts, err := erasure.Cut(p, len(m.members)); err == nil { // no committee is too large for the erasure code
			return parts
		}
	}
	return slices.Repeat([]*wire.Proposal{p}, len(m.members))
}

// signed returns what this view's leader is known to have signed for a round, if only by a fragment, or nil.
func (m *Member) signed(round uint64) *wire.Proposal {
	if a := m.assemblies[round]; a != nil && a.own != nil {
		return a.own
	}
	return m.parts.Slots.Get(round, m.number).Offer(m.view)
}

// onFragment takes a fragment of this view from a member.
func (m *Member) onFragment(from ledger.ValidatorID, p *wire.Proposal) error {
	n, most, size := len(m.members), int(m.env.Params.BatchBytes), len(p.Fragment.Data)
	if p.Batch != nil || most <= mempool.LeastRoom || size == 0 || size > erasure.FragmentSize(most+wire.BatchOverhead, n) {
		return env.ErrMalformed
	}
	if m.Leader() == m.env.Self {
		return nil
	}
	a, seat := m.assemblies[p.Sequence], m.replica.Group.Seat(from)
	if a == nil {
		a = &assembly{fragments: make([][]byte, n), heard: make([]bool, n)}
		m.assemblies[p.Sequence] = a
	}
	if from == m.Leader() {
		if err := m.takeOwnFragment(a, p); err != nil {
			return err
		}
	} else if !a.done && !a.heard[seat] {
		a.heard[seat] = true
		a.add(seat, p.Fragment.Data)
	}
	if a.own != nil && a.count() >= erasure.Needed(n) {
		if err := m.rebuild(a); err != nil {
			m.parts.Peers.Shun(m.Leader(), fmt.Errorf("its fragments: %w", err))
		}
	}
	return nil
}

// add keeps a fragment, unless it is known to be false. Its sender is not blamed, since it may be the leader that lied.
func (a *assembly) add(seat int, data []byte) {
	a.fragments[seat] = data
	if data != nil && a.own != nil && wire.HashFragment(data) != a.own.Fragment.Hashes[seat] {
		a.fragments[seat] = nil
	}
}

func (a *assembly) count() (n int) {
	for _, data := range a.fragments {
		if data != nil {
			n++
		}
	}
	return n
}

// takeOwnFragment passes on what the leader has sent this member, and checks the fragments that came before it.
// One fragment makes the member send many, so it must first be all that an honest leader's would be.
func (m *Member) takeOwnFragment(a *assembly, p *wire.Proposal) error {
	first, own := m.signed(p.Sequence), m.grid.Self.Column
	if a.own != nil && first.Digest == p.Digest {
		return nil // a repeat
	}
	f, n := p.Fragment, len(m.members)
	if f.Whole <= mempool.LeastRoom || len(f.Data) != erasure.FragmentSize(int(f.Whole), n) || len(f.Hashes) != n ||
		f.Hashes[own] != wire.HashFragment(f.Data) || !m.env.SignedBy(m.Leader(), &p.Statement, p.Signature) {
		return env.ErrMalformed
	}
	if first != nil && first.Digest != p.Digest {
		m.onRival(first, p)
		return nil
	}
	a.own = p
	for seat, data := range a.fragments {
		a.add(seat, data)
	}
	a.fragments[own] = f.Data
	shown := &wire.Proposal{Statement: p.Statement, Fragment: &wire.Fragment{Data: f.Data}}
	for _, id := range m.members {
		if id != m.Leader() && !m.parts.Peers.Declines(id) {
			m.env.Send(id, shown)
		}
	}
	return nil
}

// rebuild hands on the proposal that enough true fragments make. Any fault in it is the leader's.
func (m *Member) rebuild(a *assembly) error {
	fragments := a.fragments
	a.fragments, a.done = nil, true
	if m.parts.Slots.Get(a.own.Sequence, m.number).Offer(m.view) != nil {
		return nil // it has come whole meanwhile
	}
	p, err := erasure.Rebuild(a.own, fragments)
	if err != nil {
		return err
	}
	m.env.Event("batch_rebuilt", "round %d", p.Sequence)
	return m.onProposal(m.Leader(), p)
}
