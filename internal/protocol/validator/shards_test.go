package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// member returns a follower in a network of one committee.
func member(t *testing.T, size int, batchBytes uint32) *trial {
	fleet := fleetWithBatches(1, size, batchBytes)
	return voting(t, fleet, follower(fleet, 0))
}

// batchOf returns a valid batch for the next round that is exactly so large, with all the nonces that it can hold.
func (s *trial) batchOf(size int) *ledger.Batch {
	writer, batch := s.fleet.Network.Writer(0, 1), s.batch(0)
	bundle := func(body int) *ledger.Bundle {
		return writer.Bundle(ledger.Entry{Kind: ledger.Amend, Key: ledger.KeyOf(writer.Next), Body: make(canon.Hex, body)})
	}
	const body = 20_000
	usual := bundle(body).Size()
	for batch.Size()+2*usual <= size {
		batch.Bundles = append(batch.Bundles, bundle(body))
	}
	batch.Bundles = append(batch.Bundles, bundle(body+size-batch.Size()-usual))
	if batch.Nonces = make([]ledger.Nonce, ledger.MaxNonces); batch.Size() != size {
		s.t.Fatalf("the batch has %d bytes, not %d", batch.Size(), size)
	}
	return batch
}

// dealt returns each seat's part of a batch.
func (s *trial) dealt(batch *ledger.Batch, view uint32) []*wire.Proposal {
	_, m := s.proposal(batch, view)
	parts, err := m.Cut(len(s.lane.members))
	if err != nil {
		s.t.Fatal(err)
	}
	return parts
}

// others returns the seats of the members that neither lead nor are on trial.
func (s *trial) others() (seats []int) {
	for seat, id := range s.lane.members {
		if id != s.Self && id != s.lane.leader() {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (s *trial) hearOwn(parts []*wire.Proposal) { s.hear(s.lane.leader(), parts[s.grid.self.column]) }

func (s *trial) hearShown(parts []*wire.Proposal, seats []int) {
	for _, seat := range seats {
		s.hear(s.lane.members[seat], &wire.Proposal{Statement: parts[seat].Statement, Shard: &wire.Shard{Data: parts[seat].Shard.Data}})
	}
}

func (s *trial) shardsSent() (n int) {
	for _, e := range s.sent {
		if p, ok := e.Message.(*wire.Proposal); ok && p.Shard != nil {
			n++
		}
	}
	return n
}

// The liars speak first, before there are hashes to check them by, or else after. The batch is the largest.
func TestTheHonestAloneRebuildABatch(t *testing.T) {
	const size = leastRoom + 50_000
	for _, n := range []int{4, 5, 6, 7, 30, ledger.MaxCommitteeSize} {
		for _, early := range []bool{true, false} {
			s := member(t, n, size)
			parts, junk := s.dealt(s.batchOf(size), 0), s.dealt(s.batchOf(size-1), 0)
			liars, honest := s.others()[:ledger.Faults(n)], s.others()[ledger.Faults(n):]
			if !early {
				s.hearOwn(parts)
			}
			s.hearShown(slices.Repeat(junk[s.grid.self.column:][:1], n), liars)
			s.hearShown(parts, honest)
			s.hearOwn(parts)
			if s.run(0); !s.voted(proof.Prepare) || len(s.peers.shunned) > 0 || s.shardsSent() != n-2 {
				t.Errorf("of %d: it voted: %t, shuns %v, and showed %d shards", n, s.voted(proof.Prepare), s.peers.shunned, s.shardsSent())
			}
		}
	}
}

// Whatever a leader deals, only the batch that it signed gets a vote, and only the leader gets the blame.
func TestFalseShardsAreTheLeadersFault(t *testing.T) {
	const n, size = 7, leastRoom + 1
	for name, spoil := range map[string]func(s *trial, parts []*wire.Proposal){
		"no codeword": func(s *trial, parts []*wire.Proposal) {
			for _, seat := range s.others() {
				parts[seat].Shard.Data[1000]++
			}
		},
		"uneven lengths": func(s *trial, parts []*wire.Proposal) {
			shard := parts[s.others()[0]].Shard
			shard.Data = shard.Data[1:]
		},
		"another batch": func(s *trial, parts []*wire.Proposal) {
			for seat, other := range s.dealt(s.batchOf(size+1), 0) {
				parts[seat].Shard = other.Shard
			}
		},
		"no signature": func(s *trial, parts []*wire.Proposal) { parts[s.grid.self.column].Signature[0]++ },
	} {
		s := member(t, n, 2*leastRoom)
		parts := s.dealt(s.batchOf(size), 0)
		spoil(s, parts)
		for seat, part := range parts {
			part.Shard.Hashes[seat] = wire.HashShard(part.Shard.Data)
		}
		s.hearOwn(parts)
		s.hearShown(parts, s.others())
		if s.run(0); s.voted(proof.Prepare) || !s.gone(s.lane.leader()) || len(s.peers.shunned) > 1 {
			t.Errorf("%s: it voted: %t, and shuns %v", name, s.voted(proof.Prepare), s.peers.shunned)
		}
	}
}

// Each shard that a member takes from its leader, it sends 28 times. A leader that names hashes which no other
// shard has is never found out by a rebuild, and can fill the slot with a whole batch besides.
func TestAMemberShowsNoShardThatItCanTellIsFalse(t *testing.T) {
	for name, c := range map[string]struct {
		batchBytes uint32
		size       int
		spoil      func(*wire.Proposal)
	}{
		"where no batch is ever cut": {leastRoom, leastRoom, func(*wire.Proposal) {}},
		"of a small batch":           {2 * leastRoom, leastRoom / 4, func(*wire.Proposal) {}},
		"of the wrong length":        {2 * leastRoom, 2 * leastRoom, func(m *wire.Proposal) { m.Shard.Whole -= 1000 }},
		"not signed":                 {2 * leastRoom, 2 * leastRoom, func(m *wire.Proposal) { m.Signature[0]++ }},
	} {
		s := member(t, 30, c.batchBytes)
		parts := s.dealt(s.batchOf(c.size), 0)
		c.spoil(parts[s.grid.self.column])
		s.hearOwn(parts)
		if s.run(0); s.shardsSent() > 0 || !s.gone(s.lane.leader()) {
			t.Errorf("a shard %s was shown to %d, and the leader is shunned: %t", name, s.shardsSent(), s.gone(s.lane.leader()))
		}
	}
}

// A shard carries its leader's signature, so it is evidence even if its batch is never rebuilt.
func TestEquivocationInShardsIsCaught(t *testing.T) {
	for _, inShards := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		s := member(t, 7, 2*leastRoom)
		for i, cut := range inShards {
			if batch := s.batchOf(leastRoom + 1 + i); cut {
				s.hearOwn(s.dealt(batch, 0))
			} else {
				s.hear(s.proposal(batch, 0))
			}
		}
		if len(s.out.Evidence) != 1 || !s.lane.strikes.out() {
			t.Errorf("in shards %v: it has %d proofs, and complains: %t", inShards, len(s.out.Evidence), s.lane.strikes.out())
		}
	}
}

// A leader sends the whole batch again to those who are slow to vote. Others may still need their shards.
func TestABatchThatCameWholeIsNotRebuilt(t *testing.T) {
	const n = 7
	s := member(t, n, 2*leastRoom)
	batch := s.batchOf(leastRoom + 1)
	parts := s.dealt(batch, 0)
	s.hearShown(parts, s.others()[:erasure.Needed(n)])
	s.hear(s.proposal(batch, 0))
	s.hearOwn(parts)
	rebuilt := slices.ContainsFunc(s.out.Events, func(e Event) bool { return e.Kind == "batch_rebuilt" })
	if s.run(0); rebuilt || s.shardsSent() != n-2 || !s.voted(proof.Prepare) {
		t.Errorf("it rebuilt: %t, showed %d shards, and voted: %t", rebuilt, s.shardsSent(), s.voted(proof.Prepare))
	}
}

// FuzzShards has any members send any parts of two batches, in two views, as they are or changed. Each step
// takes four bytes. Only what a leader signed may be held, and one who sent nothing false is never shunned.
func FuzzShards(f *testing.F) {
	const n = 7
	var honest []byte
	for seat := range byte(n) {
		honest = append(honest, seat, 0, 0, 0)
	}
	f.Add(honest)
	for change := range byte(8) {
		for at := 0; at < len(honest); at += 4 {
			script := slices.Concat(honest, honest)
			script[at+1], script[at+2], script[at+3] = byte(at/4)%3*change, change, 1
			f.Add(script)
		}
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		s := member(t, n, 2*leastRoom)
		batches, lied := [2]*ledger.Batch{s.batchOf(leastRoom + 1), s.batchOf(leastRoom + 9)}, map[ledger.ValidatorID]bool{}
		deals := [...][]*wire.Proposal{s.dealt(batches[0], 0), s.dealt(batches[1], 0), s.dealt(batches[0], 1)}
		for ; len(script) >= 4; script = script[4:] {
			seat, deal, change, by := int(script[0])%n, script[1]%3, script[2]%8, script[3]
			from, column := s.lane.members[seat], seat
			if from == s.Self {
				continue
			} else if from == s.lane.leader() {
				column = s.grid.self.column
			}
			m := changed(deals[deal][column], change, by)
			lied[from] = lied[from] || deal != 0 || change != 0
			s.hear(from, m)
		}
		s.run(0)
		for id := range s.peers.shunned {
			if !lied[id] {
				t.Errorf("it shuns honest validator %d", id)
			}
		}
		for digest, batch := range s.spread.batches {
			if batch.Digest() != digest || digest != batches[0].Digest() && digest != batches[1].Digest() {
				t.Error("it holds a batch that nobody signed")
			}
		}
	})
}

func changed(part *wire.Proposal, change, by byte) *wire.Proposal {
	m, shard := *part, *part.Shard
	m.Shard, shard.Data, shard.Hashes = &shard, slices.Clone(shard.Data), slices.Clone(shard.Hashes)
	seat := slices.Index(shard.Hashes, wire.HashShard(shard.Data))
	switch change {
	case 1, 2:
		if shard.Data[by]++; change == 2 {
			shard.Hashes[seat] = wire.HashShard(shard.Data)
		}
	case 3:
		shard.Data = shard.Data[:len(shard.Data)*int(by)/256]
	case 4:
		shard.Whole += uint32(int8(by))
	case 5:
		shard.Hashes = shard.Hashes[:int(by)%len(shard.Hashes)]
	case 6:
		shard.Hashes[int(by)%len(shard.Hashes)][0]++
	case 7:
		m.Digest[0] += by
	}
	return &m
}

func TestOnlyAnOperatorCanHaveLargerBatchesSentWhole(t *testing.T) {
	s := member(t, 7, 4*leastRoom)
	for _, c := range []struct {
		setting, size int
		cut           bool
	}{{0, leastRoom + 1, true}, {1, leastRoom, false}, {2 * leastRoom, 2 * leastRoom, false}, {2 * leastRoom, 2*leastRoom + 1, true}} {
		s.WholeBytes = c.setting
		if _, m := s.proposal(s.batchOf(c.size), 0); (s.cut(m)[0].Shard != nil) != c.cut {
			t.Errorf("%+v does not hold", c)
		}
	}
}
