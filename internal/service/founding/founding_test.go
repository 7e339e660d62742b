package founding

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var charter = Charter{
	Name: "test", Currency: "EUR:2", TimeLimit: ledger.DefaultTimeLimit, Params: ledger.DefaultParams(1, 4, 200*time.Millisecond, time.Minute),
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one with %q", err, text)
	}
}

// generate makes a founder's key.
var generate = generator(canon.Hash{})

// joining returns what makes keys for amendments of the founders' network.
func joining(descriptors []*Descriptor) func(Folder, Role, string, string) Member {
	return generator(must(Assemble(charter, descriptors)).Hash())
}

func generator(network canon.Hash) func(Folder, Role, string, string) Member {
	return func(f Folder, role Role, name, address string) Member {
		m := Member{Role: role, Party: ledger.Party{Name: name}, Network: network}
		if role == Validator {
			m.Region, m.Address = "west", address
		}
		return must(f.Generate(m, f.Descriptor(), ""))
	}
}

// founders makes three operators with two validators each. The first is also a processor, an auditor
// and the authority.
func founders(t *testing.T) (folders []Folder, descriptors []*Descriptor) {
	for i, name := range []string{"ash", "birch", "cedar"} {
		f := Folder(filepath.Join(t.TempDir(), name))
		generate(f, Operator, name, "")
		generate(f, Validator, "one", fmt.Sprint(name, ":1"))
		generate(f, Validator, "two", fmt.Sprint(name, ":2"))
		if i == 0 {
			for _, role := range []Role{Processor, Auditor, Authority} {
				generate(f, role, name, "")
			}
		}
		folders, descriptors = append(folders, f), append(descriptors, must(Read[Descriptor](f.Descriptor())))
	}
	return folders, descriptors
}

func TestSecretsStayPrivate(t *testing.T) {
	folders, _ := founders(t)
	f := folders[0]
	public := string(must(os.ReadFile(f.Descriptor())))
	files := must(filepath.Glob(filepath.Join(string(f), "*.key")))
	if len(files) != 6 {
		t.Fatalf("key files: %v", files)
	}
	for _, file := range files {
		key := must(config.LoadKey(file))
		if must(os.Stat(file)).Mode().Perm() != 0o600 || strings.Contains(public, fmt.Sprintf("%x", []byte(key.Seed))) {
			t.Errorf("%s is not secret", file)
		}
	}
	_, err := f.Generate(Member{Role: Operator, Party: ledger.Party{Name: "again"}}, f.Descriptor(), "")
	if !errors.Is(err, os.ErrExist) || string(must(os.ReadFile(f.Descriptor()))) != public {
		t.Errorf("making a key twice: %v", err)
	}
	_, err = f.Generate(Member{Role: Auditor, Party: ledger.Party{Name: "../out"}}, f.Descriptor(), "")
	wantError(t, err, "a name has")
}

func TestKeysThatAreMadeAtOnceAreAllDescribed(t *testing.T) {
	const count = 32
	f := Folder(filepath.Join(t.TempDir(), "new"))
	var runs sync.WaitGroup
	for i := range count {
		runs.Go(func() {
			if _, err := f.Generate(Member{Role: Auditor, Party: ledger.Party{Name: fmt.Sprint("a", i)}}, f.Descriptor(), ""); err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	if got := len(must(Read[Descriptor](f.Descriptor())).Members); got != count {
		t.Errorf("%d of %d keys are described", got, count)
	}
}

func TestALinkToNoDescriptorIsNotReplaced(t *testing.T) {
	f := Folder(t.TempDir())
	if err := os.Symlink("shared.json", f.Descriptor()); err != nil {
		t.Fatal(err)
	}
	_, err := f.Generate(Member{Role: Auditor, Party: ledger.Party{Name: "a"}}, f.Descriptor(), "")
	wantError(t, err, "does not exist")
}

func TestAnyOrderGivesOneGenesis(t *testing.T) {
	_, descriptors := founders(t)
	want := must(Assemble(charter, descriptors))
	for id, v := range want.Validators {
		if int(v.Operator) != id%3 {
			t.Errorf("validator %d is of operator %d: operators should take turns", id, v.Operator)
		}
	}
	var singles []*Descriptor
	for _, d := range descriptors {
		for _, m := range d.Members {
			singles = append(singles, &Descriptor{DescriptorVersion, []Member{m}})
		}
	}
	for range 10 {
		rand.Shuffle(len(singles), func(i, j int) { singles[i], singles[j] = singles[j], singles[i] })
		if got := must(Assemble(charter, singles)); got.Hash() != want.Hash() {
			t.Fatal("another order gave another genesis")
		}
	}
}

func TestAssembleRefuses(t *testing.T) {
	folders, descriptors := founders(t)
	birch := descriptors[1].Members
	resign := func(m *Member) {
		m.Signature = must(config.LoadKey(folders[1].KeyFile(Validator, "one"))).Private().Sign(m.hash())
		m.Endorsement = must(config.LoadKey(folders[1].KeyFile(Operator, ""))).Private().Sign(m.hash())
	}
	for want, spoil := range map[string]func(m *Member){
		"changed after it was signed": func(m *Member) { m.Address = "thief:1" },
		"proof of possession":         func(m *Member) { m.Possession = birch[2].Possession },
		"did not endorse":             func(m *Member) { m.Operator = descriptors[0].Members[0].Key; resign(m) },
		"another's vote key":          func(m *Member) { m.VoteKey, m.Possession = birch[2].VoteKey, birch[2].Possession; resign(m) },
		"both at ash:1":               func(m *Member) { m.Address = "ash:1"; resign(m) },
		"described twice":             func(m *Member) { *m = birch[2] },
	} {
		spoilt := &Descriptor{DescriptorVersion, slices.Clone(birch)}
		spoil(&spoilt.Members[1])
		_, err := Assemble(charter, []*Descriptor{descriptors[0], spoilt, descriptors[2]})
		wantError(t, err, want)
	}
	_, err := Assemble(charter, descriptors[1:])
	wantError(t, err, "one clearing authority")
	_, err = Assemble(charter, descriptors[:1])
	wantError(t, err, "cannot fill")
	_, err = Assemble(charter, []*Descriptor{descriptors[0], {DescriptorVersion, birch[1:]}})
	wantError(t, err, "not one of the network's")
}

func TestAmendment(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	g := must(Assemble(charter, descriptors))
	joiner := generate(folders[0], Validator, "three", "ash:3")
	proposal := must(Propose(ledger.NewRoster(g), Changes{
		Add:            []Member{joiner, generate(folders[1], Processor, "new", "")},
		Remove:         []ledger.ValidatorID{3},
		Move:           map[ledger.ValidatorID]Place{2: {"east", "cedar:1"}},
		Rekey:          map[ledger.ValidatorID]Member{1: generate(folders[1], Validator, "fresh", "birch:1")},
		RemoveAuditors: []string{"ash"},
	}))
	path := filepath.Join(t.TempDir(), "proposal.json")
	if err := Write(path, proposal); err != nil {
		t.Fatal(err)
	}
	review := must(must(Read[Proposal](path)).Review(g))
	effects := []string{"re-key validator 1", "move validator 2", "remove validator 3", "add validator 6", "add processor 1", "remove auditor"}
	if !slices.EqualFunc(review.Effects, effects, strings.HasPrefix) {
		t.Errorf("effects: %q", review.Effects)
	}

	var approvals []*Approval
	for _, f := range folders {
		if _, err := proposal.Entry(g, slices.Concat(approvals, approvals)); !errors.Is(err, ledger.ErrUnapproved) {
			t.Errorf("with %d approvals, each twice: %v", len(approvals), err)
		}
		approvals = append(approvals, must(review.Approve(must(f.OperatorKey()))))
	}
	_, err := review.Approve(keys.Generate())
	wantError(t, err, "not that of one")
	entry := must(proposal.Entry(g, approvals))
	slices.Reverse(approvals)
	if again := must(proposal.Entry(g, approvals)); !again.Equal(&entry) {
		t.Error("the order of approvals changed the entry")
	}

	var logged ledger.Amendment
	if err := canon.Decode(entry.Body, &logged); err != nil {
		t.Fatal(err)
	}
	roster := must(ledger.NewRoster(g).Amend(keys.BLS, &logged))
	genesisFile := filepath.Join(t.TempDir(), "genesis.json")
	if err := config.WriteGenesis(genesisFile, g); err != nil {
		t.Fatal(err)
	}
	node := must(Configure(config.Node{Genesis: genesisFile, Key: folders[0].KeyFile(Validator, "three"), DataDir: t.TempDir()}, roster))
	if node.ID != 6 || node.Listen != "ash:3" {
		t.Errorf("the joiner's configuration: %+v", node)
	}

	proposal.Amendment.Validators[1].Region = "elsewhere"
	_, err = proposal.Entry(g, approvals)
	wantError(t, err, "approved another proposal")
}

func TestAmendmentOfTheRules(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	g := must(Assemble(charter, descriptors))
	enact := func(roster *ledger.Roster, changes Changes, approvers []Folder) (*Review, *ledger.Roster) {
		return must(must(Propose(roster, changes)).Review(g)), amended(t, roster, changes, approvers)
	}
	fresh := Folder(t.TempDir())
	review, roster := enact(ledger.NewRoster(g), Changes{
		Quotas:         map[ledger.ProcessorID]ledger.Quota{0: must(ParseQuota(g.Quota, "open_holds:100000,profile_bytes:7"))},
		RekeyOperators: []Member{generate(fresh, Operator, "birch", "")}, Threshold: 2,
	}, folders)
	effects := []string{
		"change the quota of processor 0 for profile_bytes from 67108864 to 7",
		"change the quota of processor 0 for open_holds from 262144 to 100000", `re-key operator "birch"`, "require 2 approvals",
	}
	if !slices.EqualFunc(review.Effects, effects, strings.HasPrefix) {
		t.Errorf("effects: %q", review.Effects)
	}
	review, _ = enact(roster, Changes{Add: []Member{generate(fresh, Validator, "three", "birch:3")}}, []Folder{folders[0], fresh})
	_, err := review.Approve(must(folders[1].OperatorKey()))
	wantError(t, err, "not that of one")

	for want, bounds := range map[string]string{
		"not a name and a number": "open_holds", "no bound": "holds:1", "cannot be": "open_holds:4294967296", "any one bundle": "batch_work:1",
	} {
		_, err := ParseQuota(g.Quota, bounds)
		wantError(t, err, want)
	}
}

func TestProposeRefuses(t *testing.T) {
	folders, descriptors := founders(t)
	generate := joining(descriptors)
	roster := ledger.NewRoster(must(Assemble(charter, descriptors)))
	type ids = []ledger.ValidatorID
	for want, changes := range map[string]Changes{
		"changes nothing":     {},
		"cannot fill":         {Remove: ids{0, 1, 2}},
		"not in the fleet":    {Remove: ids{6}},
		"changed twice":       {Remove: ids{0}, Move: map[ledger.ValidatorID]Place{0: {Address: "a:1"}}},
		"both at":             {Move: map[ledger.ValidatorID]Place{0: {Address: "birch:1"}}},
		"of the operator of":  {Rekey: map[ledger.ValidatorID]Member{0: generate(folders[1], Validator, "x", "x:1")}},
		"an operator already": {Add: descriptors[0].Members[:1]},
		"fixed at founding":   {Add: descriptors[0].Members[5:6]},
		"an auditor already":  {Add: descriptors[0].Members[4:5]},
		"there is no auditor": {RemoveAuditors: []string{"nobody"}},
	} {
		_, err := Propose(roster, changes)
		wantError(t, err, want)
	}
}
