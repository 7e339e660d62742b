package ledger_test

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestKeys(t *testing.T) {
	for text, want := range map[string]string{
		"0": "0", "18446744073709551615": "18446744073709551615", "00000000-0000-0000-0000-00000000000A": "10",
		"18446744073709551616":                    "00000000-0000-0001-0000-000000000000",
		"340282366920938463463374607431768211455": "ffffffff-ffff-ffff-ffff-ffffffffffff",
		"340282366920938463463374607431768211456": "", "": "", "-1": "", "+1": "", "1e3": "", "0x1": "", " 1": "",
		"{00000000-0000-0000-0000-00000000000a}": "", "0000000000000000000000000000000a": "",
	} {
		if key, err := ledger.ParseKey(text); (err != nil) != (want == "") || err == nil && key.String() != want {
			t.Errorf("%q gives %s and %v", text, key, err)
		}
	}
}

func TestBadAccounts(t *testing.T) {
	for _, text := range []string{"", "1", "1:", ":1", "1:2:3", "-1:0", "65536:0", "0:4294967296", "0: 1"} {
		if account, err := ledger.ParseAccount(text); err == nil {
			t.Errorf("%q gives %s", text, account)
		}
	}
}

func TestMalformedEntries(t *testing.T) {
	entry := func(kind ledger.Kind, rest ...byte) []byte {
		return slices.Concat([]byte{byte(kind)}, make([]byte, 16), rest)
	}
	for name, data := range map[string][]byte{
		"a padded number":              entry(ledger.Transfer, 0x81, 0, 1, 1, 1),
		"an amount of 2^63":            entry(ledger.Transfer, 1, 1, 1, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 1),
		"an index of 2^32":             entry(ledger.Transfer, 0x80, 0x80, 0x80, 0x80, 0x10, 1, 1, 1),
		"a processor of 2^16":          entry(ledger.Transfer, 1, 0x80, 0x80, 4, 1, 1),
		"no amount":                    entry(ledger.Transfer, 1, 1, 1),
		"an unknown kind":              entry(ledger.Reopen+1, 0),
		"no options":                   entry(0x80, 1, 1, 1, 1),
		"an empty set of options":      entry(0x80, 1, 1, 1, 1, 0),
		"an unknown option":            entry(0x80, 1, 1, 1, 1, 64, 1),
		"an empty memo":                entry(0x80, 1, 1, 1, 1, 32, 0),
		"a short memo":                 entry(0x80, 1, 1, 1, 1, 32, 2, 'a'),
		"a long memo":                  entry(0x80, append([]byte{1, 1, 1, 1, 32, 0x81, 0x10}, make([]byte, 2049)...)...),
		"a claim with a body":          entry(ledger.Claim, 1, 0),
		"a claim with a deadline":      entry(0x80|ledger.Claim, 0, 2, 1),
		"a deadline of zero":           entry(0x80, 1, 1, 1, 1, 2, 0),
		"an empty reference":           entry(0x80, 1, 1, 1, 1, 16, 0),
		"a short reference":            entry(0x80, 1, 1, 1, 1, 16, 2, 'a'),
		"a long reference":             entry(0x80, append([]byte{1, 1, 1, 1, 16, 65}, make([]byte, 65)...)...),
		"a reference that is no text":  entry(0x80, 1, 1, 1, 1, 16, 1, 0xff),
		"a linked issue":               entry(0x80|ledger.Issue, 1, 1, 1, 1, 1),
		"a generation with a deadline": entry(0x80|ledger.Generation, 0, 2, 1),
		"a freeze of index 2^32":       entry(ledger.Freeze, 0x80, 0x80, 0x80, 0x80, 0x10),
		"a short body":                 entry(ledger.Open, 2, 0),
		"a long profile":               entry(ledger.Open, append([]byte{0x81, 2}, make([]byte, 257)...)...),
	} {
		if n := new(ledger.Entry).Read(0, data); n != 0 {
			t.Errorf("read %s", name)
		}
	}
}

func TestWhatAPenWillNotSign(t *testing.T) {
	signer, one := testnet.New(testnet.Shape{}).Writer(0, 1).Signer, payment.Append(nil)
	for name, payload := range map[string][]byte{
		"nothing": nil, "half an entry": one[:20], "a swap": (&ledger.Entry{Kind: ledger.Generation}).Append(nil),
		"a lapse":          (&ledger.Entry{Kind: ledger.Lapse, Resolves: 1}).Append(nil),
		"too many entries": bytes.Repeat(one, ledger.MaxEntries+1),
		"too many bytes":   bytes.Repeat((&ledger.Entry{Kind: ledger.Amend, Body: make([]byte, 50_000)}).Append(nil), 2),
	} {
		if _, err := signer.Sign(1, payload); err == nil {
			t.Errorf("signed %s", name)
		}
	}
	if _, err := signer.Sign(0, one); err == nil {
		t.Error("signed a transfer as bundle 0")
	}
}

func TestEveryByteOfABundleIsSigned(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	bundle := n.Writer(0, 1).Bundle(slices.Repeat([]ledger.Entry{payment}, ledger.RunLength+1)...)
	data := canon.Encode(bundle)
	if len(data) != bundle.Size() {
		t.Errorf("Size is %d, but the encoding has %d bytes", bundle.Size(), len(data))
	}
	for at := range data {
		var b ledger.Bundle
		damaged := slices.Clone(data)
		if damaged[at] ^= 1; canon.Decode(damaged, &b) == nil && b.Authentic(n.Roster.Network) {
			t.Errorf("byte %d can be changed", at)
		}
	}
}

func TestBadGenesis(t *testing.T) {
	for name, spoil := range map[string]func(*ledger.Genesis){
		"a minority threshold": func(g *ledger.Genesis) { g.Threshold = 2 },
		"no operators":         func(g *ledger.Genesis) { g.Operators, g.Threshold = nil, 0 },
		"an empty seat":        func(g *ledger.Genesis) { g.Validators[0].Removed = true },
		"a shared key":         func(g *ledger.Genesis) { g.Authority.Key = g.Processors[1].Key },
		"a negative balance":   func(g *ledger.Genesis) { g.Processors[0].OpeningBalance = -1 },
		"too many accounts":    func(g *ledger.Genesis) { g.Processors[0].Accounts = math.MaxUint32 },
		"a long name":          func(g *ledger.Genesis) { g.Name = strings.Repeat("x", 256) },
		"no quota":             func(g *ledger.Genesis) { g.Quota = ledger.Quota{} },
		"a committee of three": func(g *ledger.Genesis) { g.Params.CommitteeSize = 3 },
	} {
		g := testnet.New(testnet.Shape{}).Genesis
		if spoil(g); g.Check() == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func FuzzEntry(f *testing.F) {
	f.Add(payment.Append(nil))
	f.Add((&ledger.Entry{Amount: math.MaxInt64, To: ledger.Account{Processor: ledger.Authority, Index: math.MaxUint32}}).Append(nil))
	f.Add((&ledger.Entry{Kind: ledger.Open, Body: []byte("profile")}).Append(nil))
	f.Add((&ledger.Entry{Linked: true, Deadline: 1, HoldUntil: 2, Returns: 3, Reference: "é", Memo: "\xff"}).Append(nil))
	f.Add((&ledger.Entry{Kind: ledger.Accept, Resolves: 5, Deadline: 1}).Append(nil))
	f.Add((&ledger.Entry{Kind: ledger.Freeze, Reference: "court order"}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		e := payment // whatever it held must not show through
		new(ledger.Logged).ReadCredit(data)
		if n := e.Read(7, data); n > 0 && (e.Check(7) != nil && e.Kind != ledger.Lapse || !bytes.Equal(e.Append(nil), data[:n])) {
			t.Fatalf("%x reads as %+v", data[:n], e)
		}
	})
}

// FuzzExecution has a processor sign any payload at all.
func FuzzExecution(f *testing.F) {
	n := testnet.New(testnet.Shape{Accounts: 3})
	joiner, _, _ := n.Validator(8)
	amendment := n.Approve(n.Roster, ledger.Key{}, &ledger.Amendment{Validators: []ledger.Change{{ID: 8, Validator: joiner}}})
	rotation := testnet.Rotation(n.Roster.Network, 0, ledger.Key{}, n.Processors[0], keys.FromSeed([32]byte{}))
	f.Add(amendment.Append(payment.Append(nil)))
	f.Add(rotation.Append((&ledger.Entry{Kind: ledger.Open}).Append(nil)))
	hold := ledger.Entry{To: ledger.Account{Index: 1}, Amount: 5, HoldUntil: 9, Linked: true}
	f.Add((&ledger.Entry{Kind: ledger.Accept, Resolves: 2}).Append(payment.Append(hold.Append(nil))))
	w := n.Writer(0, 1)
	f.Fuzz(func(t *testing.T, payload []byte) {
		bundle, err := w.Signer.Sign(1, payload)
		if err != nil {
			return
		}
		s, sum := ledger.NewState(n.Roster, n.Scheme), int64(0)
		execute(t, s, true, w.Swap, bundle)
		all := slices.Concat(s.Balances...)
		for _, balance := range all {
			sum += balance
		}
		for _, hold := range s.Holds() {
			sum += hold.Amount
		}
		if s.Undo(); sum != 6000 || len(s.Holds()) > 0 || slices.Min(all) < 0 || !slices.EqualFunc(s.Balances, ledger.NewState(n.Roster, n.Scheme).Balances, slices.Equal) {
			t.Fatalf("the balances were %v, and after undoing are %v", all, s.Balances)
		}
	})
}

func FuzzDecoders(f *testing.F) {
	n := testnet.New(testnet.Shape{})
	w := n.Writer(0, 1)
	f.Add(canon.Encode(&ledger.Batch{Nonces: []ledger.Nonce{{1}}, Bundles: []*ledger.Bundle{w.Swap, w.Bundle(payment, payment)}}))
	f.Add([]byte(n.Approve(n.Roster, ledger.Key{}, &ledger.Amendment{Validators: []ledger.Change{{}}, Auditors: n.Genesis.Auditors}).Body))
	f.Add(canon.Encode(n.Genesis))
	f.Add(canon.Encode(&ledger.Book{Profiles: make([]canon.Hash, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []canon.Value{new(ledger.Batch), new(ledger.Amendment), new(ledger.Genesis), new(ledger.Book)} {
			testnet.CheckDecoding(t, data, v)
		}
	})
}

func FuzzText(f *testing.F) {
	genesis, _ := json.Marshal(testnet.New(testnet.Shape{Committees: 1}).Genesis)
	for _, seed := range []string{string(genesis), "18446744073709551616", "00000000-0000-0001-0000-000000000000", "3:17"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ledger.ParseKey(text); err == nil {
			if again, _ := ledger.ParseKey(key.String()); again != key {
				t.Fatalf("key %q prints as %s", text, key)
			}
		}
		if account, err := ledger.ParseAccount(text); err == nil && testnet.Account(account.String()) != account {
			t.Fatalf("account %q prints as %s", text, account)
		}
		if g, err := ledger.ParseGenesis([]byte(text)); err == nil {
			printed, _ := json.Marshal(g)
			if again, err := ledger.ParseGenesis(printed); err != nil || again.Hash() != g.Hash() {
				t.Fatalf("genesis changes when it is written out: %v", err)
			}
		}
	})
}

func TestARoundMustFitInABlock(t *testing.T) {
	for committees := 1; committees <= ledger.MaxCommittees; committees++ {
		p := ledger.DefaultParams(committees, 4, time.Second, time.Minute)
		if err := p.Check(); err != nil {
			t.Errorf("the defaults for %d committees: %v", committees, err)
		}
		if p.Wave, p.BatchBytes = p.Committees, ledger.MaxBatchBytes; (p.Check() == nil) != (committees <= 4) {
			t.Errorf("the largest batches in a wave of %d: %v", committees, p.Check())
		}
	}
}

func TestJSONShowsTheFirstAccount(t *testing.T) {
	text, err := json.Marshal(testnet.Transfer(1, "0:0", "0:0", 5))
	if want := `{"kind":"transfer","key":"1","from":"0:0","to":"0:0","amount":"5"}`; err != nil || string(text) != want {
		t.Errorf("got %s, %v", text, err)
	}
}
