package founding

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// roll reads a letter for each validator: a for an archive, p for one that prunes, h for an archive with a hole, and - for silence.
// The liars 0 and 9 prune, and claim no checkpoint or one far ahead.
func roll(letters string) (present []client.Presence) {
	for id, letter := range letters {
		p, ok := map[rune]client.Presence{
			'a': {Checkpoint: 50, Archived: 50}, 'p': {Checkpoint: 50}, 'h': {Checkpoint: 50, Archived: 49}, '0': {}, '9': {Checkpoint: 999},
		}[letter]
		if p.Validator = ledger.ValidatorID(id); ok {
			present = append(present, p)
		}
	}
	return present
}

// Six validators have three operators. Four of them seal, and two archives do. Of seven, five seal, and it takes three archives.
func TestTheRunningFleetMustBearAnAmendment(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	roster := ledger.NewRoster(must(Assemble(charter, descriptors)))
	joiner := []Member{generate(folders[0], Validator, "new", "new:1")}
	type ids = []ledger.ValidatorID
	join, move := Changes{Add: joiner}, Changes{Move: map[ledger.ValidatorID]Place{0: {Address: "a:1"}}}
	replace := Changes{Add: joiner, Remove: ids{0}}
	for name, c := range map[string]struct {
		changes     Changes
		roll        string
		stall, loss bool
	}{
		"one joins":                          {join, "aaappp", false, false},
		"one joins, and one is silent":       {join, "aaapp-", false, false},
		"one joins, and two are silent":      {join, "aaap--", true, false},
		"one joins two archives":             {join, "aapppp", false, true},
		"nothing can have been pruned":       {join, "000000", false, false},
		"a lost one is replaced":             {replace, "-aapp-", false, false},
		"a voter is replaced":                {replace, "paap--", true, false},
		"an archive is replaced":             {replace, "aapppp", false, true},
		"a silent archive is replaced":       {replace, "-apppp", false, true},
		"a spare archive is replaced":        {replace, "aaappp", false, false},
		"the spare is still being filled":    {replace, "aahppp", false, true},
		"a liar hides the checkpoint":        {replace, "aapp0-", false, true},
		"a liar makes up a later checkpoint": {replace, "paap9-", false, false},
		"an archive moves":                   {move, "aapppp", false, false},
		"a voter moves":                      {move, "aapp--", true, false},
	} {
		review := must(must(Propose(roster, c.changes)).Review(roster.Genesis))
		for _, r := range []Readiness{{Review: review}, {Review: review, AcceptStall: true}, {Review: review, AcceptLoss: true}} {
			var err error
			if r.Matters() {
				err = r.Check(roster, roll(c.roll))
			}
			if errors.Is(err, ErrStall) != (c.stall && !r.AcceptStall) || errors.Is(err, ErrLoss) != (c.loss && !r.AcceptLoss) {
				t.Errorf("%s, accepting a stall %v and a loss %v: %v", name, r.AcceptStall, r.AcceptLoss, err)
			}
		}
	}
	if r := (Readiness{Review: must(must(Propose(roster, Changes{Suspend: []ledger.ProcessorID{0}})).Review(roster.Genesis))}); r.Matters() {
		t.Error("a suspension waits for the roll")
	}
}

// The first checkpoint comes, and blocks are pruned, while submit waits for voters.
func TestArchivesAreCountedOnceTheFirstCheckpointHasCome(t *testing.T) {
	folders, descriptors := founders(t)
	roster := ledger.NewRoster(must(Assemble(charter, descriptors)))
	changes := Changes{Add: []Member{joining(descriptors)(folders[0], Validator, "new", "new:1")}, Remove: []ledger.ValidatorID{0}}
	r := Readiness{Review: must(must(Propose(roster, changes)).Review(roster.Genesis))}
	if err := r.Check(roster, roll("0000--")); !errors.Is(err, ErrStall) {
		t.Fatalf("at first: %v", err)
	}
	if err := r.Check(roster, roll("aapppp")); !errors.Is(err, ErrLoss) {
		t.Errorf("then: %v", err)
	}
}

// Three join six, and one more before those have voted. A seal of ten needs seven. The proposer has not asked a validator what is pending.
func TestJoinersThatNeedEarlierOnesWaitUntilThoseVote(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	var joiners []Member
	for i := range 4 {
		joiners = append(joiners, generate(folders[0], Validator, fmt.Sprint("new", i), fmt.Sprint("new:", 1+i)))
	}
	first := ledger.NewRoster(must(Assemble(charter, descriptors)))
	second := amended(t, first, Changes{Add: joiners[:3]}, folders)
	review := must(reviewFile(t, must(Propose(second, Changes{Add: joiners[3:]})), second.Genesis))
	for name, c := range map[string]struct {
		inForce *ledger.Roster
		roll    string
		want    error
	}{
		"they are pending":  {first, "aaaaaa", ErrStall},
		"they are in force": {second, "aaaaaa---", ErrStall},
		"one of them votes": {second, "aaaaaa-a-", nil},
	} {
		if err := (&Readiness{Review: review}).Check(c.inForce, roll(c.roll)); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Of 28 validators, 18 must hold their shares. In the rolls, s has all of them, and r is being repaired. The capitals are of a
// network that began to code at block 20, and A keeps the blocks before that. The liar l says that there are none.
func TestAnAmendmentCannotOutrunRepairs(t *testing.T) {
	t.Run("29 validators need 19 holders", func(t *testing.T) { outrunRepairs(t, ledger.Protocol6, 19) })
	t.Run("or 18, if the reserve has shards of its own", func(t *testing.T) { outrunRepairs(t, ledger.Protocol7, 18) })
}

func outrunRepairs(t *testing.T, protocol ledger.Protocol, need int) {
	network := testnet.New(testnet.Shape{Committees: 4, Size: 7, Reserves: 1, Protocol: protocol})
	leaver := network.Roster.Validators[shares.Places(network.Roster)[0]]
	leaver.Address = "elsewhere:1"
	moved := must(network.Roster.Preview(network.Scheme, &ledger.Amendment{Validators: []ledger.Change{{ID: shares.Places(network.Roster)[0], Validator: leaver}}}))
	leaver.Removed = true
	after := must(network.Roster.Preview(network.Scheme, &ledger.Amendment{Validators: []ledger.Change{{ID: shares.Places(network.Roster)[0], Validator: leaver}}}))
	for letters, loss := range map[string]bool{ // by place: the first leaves, and the last moves there
		"sssssssssssssssssssssssssssss": false,
		"-ssssssssssssssssssrrrrrrrrrr": false,
		"ssssssssssssssssssrrrrrrrrrrs": true,
		"sssssssssssssssssrrrrrrrrrrrs": true,
		"SAAAAAAAAAASSSSSSSSSSSSSSSSSS": false,
		"AAAAAAAAAASSSSSSSSSSSSSSSSSSS": true,
		"SlllllllllSSSSSSSSSSSSSSSSSSS": true,
	} {
		var present []client.Presence
		for place, id := range shares.Places(network.Roster) {
			p, ok := map[byte]client.Presence{
				's': {Origin: 1, Shared: 50}, 'l': {Origin: 1, Shared: 50}, 'r': {Origin: 1}, 'S': {Origin: 20, Shared: 50}, 'A': {Origin: 20, Shared: 50, Archived: 19},
			}[letters[place]]
			if p.Validator, p.Checkpoint = id, 50; ok {
				present = append(present, p)
			}
		}
		r := Readiness{Review: &Review{Before: network.Roster, After: after}}
		if err := r.Check(network.Roster, present); errors.Is(err, ErrLoss) != loss {
			t.Errorf("%s: %v", letters, err)
		}
		r = Readiness{Review: &Review{Before: network.Roster, After: moved}, AcceptStall: true}
		err, staying := r.Check(network.Roster, present), strings.Count(letters[1:], "s")
		if !r.Matters() || strings.Contains(letters, "r") && errors.Is(err, ErrLoss) != (staying < need) {
			t.Errorf("%s: the first may move, and %d stay: %v", letters, staying, err)
		}
	}
}

// The first four validators sit in the one committee. The fleet has a quorum whatever two of them do.
func TestNoCommitteeMayLoseItsQuorum(t *testing.T) {
	before := testnet.New(testnet.Shape{Committees: 1, Size: 4, Reserves: 6}).Roster
	for name, c := range map[string]struct {
		moved, removed, joiners int
		roll                    string
		want                    error
	}{
		"one member moves":                  {1, 0, 0, "aaaaaaaaaa", nil},
		"two move":                          {2, 0, 0, "aaaaaaaaaa", ErrStall},
		"one moves, and another is dead":    {1, 0, 0, "aaa-aaaaaa", ErrStall},
		"two dead ones move":                {2, 0, 0, "--aaaaaaaa", nil},
		"two leave their seats to reserves": {0, 2, 0, "aaaaaaaaaa", nil},
		"two leave their seats to joiners":  {0, 2, 2, "aaaaaaaaaa", ErrStall},
	} {
		after, present := *before, roll(c.roll)
		after.Validators, after.Fleet = slices.Clone(before.Validators), slices.Clone(before.Fleet[c.removed:])
		for id := range c.moved {
			after.Validators[id].Address = "elsewhere:1"
		}
		for id := range c.removed {
			after.Validators[id].Removed = true
		}
		for range c.joiners {
			after.Fleet, after.Validators = append(after.Fleet, ledger.ValidatorID(len(after.Validators))), append(after.Validators, before.Validators[0])
		}
		for i := range present {
			if present[i].Validator >= 4 {
				present[i].Committee = -1
			}
		}
		r := Readiness{Review: &Review{Before: before, After: &after}, AcceptLoss: true}
		if err := r.Check(before, present); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
