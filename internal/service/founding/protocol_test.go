package founding

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestASwitchNeedsQuorumsWithSlack(t *testing.T) {
	roster := testnet.New(testnet.Shape{Size: 7, Reserves: 4, BLS: true, Protocol: ledger.LatestProtocol - 1}).Roster
	review := must(must(Propose(roster, Changes{Protocol: ledger.LatestProtocol})).Review(roster.Genesis))
	// A word for each committee, and one for the reserves: n is a new program, o an old one, and - is silence.
	for programs, lacking := range map[string]string{
		"nnnnnnn nnnnnnn nnnn": "",
		"onnnnnn nnnnnn- nnno": "",
		"onnnnnn nnnnnn- nnoo": "14 of the fleet's 18",
		"nnnnnnn nnnnno- nnnn": "5 of committee 1's 7",
		"ooooooo ooooooo oooo": "0 of the fleet's 18",
	} {
		var present []client.Presence
		for id, letter := range strings.ReplaceAll(programs, " ", "") {
			if latest, ok := map[rune]ledger.Protocol{'o': roster.Protocol, 'n': ledger.LatestProtocol}[letter]; ok {
				present = append(present, client.Presence{Validator: ledger.ValidatorID(id), LatestProtocol: latest, Committee: []int{0, 1, -1}[id/7]})
			}
		}
		r := Readiness{Review: review}
		if err := r.Check(roster, present); !r.Matters() || errors.Is(err, ErrStall) != (lacking != "") || !strings.Contains(fmt.Sprint(err), lacking) {
			t.Errorf("%s: %v", programs, err)
		}
	}
}

func TestNobodyProposesWhatTheProtocolLacks(t *testing.T) {
	roster := testnet.New(testnet.Shape{BLS: true, Protocol: ledger.Protocol3}).Roster
	operator := generator(roster.Network)(Folder(t.TempDir()), Operator, "new", "")
	for reason, changes := range map[string]Changes{
		"too old":            {Protocol: ledger.LatestProtocol + 1},
		"protocol 3 already": {Protocol: ledger.Protocol3},
		"can join only":      {Add: []Member{operator}},
		"can leave only":     {RemoveOperators: []string{"operator 1"}},
	} {
		_, err := Propose(roster, changes)
		wantError(t, err, reason)
	}
}

func TestAnOperatorTakesAnothersPlace(t *testing.T) {
	folders, descriptors := founders(t)
	generate, roster, elm := joining(descriptors), ledger.NewRoster(must(Assemble(charter, descriptors))), Folder(t.TempDir())
	members := []Member{generate(elm, Operator, "elm", ""), generate(elm, Validator, "one", "elm:1")}
	fresh := func(name string) Member { return generate(Folder(t.TempDir()), Operator, name, "") }
	for reason, changes := range map[string]Changes{
		"must join with a validator": {Add: members[:1]},
		"has the name of another":    {Add: []Member{fresh("ash")}},
		"is given two keys":          {RekeyOperators: []Member{fresh("ash"), fresh("ash")}},
		"there is no operator":       {RemoveOperators: []string{"oak"}},
	} {
		_, err := Propose(roster, changes)
		wantError(t, err, reason)
	}
	review := must(must(Propose(roster, Changes{Add: members, RemoveOperators: []string{"cedar"}})).Review(roster.Genesis))
	for _, effect := range []string{`add operator 3, "elm"`, `add validator 6 of "elm"`, `remove validator 5 of "cedar"`, `approvals of operator "cedar"`} {
		if !strings.Contains(strings.Join(review.Effects, "\n"), effect) {
			t.Errorf("%q lacks %q", review.Effects, effect)
		}
	}
	next := Review{Before: review.After}
	_, err := next.Approve(must(folders[2].OperatorKey()))
	wantError(t, err, "does not count")
	if approval := must(next.Approve(must(elm.OperatorKey()))); approval.Operator != 3 {
		t.Errorf("the newcomer approves as operator %d", approval.Operator)
	}
}

func TestAnAddressMustBeOneThatCanBeDialled(t *testing.T) {
	_, descriptors := founders(t)
	roster := ledger.NewRoster(must(Assemble(charter, descriptors)))
	for address, reason := range map[string]string{
		"a:99999": "1 to 65535", "a:65536": "1 to 65535", "a:0": "1 to 65535", "10.0.0.256:1": "IP address", "[1:::2]:1": "IP address",
		"BIRCH:01": "are both at", "a:65535": "", "[::1]:7400": "", "10.0.0.1:1": "",
	} {
		_, err := Propose(roster, Changes{Move: map[ledger.ValidatorID]Place{0: {Address: address}}})
		if (err == nil) != (reason == "") || !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("%s: %v", address, err)
		}
	}
}

func TestGenesisIsDatedByItsLastKeyOrItsCharter(t *testing.T) {
	_, descriptors := founders(t)
	last := slices.MaxFunc(descriptors[2].Members, func(a, b Member) int { return int(a.Made - b.Made) })
	if g := must(Assemble(charter, descriptors)); g.Founded != last.Made || g.TrustPeriod != 14*24*time.Hour || g.Protocol != ledger.LatestProtocol {
		t.Errorf("it is founded at %d, for %v, with protocol %d", g.Founded, g.TrustPeriod, g.Protocol)
	}
	last.Made++
	wantError(t, last.Check(), "changed after it was signed")

	undated, dated := must(ReadAll[Descriptor]([]string{filepath.Join("testdata", "descriptor-c7b185c.json")})), charter
	if _, err := Assemble(charter, undated); !errors.Is(err, ErrUndated) {
		t.Errorf("with no date at all: %v", err)
	}
	dated.Founded = time.Unix(1_700_000_000, 0)
	if g := must(Assemble(dated, undated)); g.Founded != dated.Founded.UnixNano() {
		t.Errorf("it is founded at %d", g.Founded)
	}
}
