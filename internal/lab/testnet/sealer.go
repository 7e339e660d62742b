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

// Sealer returns a sealer at genesis.
func (n *Network) Sealer() *Sealer {
	return &Sealer{Network: n, Start: Start, State: chain.New(n.Roster, n.Scheme)}
}

// Content is what goes under one header.
type Content struct {
	// Bundles go to the committees that own them, in the first round. So their order is kept only
	// within a committee: seal a generation's Swap in an earlier block than its other bundles.
	Bundles []*ledger.Bundle
	Nonces  []ledger.Nonce // go to committee 0
	Rounds  uint64         // 1 if zero; cut short at the horizon
	Fenced  []int          // committees whose slots are fenced; their bundles are dropped
	Nil     []int          // committees whose slots are nil; likewise
}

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

// Commit executes and seals the next block. Every member of a committee signs its certificates, and a
// bare quorum signs the seal.
func (s *Sealer) Commit(content Content) chain.Committed {
	fleet := proof.FleetOf(s.State.Roster())
	block := s.Execute(content)
	done := s.State.Commit(*s.Network.Certify(fleet, block.Header.Statement(proof.Commit, 0), fleet.Quorum()))
	s.Blocks = append(s.Blocks, done.Block)
	return done
}

// Execute runs the next block, and leaves it open.
func (s *Sealer) Execute(content Content) *proof.Block {
	state, roster := s.State.Epoch(), s.State.Roster()
	h := proof.Header{
		Height: s.State.Height() + 1, Previous: s.State.HeadHash(), Epoch: state.Plan.Epoch,
		Round: min(state.Round+cmp.Or(content.Rounds, 1), s.State.Horizon()), Proposer: state.SealLeader,
	}
	h.Time = s.Start.Add(time.Duration(h.Round) * s.State.Params().Round).UnixNano()
	if s.State.OpensEpoch() {
		h.Reveal = s.Network.Voter(roster.Validators[h.Proposer].VoteKey).Sign(epoch.RevealMessage(roster.Network, h.Epoch))
	}
	var certificates proof.Certificates
	var batches []*ledger.Batch
	for round := state.Round + 1; round <= h.Round; round++ {
		for c := range state.Plan.Committees {
			certificate, batch := s.order(round, c, content)
			certificates, batches = append(certificates, certificate), append(batches, batch)
		}
		content.Bundles, content.Nonces = nil, nil
	}
	block, err := s.State.Execute(h, certificates, batches)
	must(err)
	return block
}

// order plays committee c in one round.
func (s *Sealer) order(round uint64, c int, content Content) (*proof.Certificate, *ledger.Batch) {
	if slices.Contains(content.Fenced, c) {
		return nil, nil
	}
	plan := s.State.Epoch().Plan
	statement := proof.Statement{Instance: proof.Instance{Committee: uint16(c), Term: plan.Epoch}, Phase: proof.Commit, Sequence: round}
	var batch *ledger.Batch
	if !slices.Contains(content.Nil, c) {
		batch = &ledger.Batch{Epoch: plan.Epoch, Round: round, Committee: uint16(c)}
		if c == 0 {
			batch.Nonces = content.Nonces
		}
		for _, bundle := range content.Bundles {
			if plan.Owner(bundle.ID) == c {
				batch.Bundles = append(batch.Bundles, bundle)
			}
		}
		statement.Digest = batch.Digest()
	}
	group := proof.Group{Roster: s.State.Roster(), Members: plan.Committees[c].Members}
	return s.Network.Certify(group, statement, len(group.Members)), batch
}
