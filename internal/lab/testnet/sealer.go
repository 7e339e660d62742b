package testnet

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Start is the time of round 0. A header's time is that of its last round.
var Start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Sealer plays the whole fleet.
type Sealer struct {
	Network *Network
	State   *chain.State
	Start   time.Time      // of round 0; a log that real validators will continue needs one in the past
	Blocks  []*proof.Block // all so far; a long run may empty it
}

// Sealer returns a sealer at genesis. The first header sets the log's clock and can hold no batch, so it is sealed
// along with the first that is asked for.
func (n *Network) Sealer() *Sealer {
	return &Sealer{Network: n, Start: Start, State: chain.New(n.Roster, n.Scheme)}
}

// Content is what goes under one header.
type Content struct {
	// Bundles go to the committees that own them, in the first round. So their order is kept only
	// within a committee: seal a generation's Swap in an earlier block than its other bundles.
	Bundles  []*ledger.Bundle
	Nonces   []ledger.Nonce // go to the first slot
	Rounds   uint64         // 1 if zero; cut short at the horizon, or at the epoch's end
	Fenced   []int          // committees whose slots are fenced; their bundles are dropped
	Withheld []int          // a committee whose one slot is withheld; likewise
	Passed   []int          // committees whose slots are passed; likewise
	Hailed   proof.Hailed
	// Down are validators that sign nothing. Unless it is nil, batches report that all other members attend.
	Down []ledger.ValidatorID
}

// Block returns one of Blocks, as a disk would.
func (s *Sealer) Block(height uint64) (*proof.Block, error) { return s.Blocks[height-1], nil }

// Seal logs bundles in a block of one round.
func (s *Sealer) Seal(bundles ...*ledger.Bundle) *proof.Block {
	return s.Commit(Content{Bundles: bundles}).Block
}

// Writer returns the writer of a founding processor's next generation, having sealed its Swap.
func (s *Sealer) Writer(p ledger.ProcessorID) *Writer {
	w := s.Network.Writer(p, s.State.Books().Of(p).Generation+1)
	s.Seal(w.Swap)
	return w
}

// EndEpoch seals empty blocks until the next epoch begins.
func (s *Sealer) EndEpoch() {
	for number := s.State.Epoch().Plan.Epoch; s.State.Epoch().Plan.Epoch == number; {
		s.Seal()
	}
}

// Commit executes and seals the next block. All who are up endorse it, and a bare quorum signs the seal.
func (s *Sealer) Commit(content Content) chain.Committed {
	return s.seal(s.Execute(content), content.Down)
}

// Begin seals the first header, unless that is done, in which case it returns the zero value.
func (s *Sealer) Begin() chain.Committed {
	if s.State.Height() > 0 {
		return chain.Committed{}
	}
	return s.seal(s.execute(0, "", nil, nil), nil)
}

func (s *Sealer) seal(block *proof.Block, down []ledger.ValidatorID) chain.Committed {
	fleet, h := proof.FleetOf(s.State.Roster()), &block.Header
	certify := func(phase proof.Phase, count int) *proof.Certificate {
		c := &proof.Certificate{Statement: h.Statement(phase, 0), Signers: proof.NewSigners(len(fleet.Members))}
		for seat, id := range fleet.Members {
			if count > 0 && !slices.Contains(down, id) {
				c.Signers.Add(seat)
				count--
			}
		}
		s.Network.Sign(fleet, c)
		return c
	}
	var endorsement *proof.Certificate
	if h.Endorsers != 0 {
		endorsement = certify(proof.Prepare, len(fleet.Members))
	}
	done := s.State.Commit(*certify(proof.Commit, fleet.Quorum()), endorsement)
	s.Blocks = append(s.Blocks, done.Block)
	return done
}

// Execute runs the next block, and leaves it open.
func (s *Sealer) Execute(content Content) *proof.Block {
	s.Begin()
	at, params := s.State.Epoch(), s.State.Params()
	last := min(at.Round+cmp.Or(content.Rounds, 1), at.Horizon(params), at.Plan.LastRound)
	var closings proof.Closings
	var batches []*ledger.Batch
	for round := at.Round + 1; round <= last; round++ {
		for lane := range int(params.Wave) {
			c := params.CommitteeAt(round, lane)
			closing := proof.Closing{Round: round, Committee: uint16(c), State: proof.Fenced}
			switch {
			case slices.Contains(content.Passed, c):
			case slices.Contains(content.Withheld, c):
				closing.State = proof.Withheld
				fallthrough
			case slices.Contains(content.Fenced, c):
				closings, batches = append(closings, closing), append(batches, nil)
			default:
				batch := s.order(round, c, content)
				closing.State, closing.Digest, content.Nonces = proof.Ordered, batch.Digest(), nil
				closings, batches = append(closings, closing), append(batches, batch)
			}
		}
		content.Bundles = nil
	}
	return s.execute(last, content.Hailed, closings, batches)
}

func (s *Sealer) execute(round uint64, hailed proof.Hailed, closings proof.Closings, batches []*ledger.Batch) *proof.Block {
	at, roster := s.State.Epoch(), s.State.Roster()
	h := proof.Header{
		Height: s.State.Height() + 1, Previous: s.State.HeadHash(), Epoch: at.Plan.Epoch, Round: round, Proposer: at.SealLeader,
		Time: s.Start.Add(time.Duration(round) * s.State.Params().Round).UnixNano(), Hailed: hailed,
	}
	if s.State.OpensEpoch() {
		h.Reveal = s.Network.Voter(roster.Validators[h.Proposer].VoteKey).Sign(epoch.RevealMessage(roster.Seed, h.Epoch))
	}
	block, err := s.State.Execute(h, closings, batches)
	must(err)
	return block
}

// order plays committee c in one round.
func (s *Sealer) order(round uint64, c int, content Content) *ledger.Batch {
	number, params := s.State.Epoch().Plan.Epoch, s.State.Params()
	batch := &ledger.Batch{Epoch: number, Round: round, Committee: uint16(c), Nonces: content.Nonces}
	for _, bundle := range content.Bundles {
		if params.LaneOf(bundle.ID, number) == params.Lane(c) {
			batch.Bundles = append(batch.Bundles, bundle)
		}
	}
	for seat, id := range s.State.Epoch().Plan.Committees[c].Members {
		if content.Down != nil && !slices.Contains(content.Down, id) {
			batch.Attendance.Prompt |= 1 << seat
		}
	}
	return batch
}
