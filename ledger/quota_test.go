package ledger_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func withQuota(edit func(*ledger.Quota)) testnet.Shape {
	return testnet.Shape{Reserves: 1, Edit: func(g *ledger.Genesis) { edit(&g.Quota) }}
}

func TestOpeningAccountsStopsAtTheQuota(t *testing.T) {
	b := newBank(t)
	quota, opens := b.Sealed.Quota(0), slices.Repeat([]ledger.Entry{{Kind: ledger.Open}}, ledger.MaxEntries)
	for range quota.NewAccounts/ledger.MaxEntries + 2 {
		b.expect("new accounts", b.w.Bundle(opens...), ledger.NotSkipped)
	}
	if size := 8 * cap(b.Balances[1]); b.Sealed.Of(0).Accounts != 100+quota.NewAccounts || size > 3<<20 {
		t.Errorf("the processor has %d accounts, in %d bytes", b.Sealed.Of(0).Accounts, size)
	}
	b.log("one more", opens[0], ledger.OverQuota)
}

func TestAnAmendmentRaisesOneProcessorsQuota(t *testing.T) {
	b := bankOf(t, withQuota(func(q *ledger.Quota) { q.NewAccounts, q.ProfileBytes, q.OpenHolds, q.FrozenAccounts = 2, 5, 1, 1 }))
	limited := []ledger.Entry{
		{Kind: ledger.Open, Body: []byte("abc")}, hold("0:1", "1:1", 1, 100), {Kind: ledger.Freeze, From: testnet.Account("0:2")},
	}
	b.want(b.w, limited, ledger.Posted, ledger.Held, ledger.Posted)
	limited[2].From.Index++
	b.want(b.w, limited, ledger.OverQuota, ledger.OverQuota, ledger.OverQuota)
	b.want(b.w, []ledger.Entry{{Kind: ledger.Open}, {Kind: ledger.Open}}, ledger.Posted, ledger.OverQuota)

	raise := &ledger.Amendment{Quotas: []ledger.QuotaChange{{Processor: 0, Quota: ledger.DefaultQuota(b.Genesis.Params)}}}
	b.log("the amendment", b.Approve(b.Roster, ledger.Key{}, raise), ledger.Posted)
	b.want(b.w, limited, ledger.OverQuota, ledger.OverQuota, ledger.OverQuota)
	b.endEpoch()
	b.want(b.w, limited, ledger.Posted, ledger.Held, ledger.Posted)
	if b.Sealed.Quota(1) != b.Genesis.Quota || b.Roster.Quota(0) != b.Genesis.Quota {
		t.Error("another processor's quota changed, or the old roster's")
	}
}

func TestFalseRotationsStopCostingAtTheQuota(t *testing.T) {
	b := newBank(t)
	stranger := keys.FromSeed([32]byte{})
	forged := testnet.Rotation(b.Roster.Network, 0, ledger.Key{}, stranger, stranger)
	allowed := int(b.Sealed.Quota(0).CostlyEntries)
	want := slices.Concat(slices.Repeat([]ledger.Outcome{ledger.Unauthorized}, allowed), slices.Repeat([]ledger.Outcome{ledger.OverQuota}, 9))
	b.want(b.w, slices.Repeat([]ledger.Entry{forged}, allowed+9), want...)
	b.log("an amendment", b.Approve(b.Roster, ledger.Key{}, &ledger.Amendment{Threshold: 4}), ledger.OverQuota)
	b.want(b.other, []ledger.Entry{b.Approve(b.Roster, ledger.Key{}, &ledger.Amendment{Threshold: 4})}, ledger.Posted)
	b.endEpoch()
	b.log("a true rotation in the next epoch", testnet.Rotation(b.Roster.Network, 0, ledger.Key{}, b.Processors[0], stranger), ledger.Posted)
}

func TestAProcessorCannotVetoAnAmendmentByClaimingItsKey(t *testing.T) {
	b := newBank(t)
	replacement, _, _ := b.Validator(2000)
	amendment := b.Approve(b.Roster, ledger.Key{}, &ledger.Amendment{Validators: []ledger.Change{{ID: 5, Validator: replacement}}})
	b.log("a rotation to another's key", claim(b.Roster.Network, b.Processors[0], replacement.Identity), ledger.Unauthorized)
	b.want(b.other, []ledger.Entry{amendment}, ledger.Posted)
}

func TestReplaysOfAFailedAmendmentAreBounded(t *testing.T) {
	n, checks := testnet.New(testnet.Shape{}), 0
	joiner, _, _ := n.Validator(8)
	failing := n.Approve(n.Roster, ledger.Key{}, &ledger.Amendment{Validators: []ledger.Change{{ID: 9, Validator: joiner}}})
	w := n.Writer(0, 1)
	execute(t, ledger.NewState(n.Roster, testnet.CountPossessions(n.Scheme, &checks)), false, w.Swap, w.Bundle(slices.Repeat([]ledger.Entry{failing}, 100)...))
	if checks != int(n.Genesis.Quota.CostlyEntries) {
		t.Errorf("100 replays were checked %d times", checks)
	}
}

func TestOperatorsKeysAndTheThresholdCanBeAmended(t *testing.T) {
	b := newBank(t)
	fresh, key := b.Party("fresh")
	for what, a := range map[string]ledger.Amendment{
		"a minority threshold":   {Threshold: 2},
		"an impossible one":      {Threshold: 5},
		"an unknown operator":    {Operators: []ledger.OperatorKey{{ID: 4, Key: fresh.Key}}},
		"another operator's key": {Operators: []ledger.OperatorKey{{ID: 0, Key: b.Operators[1].Public()}}},
		"a stranger's quota":     {Quotas: []ledger.QuotaChange{{Processor: 2, Quota: ledger.DefaultQuota(b.Genesis.Params)}}},
		"an empty quota":         {Quotas: []ledger.QuotaChange{{Processor: 1}}},
	} {
		b.log(what, b.Approve(b.Roster, ledger.Key{}, &a), ledger.Invalid)
	}
	change := &ledger.Amendment{Operators: []ledger.OperatorKey{{ID: 0, Key: fresh.Key}}, Threshold: 4}
	b.log("the amendment", b.Approve(b.Roster, ledger.Key{}, change), ledger.Posted)

	approvedBy := func(signers ...*keys.Private) ledger.Entry {
		a := ledger.Amendment{Previous: b.Sealed.Pending.Hash, Threshold: 3}
		for id, signer := range signers {
			a.Approvals = append(a.Approvals, ledger.Approval{Operator: uint16(id), Signature: signer.Sign(a.Terms())})
		}
		return ledger.Entry{Kind: ledger.Amend, Body: canon.Encode(&a)}
	}
	old := b.Operators
	b.log("approval by the old key", approvedBy(old...), ledger.Unauthorized)
	b.log("approval by the old threshold", approvedBy(key, old[1], old[2]), ledger.Unauthorized)
	b.log("approval under the new rules", approvedBy(key, old[1], old[2], old[3]), ledger.Posted)
	if b.Genesis.Operators[0].Key != old[0].Public() {
		t.Error("genesis changed")
	}
}

// flood is one way to fill bundles. Its entries are given the index of each in the flood.
type flood struct {
	name   string
	length int // of a bundle, at most
	entry  func(i int) ledger.Entry
}

func floods(n *testnet.Network) []flood {
	const full = ledger.MaxEntries
	random, accounts := rand.New(rand.NewPCG(1, 1)), n.Genesis.Processors[0].Accounts
	transfer := func(int) ledger.Entry {
		from, to := ledger.Account{Index: random.Uint32N(accounts)}, ledger.Account{Processor: 1, Index: random.Uint32N(accounts)}
		return ledger.Entry{From: from, To: to, Amount: 1}
	}
	with := func(edit func(*ledger.Entry, int)) func(int) ledger.Entry {
		return func(i int) ledger.Entry {
			e := transfer(i)
			edit(&e, i)
			return e
		}
	}
	stranger := keys.FromSeed([32]byte{})
	rotation := testnet.Rotation(n.Roster.Network, 0, ledger.Key{}, stranger, stranger)
	return []flood{
		{"transfers", full, transfer},
		{"bundles-of-one", 1, transfer},
		{"references", full, with(func(e *ledger.Entry, _ int) { e.Deadline, e.Reference = math.MaxInt64, strings.Repeat("é", 32) })},
		{"chains-that-fail", full, with(func(e *ledger.Entry, i int) { e.Linked, e.Amount = i%64 != 63, int64(63-i%64) })},
		{"holds-that-lapse", full, with(func(e *ledger.Entry, i int) { e.HoldUntil = int64(i/full + 2) })},
		{"holds-accepted", full, with(func(e *ledger.Entry, i int) {
			e.To.Processor, e.HoldUntil = 0, math.MaxInt64
			if i/full%32 >= 16 { // position 1 is the generation's
				*e = ledger.Entry{Kind: ledger.Accept, Resolves: uint64(2 + i/(32*full)*32*full + i*7919%(16*full))}
			}
		})},
		{"freezes", full, func(i int) ledger.Entry {
			return ledger.Entry{Kind: ledger.Freeze + ledger.Kind(i/4096%2), From: ledger.Account{Index: uint32(i * 7919 % 4096)}}
		}},
		{"attestations", full, func(i int) ledger.Entry { return ledger.Entry{Kind: ledger.Attest, From: transfer(i).From} }},
		{"new-accounts", full, func(int) ledger.Entry { return ledger.Entry{Kind: ledger.Open, Body: []byte{1}} }},
		{"false-rotations", full, func(int) ledger.Entry { return rotation }},
	}
}

// bundle signs the flood's next entries, from the one with index first.
func (f *flood) bundle(w *testnet.Writer, first int) *ledger.Bundle {
	var entries []ledger.Entry
	for size := 0; len(entries) < f.length; {
		e := f.entry(first + len(entries))
		size += len(e.Append(nil))
		if size > ledger.MaxPayload {
			break
		}
		entries = append(entries, e)
	}
	return w.Bundle(entries...)
}

func TestAnyBundleFitsInABatch(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	w := n.Writer(0, 1)
	all := append(floods(n), flood{"short and long", ledger.MaxEntries, func(i int) ledger.Entry {
		if i == 0 {
			return ledger.Entry{Kind: ledger.Amend, Body: bytes.Repeat([]byte{1}, 60_000)}
		}
		return ledger.Entry{Kind: ledger.Open}
	}})
	for _, f := range all {
		signed, decoded := f.bundle(w, 0), new(ledger.Bundle)
		if err := canon.Decode(canon.Encode(signed), decoded); err != nil {
			t.Fatal(err)
		}
		made, work := ledger.Bundle{Label: signed.Label, Payload: signed.Payload}, signed.Work()
		if work > ledger.MaxBundleWork || work < signed.Size() || decoded.Work() != work || made.Work() != work {
			t.Errorf("%s: %d bytes are work of %d, %d or %d", f.name, signed.Size(), work, decoded.Work(), made.Work())
		}
	}
}

func TestTheDefaultQuotaAdmits450000TransfersASecond(t *testing.T) {
	const each = 24 << 10 / 29 // as a writer cuts them, between accounts with long indexes
	transfer := testnet.Transfer(1, "0:60000000", "59:60000000", 1<<20)
	bundle := testnet.New(testnet.Shape{}).Writer(0, 1).Bundle(slices.Repeat([]ledger.Entry{transfer}, each)...)
	for _, committees := range []int{1, 2, 4, 32} {
		for _, round := range []time.Duration{20 * time.Millisecond, ledger.DefaultRound, 200 * time.Millisecond} {
			params := ledger.DefaultParams(committees, 4, round, time.Minute)
			quota := ledger.DefaultQuota(params)
			rate := int(quota.BatchWork) / bundle.Work() * each * int(params.Wave) * int(time.Second/round)
			if rate < 450_000 || quota.Check() != nil {
				t.Errorf("with %d committees and rounds of %v, it admits %d: %v", committees, round, rate, quota.Check())
			}
		}
	}
}

// In the benchmarks' load the busiest processor pays 42% of all payments, and is paid a tenth. A burst has 364,000 a second.
func TestTheDefaultQuotaAdmits200000AcceptedHoldsASecond(t *testing.T) {
	const paid, accepted, secondsOpen = 153_000, 36_400, 1
	n, until := testnet.New(testnet.Shape{}), testnet.Start.UnixNano()
	payment := hold("0:2000000", "59:2000000", 100, until)
	payment.Deadline, payment.Reference = until, strings.Repeat("x", 32)
	const inABundle = 200
	entries := slices.Concat(slices.Repeat([]ledger.Entry{payment}, paid/inABundle), slices.Repeat([]ledger.Entry{accept(1 << 40)}, accepted/inABundle))
	work := inABundle * n.Writer(0, 1).Bundle(entries...).Work()

	params := ledger.DefaultParams(32, 30, ledger.DefaultRound, time.Minute)
	quota := ledger.DefaultQuota(params)
	if allowed := int(quota.BatchWork) * int(params.Wave) * int(time.Second/params.Round); work > allowed {
		t.Errorf("a second is work of %d, and the quota allows %d", work, allowed)
	}
	if open := paid * secondsOpen; open+open/10 > int(quota.OpenHolds) {
		t.Errorf("%d holds are open, a tenth of them to one payee, and the quota is %d", open, quota.OpenHolds)
	}
}

// BenchmarkWork gives the time to decode, check and execute one unit of Bundle.Work, for each way to flood. The
// weights are right if none is much above that of plain transfers.
func BenchmarkWork(b *testing.B) {
	n := testnet.New(testnet.Shape{Accounts: 20_000_000, OpeningBalance: 1 << 30})
	for _, f := range floods(n) {
		b.Run(f.name, func(b *testing.B) {
			s, w := ledger.NewState(n.Roster, n.Scheme), n.Writer(0, 1)
			execute(b, s, false, w.Swap)
			s.Commit()
			work, entries := 0, 0
			for now := int64(1); b.Loop(); now++ {
				b.StopTimer()
				sent := f.bundle(w, entries)
				data := canon.Encode(sent)
				b.StartTimer()
				var bundle ledger.Bundle
				if err := canon.Decode(data, &bundle); err != nil {
					b.Fatal(err)
				}
				executeAt(b, s, now, false, &bundle)
				s.Commit()
				work, entries = work+bundle.Work(), entries+int(bundle.Count)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(work), "ns/work")
			b.ReportMetric(float64(b.Elapsed())/float64(entries), "ns/entry")
		})
	}
}

// Each processor in turn is given the largest quota, uses it up, and loses it again, which thaws nothing.
func TestLoweredQuotasDoNotLetMoreBeFrozenThanAManifestLists(t *testing.T) {
	const processors, most = 17, 1 << 22
	b := bankOf(t, testnet.Shape{Processors: processors, Accounts: ledger.MaxFrozenAccounts})
	largest, none := b.Sealed.Quota(0), b.Sealed.Quota(0)
	largest.FrozenAccounts, none.FrozenAccounts = ledger.MaxFrozenAccounts, 0
	frozen := 0
	for p := range ledger.ProcessorID(processors) {
		amendment, w := &ledger.Amendment{}, b.w
		if p > 0 {
			amendment.Quotas, w = []ledger.QuotaChange{{Processor: p - 1, Quota: none}}, b.other
		}
		amendment.Quotas = append(amendment.Quotas, ledger.QuotaChange{Processor: p, Quota: largest})
		b.log("the amendment", b.Approve(b.Sealed.Roster, ledger.KeyOf(uint64(p)), amendment), ledger.Posted)
		b.endEpoch()
		if b.endEpoch(); p > 1 {
			w = b.Writer(p, 1)
			b.expect("the swap", w.Swap, ledger.NotSkipped)
		}
		for next := uint32(0); next < ledger.MaxFrozenAccounts; {
			entries := make([]ledger.Entry, 512)
			for i := range entries {
				entries[i] = ledger.Entry{Kind: ledger.Freeze, From: ledger.Account{Processor: p, Index: next}}
				next++
			}
			b.expect("a bundle of freezes", w.Bundle(entries...), ledger.NotSkipped)
		}
		frozen += len(b.Sealed.Of(p).Frozen)
	}
	if frozen != most {
		t.Errorf("%d accounts are frozen, and not %d", frozen, most)
	}
}

// The benchmarks' load doubles for a tenth of the time. Its busiest processor pays 42% of all payments, and is paid a tenth.
func TestTheDefaultsAdmitTheTargetRatesInABurst(t *testing.T) {
	const burst, busiest, paid, each, secondsOpen = 2 / 1.1, 0.42, 0.1, 300, 2
	w, until := testnet.New(testnet.Shape{}).Writer(0, 1), testnet.Start.UnixNano()
	perEntry := func(e ledger.Entry, inABundle int) (work, size float64) {
		bundle := w.Bundle(slices.Repeat([]ledger.Entry{e}, inABundle)...)
		return float64(bundle.Work()) / float64(inABundle), float64(bundle.Size()) / float64(inABundle)
	}
	withTerms := hold("0:2400000", "59:2400000", 100, until)
	withTerms.Deadline, withTerms.Reference = until, strings.Repeat("x", 32)
	transferWork, transferSize := perEntry(testnet.Transfer(1, "0:2400000", "59:2400000", 100), 3*each)
	holdWork, holdSize := perEntry(withTerms, each)
	acceptWork, acceptSize := perEntry(accept(1<<40), each)

	params := ledger.DefaultParams(32, 30, ledger.DefaultRound, time.Minute)
	quota, batches := ledger.DefaultQuota(params), float64(params.Wave)/params.Round.Seconds()
	for name, load := range map[string]struct{ needed, allowed float64 }{
		"the busiest's work for transfers": {600_000 * busiest * transferWork, batches * float64(quota.BatchWork)},
		"the busiest's work for holds":     {120_000 * (busiest*holdWork + paid*acceptWork), batches * float64(quota.BatchWork)},
		"the bytes of transfers":           {600_000 * transferSize, batches * float64(params.BatchBytes)},
		"the bytes of holds":               {120_000 * (holdSize + acceptSize), batches * float64(params.BatchBytes)},
		"the busiest's open holds":         {120_000 * busiest * (1 + paid) * secondsOpen, float64(quota.OpenHolds)},
		"all open holds":                   {120_000 * secondsOpen, ledger.MaxHoldsInAll / 2},
	} {
		if t.Logf("%s: %.0f%%", name, 100*burst*load.needed/load.allowed); burst*load.needed > load.allowed {
			t.Errorf("%s come to %.0f in a burst, and the defaults allow %.0f", name, burst*load.needed, load.allowed)
		}
	}
}

// returnsAdmitted is the most returns that the usual quota may admit in a second.
const returnsAdmitted = 26_000

func TestAQuotaCountsReturnsHoweverTheyAreBundled(t *testing.T) {
	n, random := testnet.New(testnet.Shape{}), rand.New(rand.NewPCG(883, 0))
	w, all := n.Writer(0, 1), floods(n)
	params := ledger.DefaultParams(32, 30, ledger.DefaultRound, time.Minute)
	perSecond := int(ledger.DefaultQuota(params).BatchWork) * int(params.Wave) * int(time.Second/params.Round)
	for range 300 {
		other, returns := all[random.IntN(len(all))], random.IntN(1<<random.IntN(11))
		mixed := flood{length: 1 + returns + random.IntN(other.length/2+1), entry: func(i int) ledger.Entry {
			if i >= returns {
				return other.entry(i)
			}
			return ledger.Entry{To: ledger.Account{Processor: 1}, Amount: 1, Returns: 1 + random.Uint64N(1<<40), Linked: random.IntN(2) == 0}
		}}
		signed, b := mixed.bundle(w, 0), new(ledger.Bundle)
		if err := canon.Decode(canon.Encode(signed), b); err != nil {
			t.Fatal(err)
		}
		work := b.WorkUnder(ledger.Protocol7)
		switch {
		case b.WorkUnder(ledger.Protocol6) != b.Work():
			t.Errorf("%d returns among %s have changed their meaning under protocol 6", returns, other.name)
		case returns <= ledger.MaxChain && work > ledger.MaxBundleWork:
			t.Errorf("%d returns among %s do not fit in every quota", returns, other.name)
		case returns*perSecond/work > returnsAdmitted || work < b.Work() || work != signed.WorkUnder(ledger.Protocol7):
			t.Errorf("%d returns among %s are work of only %d", returns, other.name, work)
		case returns*32 <= int(b.Count) && work != b.Work():
			t.Errorf("%d returns among %d entries are charged for", returns, b.Count)
		}
	}
}
