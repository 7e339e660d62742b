package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/erasure"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/mempool"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const leastRoom = mempool.LeastRoom

// withBatchesOf lets one processor fill a batch of the given size.
func withBatchesOf(size uint32) func(*ledger.Genesis) {
	return func(g *ledger.Genesis) { g.Params.BatchBytes, g.Quota.BatchWork = size, 1<<30 }
}

// member returns a follower in a network of one committee.
func member(t *testing.T, size int, batchBytes uint32) *trial {
	fleet := newFleet(1, size, withBatchesOf(batchBytes))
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
	parts, err := erasure.Cut(m, len(s.members(0)))
	if err != nil {
		s.t.Fatal(err)
	}
	return parts
}

// otherSeats returns the seats of the members that neither lead nor are on trial.
func (s *trial) otherSeats() (seats []int) {
	for seat, id := range s.members(0) {
		if id != s.config.Self && id != s.leader() {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (s *trial) hearOwn(parts []*wire.Proposal) { s.hear(s.leader(), parts[s.seat()]) }

func (s *trial) hearShown(parts []*wire.Proposal, seats []int) {
	for _, seat := range seats {
		s.hear(
			s.members(0)[seat],
			&wire.Proposal{Statement: parts[seat].Statement, Fragment: &wire.Fragment{Data: parts[seat].Fragment.Data}},
		)
	}
}

func (s *trial) fragmentsSent() (n int) {
	for _, e := range s.sent {
		if p, ok := e.Message.(*wire.Proposal); ok && p.Fragment != nil {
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
			liars, honest := s.otherSeats()[:ledger.Faults(n)], s.otherSeats()[ledger.Faults(n):]
			if !early {
				s.hearOwn(parts)
			}
			s.hearShown(slices.Repeat(junk[s.seat():][:1], n), liars)
			s.hearShown(parts, honest)
			s.hearOwn(parts)
			if s.run(0); !s.voted(proof.Prepare) || len(s.shunned()) > 0 || s.fragmentsSent() != n-2 {
				t.Errorf(
					"of %d: it voted: %t, shuns %v, and showed %d fragments",
					n,
					s.voted(proof.Prepare),
					s.shunned(),
					s.fragmentsSent(),
				)
			}
		}
	}
}

// Whatever a leader deals, only the batch that it signed gets a vote, and only the leader gets the blame.
func TestFalseFragmentsAreTheLeadersFault(t *testing.T) {
	const n, size = 7, leastRoom + 1
	for name, spoil := range map[string]func(s *trial, parts []*wire.Proposal){
		"no codeword": func(s *trial, parts []*wire.Proposal) {
			for _, seat := range s.otherSeats() {
				parts[seat].Fragment.Data[1000]++
			}
		},
		"uneven lengths": func(s *trial, parts []*wire.Proposal) {
			fragment := parts[s.otherSeats()[0]].Fragment
			fragment.Data = fragment.Data[1:]
		},
		"another batch": func(s *trial, parts []*wire.Proposal) {
			for seat, other := range s.dealt(s.batchOf(size+1), 0) {
				parts[seat].Fragment = other.Fragment
			}
		},
		"no signature": func(s *trial, parts []*wire.Proposal) { parts[s.seat()].Signature[0]++ },
	} {
		s := member(t, n, 2*leastRoom)
		parts := s.dealt(s.batchOf(size), 0)
		spoil(s, parts)
		for seat, part := range parts {
			part.Fragment.Hashes[seat] = wire.HashFragment(part.Fragment.Data)
		}
		s.hearOwn(parts)
		s.hearShown(parts, s.otherSeats())
		if s.run(0); s.voted(proof.Prepare) || !s.peers.Shunned(s.leader()) || len(s.shunned()) > 1 {
			t.Errorf("%s: it voted: %t, and shuns %v", name, s.voted(proof.Prepare), s.shunned())
		}
	}
}

// Each fragment that a member takes from its leader, it sends 28 times. A leader that names hashes which no other
// fragment has is never found out by a rebuild, and can fill the slot with a whole batch besides.
func TestAMemberShowsNoFragmentThatItCanTellIsFalse(t *testing.T) {
	for name, c := range map[string]struct {
		batchBytes uint32
		size       int
		spoil      func(*wire.Proposal)
	}{
		"where no batch is ever cut": {leastRoom, leastRoom, func(*wire.Proposal) {}},
		"of a small batch":           {2 * leastRoom, leastRoom / 4, func(*wire.Proposal) {}},
		"of the wrong length":        {2 * leastRoom, 2 * leastRoom, func(m *wire.Proposal) { m.Fragment.Whole -= 1000 }},
		"not signed":                 {2 * leastRoom, 2 * leastRoom, func(m *wire.Proposal) { m.Signature[0]++ }},
	} {
		s := member(t, 30, c.batchBytes)
		parts := s.dealt(s.batchOf(c.size), 0)
		c.spoil(parts[s.seat()])
		s.hearOwn(parts)
		if s.run(0); s.fragmentsSent() > 0 || !s.peers.Shunned(s.leader()) {
			t.Errorf(
				"a fragment %s was shown to %d, and the leader is shunned: %t",
				name,
				s.fragmentsSent(),
				s.peers.Shunned(s.leader()),
			)
		}
	}
}

// A fragment carries its leader's signature, so it is evidence even if its batch is never rebuilt.
func TestEquivocationInFragmentsIsCaught(t *testing.T) {
	for _, inFragments := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		s := member(t, 7, 2*leastRoom)
		for i, cut := range inFragments {
			if batch := s.batchOf(leastRoom + 1 + i); cut {
				s.hearOwn(s.dealt(batch, 0))
			} else {
				s.hear(s.proposal(batch, 0))
			}
		}
		if s.run(0); len(s.evidence) != 1 || !s.voted(proof.Complaint) {
			t.Errorf("in fragments %v: it has %d proofs, and complains: %t", inFragments, len(s.evidence), s.voted(proof.Complaint))
		}
	}
}

// Others may still need its fragment.
func TestABatchThatCameWholeIsNotRebuilt(t *testing.T) {
	const n = 7
	s := member(t, n, 2*leastRoom)
	batch := s.batchOf(leastRoom + 1)
	parts := s.dealt(batch, 0)
	s.hearShown(parts, s.otherSeats()[:erasure.Needed(n)])
	s.hear(s.proposal(batch, 0))
	s.hearOwn(parts)
	s.run(0)
	if rebuilt := s.count("batch_rebuilt") > 0; rebuilt || s.fragmentsSent() != n-2 || !s.voted(proof.Prepare) {
		t.Errorf("it rebuilt: %t, showed %d fragments, and voted: %t", rebuilt, s.fragmentsSent(), s.voted(proof.Prepare))
	}
}

// FuzzFragments has any members send any parts of two batches, in two views, as they are or changed. Each step
// takes four bytes. Only what a leader signed may be held, and one who sent nothing false is never shunned.
func FuzzFragments(f *testing.F) {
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
			from, column := s.members(0)[seat], seat
			if from == s.config.Self {
				continue
			} else if from == s.leader() {
				column = s.seat()
			}
			m := changed(deals[deal][column], change, by)
			lied[from] = lied[from] || deal != 0 || change != 0
			s.hear(from, m)
		}
		s.run(0)
		for _, id := range s.shunned() {
			if !lied[id] {
				t.Errorf("it shuns honest validator %d", id)
			}
		}
		for _, record := range s.saved {
			r, isBatch := record.(*wal.Batch)
			if isBatch && (r.Batch.Digest() != r.Digest || r.Digest != batches[0].Digest() && r.Digest != batches[1].Digest()) {
				t.Error("it holds a batch that nobody signed")
			}
		}
	})
}

func changed(part *wire.Proposal, change, by byte) *wire.Proposal {
	m, fragment := *part, *part.Fragment
	m.Fragment, fragment.Data, fragment.Hashes = &fragment, slices.Clone(fragment.Data), slices.Clone(fragment.Hashes)
	seat := slices.Index(fragment.Hashes, wire.HashFragment(fragment.Data))
	switch change {
	case 1, 2:
		if fragment.Data[by]++; change == 2 {
			fragment.Hashes[seat] = wire.HashFragment(fragment.Data)
		}
	case 3:
		fragment.Data = fragment.Data[:len(fragment.Data)*int(by)/256]
	case 4:
		fragment.Whole += uint32(int8(by))
	case 5:
		fragment.Hashes = fragment.Hashes[:int(by)%len(fragment.Hashes)]
	case 6:
		fragment.Hashes[int(by)%len(fragment.Hashes)][0]++
	case 7:
		m.Digest[0] += by
	}
	return &m
}

func TestALeaderCutsOnlyALargeBatch(t *testing.T) {
	for size, cut := range map[int]bool{leastRoom: false, leastRoom + 1: true} {
		fleet := newFleet(1, 7, withBatchesOf(2*leastRoom))
		s := voting(t, fleet, fleet.State.Epoch().Plan.Committees[0].Leader(0))
		batch := s.batchOf(size)
		s.submit(batch.Round, batch.Bundles...)
		s.run(s.params.Round)
		sent := sentOf[*wire.Proposal](s)
		if len(sent) != 6 || slices.ContainsFunc(sent, func(m *wire.Proposal) bool { return (m.Fragment != nil) != cut }) {
			t.Errorf("of a batch of %d bytes it sent %d proposals, and %d fragments", size, len(sent), s.fragmentsSent())
		}
	}
}
