package testnet

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// NewKeys returns the changes that give each validator of a fleet the keys of another number, from first on.
func (n *Network) NewKeys(roster *ledger.Roster, first int) (changes []ledger.Change) {
	for _, id := range roster.Fleet {
		v, _, _ := n.Validator(first + int(id))
		v.Operator = roster.Validators[id].Operator
		changes = append(changes, ledger.Change{ID: id, Validator: v})
	}
	return changes
}

// NewVoteKeys is NewKeys for the vote keys alone, so that the validators can still be reached as before.
func (n *Network) NewVoteKeys(roster *ledger.Roster, first int) []ledger.Change {
	changes := n.NewKeys(roster, first)
	for i, c := range changes {
		changes[i].Validator = roster.Validators[c.ID]
		changes[i].VoteKey, changes[i].Possession = c.VoteKey, c.Possession
	}
	return changes
}

// Handovers shares changes of a fleet's keys or addresses among as few amendments as the log takes. From protocol 5 on, each must
// leave a quorum as it is, and be in force before the next is logged.
func Handovers(roster *ledger.Roster, changes []ledger.Change) (all []*ledger.Amendment) {
	most := len(changes)
	if roster.Protocol >= ledger.Protocol5 {
		most = len(roster.Fleet) - ledger.Quorum(len(roster.Fleet))
	}
	for some := range slices.Chunk(changes, most) {
		all = append(all, &ledger.Amendment{Validators: some})
	}
	return all
}

// Enact has a writer log some amendments, each once the last is in force, and returns the block that has the last one.
// It goes on until the next block would be sealed under them all.
func (s *Sealer) Enact(w *Writer, amendments ...*ledger.Amendment) (logged *proof.Block) {
	for _, a := range amendments {
		before := s.State.Books().Pending
		key := ledger.KeyOf(1<<48 + uint64(len(before.Amendments))) // no test's own
		if logged = s.Seal(w.Bundle(s.Network.Approve(before, key, a))); s.State.Books().Pending == before {
			panic("testnet: the log has refused an amendment")
		}
		s.awaitRoster()
	}
	return logged
}

// Switch has the authority log a switch of protocol, and returns that block. It goes on until the next would be of the new one.
func (s *Sealer) Switch(to ledger.Protocol) *proof.Block {
	w := s.Writer(ledger.Authority)
	logged := s.Seal(w.Bundle(s.Network.Approve(s.State.Books().Pending, ledger.KeyOf(uint64(to)), &ledger.Amendment{Protocol: to})))
	if s.awaitRoster(); s.State.Roster().Protocol != to {
		panic("testnet: the log has refused a switch of protocol")
	}
	return logged
}

func (s *Sealer) awaitRoster() {
	for s.State.Roster() != s.State.Books().Pending {
		s.EndEpoch()
	}
}
