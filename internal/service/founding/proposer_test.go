package founding

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// reviewFile reviews a proposal as an approver does, from its file.
func reviewFile(t *testing.T, p *Proposal, g *ledger.Genesis) (*Review, error) {
	path := filepath.Join(t.TempDir(), "proposal.json")
	if err := Write(path, p); err != nil {
		t.Fatal(err)
	}
	return must(Read[Proposal](path)).Review(g)
}

// amended returns the roster after changes that all the given operators have approved.
func amended(t *testing.T, roster *ledger.Roster, changes Changes, approvers []Folder) *ledger.Roster {
	proposal := must(Propose(roster, changes))
	review := must(reviewFile(t, proposal, roster.Genesis))
	var approvals []*Approval
	for _, f := range approvers {
		approvals = append(approvals, must(review.Approve(must(f.OperatorKey()))))
	}
	var logged ledger.Amendment
	if err := canon.Decode(must(proposal.Entry(roster.Genesis, approvals)).Body, &logged); err != nil {
		t.Fatal(err)
	}
	return must(roster.Amend(keys.BLS, &logged))
}

// The proposer holds no key of the network. It is sent true descriptors, and edits the proposal that they make.
func TestAProposerCannotSlipAnythingIn(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	g := must(Assemble(charter, descriptors))
	fresh, thief := Folder(t.TempDir()), Folder(t.TempDir())
	voter, stolen := keys.NewVoter([32]byte{1}), generate(thief, Processor, "ash", "").Party
	var (
		join      = Changes{Add: []Member{generate(folders[0], Validator, "three", "ash:3")}}
		rekey     = Changes{Rekey: map[ledger.ValidatorID]Member{1: generate(folders[1], Validator, "fresh", "birch:1")}}
		move      = Changes{Move: map[ledger.ValidatorID]Place{0: {Address: "ash:9"}}}
		remove    = Changes{Remove: []ledger.ValidatorID{0}}
		processor = Changes{Add: []Member{generate(fresh, Processor, "new", "")}}
		auditor   = Changes{Add: []Member{generate(fresh, Auditor, "new", "")}}
		unaudit   = Changes{RemoveAuditors: []string{"ash"}}
		operator  = Changes{RekeyOperators: []Member{generate(fresh, Operator, "birch", "")}}
		owner     = Changes{RekeyProcessors: []Member{generate(fresh, Processor, "ash", "")}}
		authority = Changes{RekeyProcessors: []Member{generate(fresh, Authority, "ash", "")}}
	)
	type A = ledger.Amendment
	takeVote := func(a *A) { a.Validators[0].VoteKey, a.Validators[0].Possession = voter.Key(), voter.Possession() }
	const unendorsed = "has not endorsed"
	for name, c := range map[string]struct {
		changes Changes
		edit    func(*A)
		want    string
	}{
		"a joiner's vote key":         {join, takeVote, unendorsed},
		"a joiner's identity":         {join, func(a *A) { a.Validators[0].Identity = stolen.Key }, unendorsed},
		"a joiner's operator":         {join, func(a *A) { a.Validators[0].Operator = 1 }, unendorsed},
		"a joiner's address":          {join, func(a *A) { a.Validators[0].Address = "thief:1" }, unendorsed},
		"a joiner that is removed":    {join, func(a *A) { a.Validators[0].Removed = true }, "not in the fleet"},
		"a new vote key":              {rekey, takeVote, unendorsed},
		"new keys for another's seat": {rekey, func(a *A) { a.Validators[0].ID, a.Validators[0].Address = 0, "ash:1" }, "another operator"},
		"a vote key in a move":        {move, takeVote, unendorsed},
		"an operator in a move":       {move, func(a *A) { a.Validators[0].Operator = 1 }, "another operator"},
		"a move to nowhere":           {move, func(a *A) { a.Validators[0].Address = "" }, "not an address"},
		"a key in a removal":          {remove, func(a *A) { a.Validators[0].Identity = stolen.Key }, "both changed and removed"},
		"a new processor's key":       {processor, func(a *A) { a.Processors[0].Key = stolen.Key }, unendorsed},
		"a new processor's memo key":  {processor, func(a *A) { a.Processors[0].MemoKey = stolen.MemoKey }, unendorsed},
		"a processor as an auditor":   {processor, func(a *A) { a.Processors, a.Auditors = nil, a.Processors }, unendorsed},
		"an auditor's key":            {auditor, func(a *A) { a.Auditors[0].Key = stolen.Key }, unendorsed},
		"a feigned removal":           {unaudit, func(a *A) { a.Auditors = []ledger.Party{stolen, stolen} }, "changed twice"},
		"a removal that is undone":    {unaudit, func(a *A) { a.Auditors = append(a.Auditors, a.Auditors...) }, "changed twice"},
		"an operator's key":           {operator, func(a *A) { a.Operators[0].Key = stolen.Key }, unendorsed},
		"another operator's seat":     {operator, func(a *A) { a.Operators[0].ID = 2 }, unendorsed},
		"a processor's next key":      {owner, func(a *A) { a.ProcessorKeys[0].Key = stolen.Key }, unendorsed},
		"a processor's next memo key": {owner, func(a *A) { a.ProcessorKeys[0].MemoKey = stolen.MemoKey }, unendorsed},
		"a processor as authority":    {owner, func(a *A) { a.ProcessorKeys[0].Processor = ledger.Authority }, unendorsed},
		"the authority's next key":    {authority, func(a *A) { a.ProcessorKeys[0].Key = stolen.Key }, unendorsed},
	} {
		t.Run(name, func(t *testing.T) {
			proposal := must(Propose(ledger.NewRoster(g), c.changes))
			must(reviewFile(t, proposal, g))
			c.edit(&proposal.Amendment)
			_, err := reviewFile(t, proposal, g)
			wantError(t, err, c.want)
		})
	}
}

// A descriptor never expires, and the key in an old one may have been replaced because it was stolen.
func TestAKeyThatWasReplacedCannotComeBack(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	founding, fresh := ledger.NewRoster(must(Assemble(charter, descriptors))), Folder(t.TempDir())
	operator, ash, birch := generate(fresh, Operator, "birch", ""), descriptors[0].Members, descriptors[1].Members
	roster := amended(t, founding, Changes{
		Rekey:          map[ledger.ValidatorID]Member{0: generate(folders[0], Validator, "fresh", "ash:9")},
		RekeyOperators: []Member{operator}, RekeyProcessors: []Member{generate(fresh, Processor, "ash", "")}, RemoveAuditors: []string{"ash"},
	}, folders)
	for _, changes := range []Changes{
		{Rekey: map[ledger.ValidatorID]Member{0: ash[1]}}, {Add: ash[1:2]}, {Add: ash[4:5]},
		{RekeyProcessors: ash[3:4]}, {RekeyOperators: birch[:1]},
	} {
		_, err := Propose(roster, changes)
		wantError(t, err, "has been used")
	}
	_, err := Propose(founding, Changes{RekeyOperators: []Member{operator}, Add: []Member{generate(folders[1], Validator, "three", "birch:3")}})
	wantError(t, err, "replaces the key that endorsed")
	_, err = Propose(founding, Changes{Add: []Member{generate(Folder(t.TempDir()), Processor, "ash", "")}})
	wantError(t, err, "name of another")
}

// Anyone can make a descriptor in another's name, so approvers must see all that sets it apart from the true one.
func TestEveryNewKeyIsShown(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	g, fresh := must(Assemble(charter, descriptors)), Folder(t.TempDir())
	changes := Changes{
		Add: []Member{
			generate(folders[0], Validator, "three", "ash:3"), generate(fresh, Processor, "new", ""), generate(fresh, Auditor, "new", ""),
		},
		Rekey:           map[ledger.ValidatorID]Member{2: generate(folders[2], Validator, "fresh", "cedar:1")},
		RekeyOperators:  []Member{generate(fresh, Operator, "birch", "")},
		RekeyProcessors: []Member{generate(fresh, Processor, "ash", ""), generate(fresh, Authority, "ash", "")},
		RemoveAuditors:  []string{"ash"},
	}
	shown := strings.Join(must(reviewFile(t, must(Propose(ledger.NewRoster(g), changes)), g)).Effects, "\n")
	for _, m := range slices.Concat(changes.Add, changes.RekeyOperators, changes.RekeyProcessors, []Member{changes.Rekey[2], descriptors[0].Members[4]}) {
		all := []string{fmt.Sprintf("%x", m.Key), fmt.Sprintf("%x", m.MemoKey)}
		if m.Role == Validator {
			all[1] = fmt.Sprintf("%x", m.VoteKey[:16])
		} else if m.Role == Operator || m.Role == Auditor {
			all = all[:1]
		}
		for _, key := range all {
			if !strings.Contains(shown, key) {
				t.Errorf("the key %s of %s %q is not in:\n%s", key, m.Role, m.Name, shown)
			}
		}
	}
}

// Of six validators, four seal. Of seven, five do, and of nine, six.
func TestAChangeMustLeaveAQuorumAsItIs(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	roster := ledger.NewRoster(must(Assemble(charter, descriptors)))
	var joiners []Member
	for i := range 4 {
		joiners = append(joiners, generate(folders[0], Validator, fmt.Sprint("new", i), fmt.Sprint("new:", 1+i)))
	}
	type ids = []ledger.ValidatorID
	type places = map[ledger.ValidatorID]Place
	rekeyed := map[ledger.ValidatorID]Member{0: joiners[0], 3: joiners[1]}
	for name, c := range map[string]struct {
		changes Changes
		stops   bool
	}{
		"three join":                      {Changes{Add: joiners[:3]}, false},
		"four join":                       {Changes{Add: joiners}, true},
		"two are replaced":                {Changes{Add: joiners[:2], Remove: ids{0, 1}}, false},
		"three are replaced":              {Changes{Add: joiners[:3], Remove: ids{0, 1, 2}}, true},
		"two are re-keyed":                {Changes{Rekey: rekeyed}, false},
		"two are re-keyed, and one moves": {Changes{Rekey: rekeyed, Move: places{1: {Address: "a:1"}}}, true},
		"three move":                      {Changes{Move: places{0: {Address: "a:1"}, 1: {Address: "a:2"}, 2: {Address: "a:3"}}}, true},
		"three regions get a new name":    {Changes{Move: places{0: {"east", "ash:1"}, 1: {"east", "birch:1"}, 2: {"east", "cedar:1"}}}, false},
	} {
		if _, err := Propose(roster, c.changes); (err != nil) != c.stops || c.stops && !strings.Contains(err.Error(), "the log would stop") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The owners use the same operator's key on a trial network, whose other keys they guard less. Its descriptors are public.
func TestAKeyThatWasMadeForAnotherNetworkIsRefused(t *testing.T) {
	folders, descriptors := founders(t)
	roster := ledger.NewRoster(must(Assemble(charter, descriptors)))
	for name, network := range map[string]canon.Hash{"founder": {}, "joiner": {1}} {
		generate, fresh := generator(network), Folder(t.TempDir())
		validator := generate(folders[0], Validator, name, "ash:3")
		for _, changes := range []Changes{
			{Add: []Member{validator}}, {Rekey: map[ledger.ValidatorID]Member{0: validator}},
			{Add: []Member{generate(fresh, Processor, "new", "")}}, {Add: []Member{generate(fresh, Auditor, "new", "")}},
			{RekeyOperators: []Member{generate(fresh, Operator, "birch", "")}},
			{RekeyProcessors: []Member{generate(fresh, Processor, "ash", "")}}, {RekeyProcessors: []Member{generate(fresh, Authority, "ash", "")}},
		} {
			_, err := Propose(roster, changes) // which reviews it as an approver does
			wantError(t, err, "not made for this network")
		}
	}

	// A thief who has the validator's own key can sign for another network, but cannot endorse that.
	stolen := generator(canon.Hash{1})(folders[0], Validator, "stolen", "ash:3")
	stolen.Network = roster.Network
	stolen.Signature = must(config.LoadKey(folders[0].KeyFile(Validator, "stolen"))).Private().Sign(stolen.hash())
	_, err := Propose(roster, Changes{Add: []Member{stolen}})
	wantError(t, err, "did not endorse")

	late := &Descriptor{DescriptorVersion, []Member{joining(descriptors)(Folder(t.TempDir()), Auditor, "late", "")}}
	_, err = Assemble(charter, append(descriptors, late))
	wantError(t, err, "another network")
}

func TestAnAuditorsNameLeavesNoKeyBehind(t *testing.T) {
	folders, descriptors := founders(t)
	roster := ledger.NewRoster(must(Assemble(charter, descriptors)))
	second := joining(descriptors)(Folder(t.TempDir()), Auditor, "ash", "")
	_, err := Propose(roster, Changes{Add: []Member{second}})
	wantError(t, err, "has the name of another")

	swapped := amended(t, roster, Changes{Add: []Member{second}, RemoveAuditors: []string{"ash"}}, folders)
	if !slices.Equal(swapped.Auditors, []ledger.Party{second.Party}) {
		t.Errorf("after a swap the auditors are %v", swapped.Auditors)
	}

	unreviewed := &ledger.Amendment{Previous: roster.Hash, Auditors: []ledger.Party{second.Party}}
	for i, f := range folders {
		terms := unreviewed.Terms()
		signature := must(must(f.OperatorKey()).SignMessage(terms[:]))
		unreviewed.Approvals = append(unreviewed.Approvals, ledger.Approval{Operator: uint16(i), Signature: signature})
	}
	both := must(roster.Amend(keys.BLS, unreviewed))
	if removed := must(Propose(both, Changes{RemoveAuditors: []string{"ash"}})).Amendment.Auditors; !slices.Equal(removed, both.Auditors) {
		t.Errorf("of two keys under one name, %d are removed", len(removed))
	}
}
