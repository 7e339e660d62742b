package validator

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A leader that sends its batch whole sends it 29 times, while the members' links lie idle. So it cuts a large
// one into a shard for each seat, each member shows its shard to the others, and any half of them give the
// batch back. Everyone then sends it about twice. Any quorum without its leader is half or more, so members that
// lie or are silent cannot hold a batch up while the others could certify it.
//
// The leader tells each member the hashes of all shards, which keeps liars' shards out. Shards prove nothing:
// what they give back must be the batch that the leader signed for, and is then treated as if it had come whole.

// assembly is what a member has of one slot's shards, in one view.
type assembly struct {
	view   uint32
	own    *wire.Proposal // the leader's, to this member
	shards [][]byte       // by seat; once own has come, only those that match its hashes
	heard  []bool         // by seat: each is heard once
	done   bool           // there were enough, and they have been let go
}

// deal sends the leader's proposal to its committee.
func (v *Validator) deal(m *wire.Proposal) {
	for seat, part := range v.cut(m) {
		if id := v.lane.members[seat]; id != v.Self {
			v.cast(id, part)
		}
	}
}

// cut returns the form in which each seat gets a proposal. Shards cost a hop and many messages, so a batch that
// every leader must be able to send goes whole. Only an operator can vouch for more: a leader that went by
// its own past batches would learn too late that its link had slowed.
func (v *Validator) cut(m *wire.Proposal) []*wire.Proposal {
	if m.Size() > max(leastRoom, v.WholeBytes) {
		if parts, err := m.Cut(len(v.lane.members)); err == nil { // no committee is too large for the erasure code
			return parts
		}
	}
	return slices.Repeat([]*wire.Proposal{m}, len(v.lane.members))
}

// onShard takes a shard from a member of this validator's committee, in its present view.
func (v *Validator) onShard(from ledger.ValidatorID, m *wire.Proposal) error {
	l, slot := v.lane, v.spread.slot(&m.Statement)
	n, most := len(l.members), int(v.params.BatchBytes)
	if size := len(m.Shard.Data); m.Batch != nil || most <= leastRoom || size == 0 || size > erasure.ShardSize(most+wire.BatchOverhead, n) {
		return errMalformed
	}
	if l.leader() == v.Self {
		return nil
	}
	if slot.assembly == nil || slot.assembly.view != l.view {
		slot.assembly = &assembly{view: l.view, shards: make([][]byte, n), heard: make([]bool, n)}
	}
	a, seat := slot.assembly, l.replica.Group.Seat(from)
	if from == l.leader() {
		if err := v.takeOwnShard(slot, m); err != nil {
			return err
		}
	} else if !a.done && !a.heard[seat] {
		a.heard[seat] = true
		a.add(seat, m.Shard.Data)
	}
	if a.own != nil && a.count() >= erasure.Needed(n) {
		if err := v.rebuild(a); err != nil {
			v.shun(l.leader(), fmt.Errorf("its shards: %w", err))
		}
	}
	return nil
}

// add keeps a shard, unless it is known to be false. Its sender is not blamed, since it may be the leader that lied.
func (a *assembly) add(seat int, data []byte) {
	a.shards[seat] = data
	if data != nil && a.own != nil && wire.HashShard(data) != a.own.Shard.Hashes[seat] {
		a.shards[seat] = nil
	}
}

func (a *assembly) count() (n int) {
	for _, data := range a.shards {
		if data != nil {
			n++
		}
	}
	return n
}

// takeOwnShard passes on what the leader has sent this member, and checks the shards that came before it.
// One shard makes the member send many, so it must first be all that an honest leader's would be.
func (v *Validator) takeOwnShard(slot *slot, m *wire.Proposal) error {
	l, a, own := v.lane, slot.assembly, v.grid.self.column
	first := slot.signed(m.View)
	if a.own != nil && first.Digest == m.Digest {
		return nil // a repeat
	}
	s, n := m.Shard, len(l.members)
	if s.Whole <= leastRoom || len(s.Data) != erasure.ShardSize(int(s.Whole), n) || len(s.Hashes) != n ||
		s.Hashes[own] != wire.HashShard(s.Data) || !v.signedBy(l.leader(), &m.Statement, m.Signature) {
		return errMalformed
	}
	if first != nil && first.Digest != m.Digest {
		v.onRival(first, m)
		return nil
	}
	a.own = m
	for seat, data := range a.shards {
		a.add(seat, data)
	}
	a.shards[own] = s.Data
	shown := &wire.Proposal{Statement: m.Statement, Shard: &wire.Shard{Data: s.Data}}
	for _, id := range l.members {
		if id != l.leader() {
			v.send(id, shown)
		}
	}
	return nil
}

// rebuild hands on the proposal that enough true shards make. Any fault in it is the leader's.
func (v *Validator) rebuild(a *assembly) error {
	shards := a.shards
	a.shards, a.done = nil, true
	if v.spread.slot(&a.own.Statement).offer(a.view) != nil {
		return nil // it has come whole meanwhile
	}
	m, err := a.own.Rebuild(shards)
	if err != nil {
		return err
	}
	v.event("batch_rebuilt", "round %d", m.Sequence)
	return v.onProposal(v.lane.leader(), m)
}
