package audit

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// eachLie offers a change of each field under a value, however deep, so a field that is added later is covered too.
// A list can also lose its last element.
func eachLie(name string, v reflect.Value, offer func(name string, tell func())) {
	switch {
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				eachLie(name+"."+field.Name, v.Field(i), offer)
			} else if !v.IsZero() {
				offer(name, v.SetZero)
			}
		}
	case v.Kind() == reflect.Array:
		eachLie(name, v.Index(0), offer)
	case v.Kind() == reflect.Slice && v.Len() > 0:
		eachLie(name, v.Index(v.Len()-1), offer)
		offer(name, func() { v.SetLen(v.Len() - 1) })
	case v.Kind() == reflect.Bool:
		offer(name, func() { v.SetBool(!v.Bool()) })
	case v.CanInt():
		offer(name, func() { v.SetInt(v.Int() + 1) })
	case v.CanUint():
		offer(name, func() { v.SetUint(v.Uint() + 1) })
	}
}

// refit gives a block the roots and running hashes that follow from its results and lapses.
func refit(b *proof.Block, before []ledger.Tip) {
	var salts ledger.Leaves
	var own []canon.Hash
	leaves, credits := map[int][]canon.Hash{}, map[int][]byte{}
	record := func(l *ledger.Logged, salt []byte) {
		leaf := ledger.HashLeaf(l.AppendLeaf(nil, salt))
		own = append(own, leaf)
		l.Notifies(func(p ledger.ProcessorID) {
			leaves[p.Book()], credits[p.Book()] = append(leaves[p.Book()], leaf), l.AppendCredit(credits[p.Book()])
		})
	}
	for i := range before {
		b.Tips[i].Bundles, b.Tips[i].Credits = before[i].Bundles, before[i].Credits
	}
	hasLeaves := b.Header.Version >= ledger.Protocol4
	for _, slot := range b.Slots {
		for i, bundle := range slot.Bundles() {
			if r := &slot.Results[i]; r.Skip == ledger.NotSkipped {
				own = nil
				if salts.OfBundle(bundle, r, record); hasLeaves {
					r.Entries = canon.NewWideTree(own).Root()
				}
				b.Tips[bundle.ID.Processor.Book()].AddBundle(r.Leaf(&bundle.Label))
			}
		}
	}
	salts.OfLapses(b.Lapses, b.Header.Position, ledger.Secret(b.Tips), record)
	for i := range before {
		if hasLeaves {
			b.Tips[i].AddCreditLeaves(leaves[i])
		} else {
			b.Tips[i].AddCredits(credits[i])
		}
	}
}

func TestAnAuditNamesASealedLieInAnyFieldThoughAllHashesFit(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s := testnet.New(testnet.Shape{Protocol: protocol, Accounts: 10}).Sealer()
		for traffic := s.Traffic(1); len(s.Blocks) < 45; {
			s.Seal(traffic.Payments(3, 20)...)
		}
		told := map[string]bool{}
		for height := 2; height <= len(s.Blocks); height++ {
			for more := true; more; {
				more = auditNextLie(t, s, height, told)
			}
		}
		for _, name := range []string{
			"result.Skip", "result.First", "result.Accounts", "result.Entries", "result.Rejections", "result.Rejections.Outcome",
			"result.Resolutions.Hold.Amount", "result.Attestations.Balance.Available", "lapses", "lapses.Amount", "tip.Total", "tip.Credits",
		} {
			if !told[name] {
				t.Errorf("the log had no place for a lie in %s", name)
			}
		}
	})
}

// auditNextLie seals a block again with one lie that has not been told, and reports whether there was one.
func auditNextLie(t *testing.T, s *testnet.Sealer, height int, told map[string]bool) bool {
	b, err := memory{blocks: s.Blocks}.Block(t.Context(), uint64(height))
	before := s.Blocks[height-2]
	if refit(b, before.Tips); err != nil || b.Check() != nil {
		t.Fatalf("refitting changes block %d, which has no lie: %v", height, err)
	}
	var lie string
	var first, last uint64
	try := func(name string, value any, from, to uint64) {
		eachLie(name, reflect.ValueOf(value).Elem(), func(name string, tell func()) {
			if lie == "" && !told[name] {
				lie, first, last, told[name] = name, from, to, true
				tell()
			}
		})
	}
	for _, slot := range slices.Backward(b.Slots) {
		for i, bundle := range slices.Backward(slot.Bundles()) {
			if r := &slot.Results[i]; r.Skip == ledger.NotSkipped {
				try("result", r, r.First, r.First+uint64(bundle.Count)-1)
			}
		}
	}
	try("lapses", &b.Lapses, before.Header.Position+1, b.Header.Position)
	if lie != "result.Entries" {
		refit(b, before.Tips)
	}
	if try("tip", &b.Tips[1], before.Header.Position+1, before.Header.Position+1); lie == "" {
		return false
	}
	if b.Summarize(); b.Header == s.Blocks[height-1].Header { // the field is not encoded here
		return true
	}
	if lie == "result.Skip" { // without that payload, none of the block can be executed
		first = before.Header.Position + 1
	}
	fleet := proof.FleetOf(s.Network.Roster)
	b.Seal = *s.Network.Certify(fleet, b.Header.Statement(proof.Commit, 0), len(fleet.Members))
	if b.Endorsement != nil {
		b.Endorsement = s.Network.Certify(fleet, b.Header.Statement(proof.Prepare, 0), len(fleet.Members))
	}
	t.Run(lie, func(t *testing.T) {
		o := options(s)
		o.Sources = []Source{memory{"liars", append(slices.Clone(s.Blocks[:height-1]), b)}}
		if f := fault(t, o); f.Height != uint64(height) || f.Position < first || f.Position > last {
			t.Errorf("the lie is at positions %d to %d of block %d, but got: %v", first, last, height, f)
		}
	})
	return true
}
