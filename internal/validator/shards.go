package validator

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/erasure"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A leader that sends its batch whole sends it 29 times, while the members' links lie idle. So it cuts a large
// one into a shard for each seat, each member shows its shard to the others, and any half of them give the
// batch back. Everyone then sends it about twice. Any quorum without its leader is half or more, so members that
// lie or are silent cannot hold a batch up while the others could certify it.
//
// The leader tells each member the hashes of all shards, which keeps liars' shards out. Shards only carry:
// what they give back must be the batch that the leader signed for, and is then treated as if it had come whole.

// assembly is what a member has of one slot's shards, in one view.
type assembly struct {
	view   uint32
	own    *wire.Proposal // the leader's, to this member
	shards [][]byte       // by seat; once own has come, only those that match its hashes
	heard  []bool         // by seat
	done   bool
}

func hashShard(data []byte) canon.Hash { return canon.Sum("shard", data) }

// deal sends the leader's proposal to its committee.
func (v *Validator) deal(m *wire.Proposal) {
	for seat, part := range v.cut(m) {
		if id := v.lane.members[seat]; id != v.Self {
			v.cast(id, part)
		}
	}
}

// cut returns the form in which each seat gets a proposal. Shards cost a hop and many messages, so a batch that
// every leader must be able to send goes whole.
func (v *Validator) cut(m *wire.Proposal) []*wire.Proposal {
	parts := slices.Repeat([]*wire.Proposal{m}, len(v.lane.members))
	if m.Batch == nil || m.Batch.Size() <= leastRoom {
		return parts
	}
	whole := canon.Append(make([]byte, 0, m.Batch.Size()+batchOverhead), m.Batch)
	shards, err := erasure.Cut(whole, len(parts))
	if err != nil { // no committee is too large for the code, and whole batches would still do
		return parts
	}
	hashes := make([]canon.Hash, len(shards))
	for seat, data := range shards {
		hashes[seat] = hashShard(data)
		shard := &wire.Shard{Data: data, Whole: uint32(len(whole)), Hashes: hashes}
		parts[seat] = &wire.Proposal{Statement: m.Statement, Signature: m.Signature, Shard: shard}
	}
	return parts
}

// batchOverhead bounds what a batch's encoding holds besides its bundles.
const batchOverhead = 64 + ledger.MaxNonces*len(ledger.Nonce{})

// onShard takes a shard from a member of this validator's committee, in its present view. Each seat is heard once.
func (v *Validator) onShard(from ledger.ValidatorID, m *wire.Proposal) error {
	l, slot := v.lane, v.spread.slot(&m.Statement)
	n, largest := len(l.members), int(v.params.BatchBytes)+batchOverhead
	if size := len(m.Shard.Data); m.Batch != nil || size == 0 || size > erasure.ShardSize(largest, n) {
		return errMalformed
	}
	if slot.assembly == nil || slot.assembly.view != l.view {
		slot.assembly = &assembly{view: l.view, shards: make([][]byte, n), heard: make([]bool, n)}
	}
	a, seat := slot.assembly, l.replica.Group.Seat(from)
	if a.done || a.heard[seat] || l.leader() == v.Self {
		return nil
	}
	if a.heard[seat] = true; from != l.leader() {
		a.add(seat, m.Shard.Data)
	} else if err := v.takeOwnShard(a, m); err != nil {
		return err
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
	if a.shards[seat] = data; data != nil && a.own != nil && hashShard(data) != a.own.Shard.Hashes[seat] {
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
func (v *Validator) takeOwnShard(a *assembly, m *wire.Proposal) error {
	l, own := v.lane, v.grid.self.column
	if hashes := m.Shard.Hashes; len(hashes) != len(l.members) || hashes[own] != hashShard(m.Shard.Data) {
		return errMalformed
	}
	a.own = m
	for seat, data := range a.shards {
		a.add(seat, data)
	}
	a.shards[own] = m.Shard.Data
	shown := &wire.Proposal{Statement: m.Statement, Shard: &wire.Shard{Data: m.Shard.Data}}
	for _, id := range l.members {
		if id != l.leader() {
			v.send(id, shown)
		}
	}
	return nil
}

// rebuild hands on the proposal that enough true shards make. Any fault in it is the leader's.
func (v *Validator) rebuild(a *assembly) error {
	m := &wire.Proposal{Statement: a.own.Statement, Signature: a.own.Signature, Batch: new(ledger.Batch)}
	whole, err := erasure.Rebuild(a.shards, int(a.own.Shard.Whole))
	if *a = (assembly{view: a.view, done: true}); err != nil {
		return err
	}
	if err := canon.Decode(whole, m.Batch); err != nil {
		return err
	}
	return v.onProposal(v.lane.leader(), m)
}
