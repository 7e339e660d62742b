package proof_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// amended returns a log whose last block is busy, and is sealed under an amended roster.
func amended(shape testnet.Shape) (*testnet.Sealer, *proof.Block) {
	s := testnet.New(shape).Sealer()
	n, traffic := s.Network, s.Traffic(1)
	joiner, _, _ := n.Validator(len(n.Voters))
	party, _ := n.Party("joiner")
	s.Seal(traffic.Writer(0).Bundle(n.Approve(n.Roster, traffic.Key(), &ledger.Amendment{
		Validators: []ledger.Change{{ID: ledger.ValidatorID(len(n.Voters)), Validator: joiner}}, Processors: []ledger.Party{party},
	})))
	for s.State.Roster() == n.Roster {
		s.EndEpoch()
	}
	s.Seal(traffic.Payments(12, 40)...) // has holds for the last block to end
	return s, s.Commit(testnet.Content{Bundles: traffic.Payments(12, 40), Nonces: []ledger.Nonce{{1}}, Rounds: 2}).Block
}

func receiptAt(t testing.TB, s *testnet.Sealer, b *proof.Block, position uint64) (*proof.Receipt, []byte) {
	t.Helper()
	r, err := proof.NewProver(b).Receipt(position, s.State.Books().Pending.Amendments)
	if err != nil {
		t.Fatal(err)
	}
	text, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	return r, text
}

func verifyJSON(n *testnet.Network, text []byte) error {
	var r proof.Receipt
	if err := json.Unmarshal(text, &r); err != nil {
		return err
	}
	return n.Verify(&r)
}

func TestEveryPositionHasAReceipt(t *testing.T) {
	testnet.UnderEachProtocol(t, everyPositionHasAReceipt)
}

func everyPositionHasAReceipt(t *testing.T, protocol ledger.Protocol) {
	s, last := amended(testnet.Shape{Protocol: protocol})
	for _, b := range s.Blocks {
		b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			r, text := receiptAt(t, s, b, l.Position)
			var decoded proof.Receipt
			err := errors.Join(verifyJSON(s.Network, text), canon.Decode(canon.Encode(r), &decoded))
			if err != nil || !decoded.Entry.Equal(&l.Entry) || decoded.Outcome != l.Outcome || decoded.Time != b.Header.Time ||
				decoded.Balance != l.Balance || l.EndsHold() && decoded.Hold != l.Hold || decoded.Processor() != l.Processor {
				t.Fatalf("position %d: %+v, %v", l.Position, decoded.Entry, err)
			}
		})
	}
	if _, err := proof.NewProver(last).Receipt(last.Header.Position+1, nil); err == nil {
		t.Error("there is a receipt for the future")
	}
	if _, text := receiptAt(t, s, s.Blocks[1], 1); verifyJSON(testnet.New(testnet.Shape{Accounts: 1}), text) == nil {
		t.Error("a receipt holds on another network with the same keys")
	}
}

// variants yields every way to change one part of a JSON value: each leaf altered, and each field or
// element removed or added.
func variants(path string, value any, yield func(path string, changed any)) {
	switch v := value.(type) {
	case map[string]any:
		with := func(edit func(map[string]any)) any { c := maps.Clone(v); edit(c); return c }
		yield(path+" with a new field", with(func(c map[string]any) { c["note"] = "paid" }))
		for name := range v {
			yield(path+" without "+name, with(func(c map[string]any) { delete(c, name) }))
			yield(path+" with upper-case "+name, with(func(c map[string]any) { delete(c, name); c[strings.ToUpper(name)] = v[name] }))
			variants(path+"."+name, v[name], func(path string, changed any) { yield(path, with(func(c map[string]any) { c[name] = changed })) })
		}
	case []any:
		for i := range v {
			yield(path+" shorter", slices.Delete(slices.Clone(v), i, i+1))
			yield(path+" longer", slices.Insert(slices.Clone(v), i, v[i]))
			variants(fmt.Sprint(path, ".", i), v[i], func(path string, changed any) { yield(path, slices.Replace(slices.Clone(v), i, i+1, changed)) })
		}
	case bool:
		yield(path, !v)
	case json.Number:
		n, _ := v.Int64()
		for _, changed := range []any{n + 1, n - 1, n + 1<<16, n + 1<<32, v + ".0", v.String()} {
			yield(path, changed)
		}
	case string:
		for _, at := range []int{0, len(v) / 2, len(v) - 1} {
			yield(path, v[:at]+map[bool]string{true: "2", false: "1"}[v[at] == '1']+v[at+1:])
		}
		for _, changed := range []string{"", "0" + v, v + "00", "posted", "insufficient_funds", "transfer", "issue"} {
			if changed != v {
				yield(path, changed)
			}
		}
	}
	if value != nil {
		yield(path+" null", nil)
	} else {
		yield(path+" empty", []any{})
	}
}

// paymentReceipts seals a transfer with every optional field, an acceptance, an attestation and a lapse.
func paymentReceipts(t *testing.T, s *testnet.Sealer) map[string][]byte {
	w, now := s.Writer(0), s.State.Time()
	kept := testnet.Transfer(1, "0:100", "0:1", 1)
	for kept.From.Index--; s.State.AllBalances()[1][kept.From.Index] < 9 || s.State.Books().Of(0).IsFrozen(kept.From.Index); {
		kept.From.Index--
	}
	kept.Linked, kept.Deadline, kept.HoldUntil, kept.Returns, kept.Reference = true, now+1e10, now+2e10, 3, "rent"
	brief := ledger.Entry{From: kept.From, To: kept.To, Amount: 2, HoldUntil: now + int64(s.State.Params().Round) + 1}
	first, samples := s.State.Books().Position+1, map[string][]byte{}
	_, samples["a hold"] = receiptAt(t, s, s.Seal(w.Bundle(kept, brief)), first)
	b := s.Seal(w.Bundle(ledger.Entry{Kind: ledger.Attest, From: kept.From}, ledger.Entry{Kind: ledger.Accept, Resolves: first}))
	b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		if l.Outcome.Succeeded() {
			_, samples[l.Kind.String()] = receiptAt(t, s, b, l.Position)
		}
	})
	if len(samples) != 4 {
		t.Fatalf("the samples are %v", slices.Collect(maps.Keys(samples)))
	}
	return samples
}

func TestAReceiptWithAnyFieldChangedIsRefused(t *testing.T) {
	testnet.UnderEachProtocol(t, aReceiptWithAnyFieldChangedIsRefused)
}

func aReceiptWithAnyFieldChangedIsRefused(t *testing.T, protocol ledger.Protocol) {
	s, last := amended(testnet.Shape{Protocol: protocol, BLS: true})
	samples := map[string][]byte{}
	_, samples["a swap in a bare block"] = receiptAt(t, s, s.Blocks[1], 1)
	last.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		if l.Kind == ledger.Open || l.Kind == ledger.Transfer && l.Outcome == ledger.InsufficientFunds {
			_, samples[l.Kind.String()] = receiptAt(t, s, last, l.Position)
		}
	})
	maps.Copy(samples, paymentReceipts(t, s))
	for name, text := range samples {
		var value any
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		if err := decoder.Decode(&value); err != nil {
			t.Fatal(err)
		}
		if rearranged, _ := json.MarshalIndent(value, "", "\t"); verifyJSON(s.Network, rearranged) != nil {
			t.Fatalf("%s: refused for its layout alone", name)
		}
		tried := 0
		variants("receipt", value, func(path string, changed any) {
			text, _ := json.Marshal(changed)
			if tried++; verifyJSON(s.Network, text) == nil {
				t.Errorf("%s: accepted a change to %s", name, path)
			}
		})
		if twice := bytes.Replace(text, []byte(`"outcome":`), []byte(`"outcome":"overflow","outcome":`), 1); verifyJSON(s.Network, twice) == nil {
			t.Errorf("%s: accepted a repeated field", name)
		}
		if len(samples) != 7 || tried < 500 {
			t.Errorf("tried only %d changes to each of %d receipts", tried, len(samples))
		}
	}
}

func TestNineteenOfThirtyAreNoQuorum(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 1, Size: 30, BLS: true}).Sealer()
	n := s.Network
	b := s.Seal(n.Writer(0, 1).Swap)
	committee, fleet := proof.Group{Roster: n.Roster, Members: b.Slots[0].Members}, proof.FleetOf(n.Roster)
	for _, c := range []struct {
		endorsement, seal int
		valid             bool
	}{{20, 20, true}, {19, 30, false}, {30, 19, false}} {
		b.Endorsement = n.Certify(fleet, b.Endorsement.Statement, c.endorsement)
		b.Seal = *n.Certify(fleet, b.Header.Statement(proof.Commit, 0), c.seal)
		_, text := receiptAt(t, s, b, 1)
		receipt, update := verifyJSON(n, text), proof.NewProver(b).Update(0, true).Verify(n.Scheme, n.Roster)
		if (receipt == nil) != c.valid || (update == nil) != c.valid {
			t.Errorf("%+v: the receipt gives %v, and the update %v", c, receipt, update)
		}
	}
	for name, pad := range map[string]func(*proof.Certificate){
		"a member who did not vote": func(c *proof.Certificate) { c.Signers.Add(19) },
		"a seat that is not there":  func(c *proof.Certificate) { c.Signers.Add(30) },
		"another byte of seats":     func(c *proof.Certificate) { c.Signers = append(c.Signers, 1) },
	} {
		c := n.Certify(committee, proof.Statement{}, 19)
		if pad(c); !errors.Is(committee.Verify(n.Scheme, c, committee.Quorum()), proof.ErrInvalid) {
			t.Errorf("19 votes pass with %s", name)
		}
	}
}

func TestOnlyTheFleetsCommitVotesSeal(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 1}).Sealer()
	n, sealed := s.Network, s.Seal().Sealed
	for name, edit := range map[string]func(*proof.Statement){
		"prepare votes":       func(s *proof.Statement) { s.Phase = proof.Prepare },
		"a committee's votes": func(s *proof.Statement) { s.Committee = 0 },
		"another term":        func(s *proof.Statement) { s.Term++ },
		"another sequence":    func(s *proof.Statement) { s.Sequence++ },
		"nil":                 func(s *proof.Statement) { s.Digest = canon.Hash{} },
	} {
		statement := sealed.Header.Statement(proof.Commit, 0)
		edit(&statement)
		if sealed.Seal = *n.Certify(proof.FleetOf(n.Roster), statement, 4); sealed.Verify(n.Scheme, n.Roster) == nil {
			t.Errorf("sealed by %s", name)
		}
	}
}

func FuzzReceipt(f *testing.F) {
	s, last := amended(testnet.Shape{})
	truth := map[uint64]*proof.Receipt{}
	for _, b := range s.Blocks {
		b.Each(func(_ *ledger.Bundle, l *ledger.Logged) { truth[l.Position], _ = receiptAt(f, s, b, l.Position) })
	}
	r, text := receiptAt(f, s, last, last.Header.Position)
	f.Add(text)
	f.Add(canon.Encode(r))
	f.Fuzz(func(t *testing.T, data []byte) {
		var binary, text proof.Receipt
		for r, read := range map[*proof.Receipt]bool{&binary: testnet.CheckDecoding(t, data, &binary), &text: json.Unmarshal(data, &text) == nil} {
			if !read || s.Network.Verify(r) != nil {
				continue
			}
			if want := truth[r.Position]; want == nil || !want.Entry.Equal(&r.Entry) || want.Outcome != r.Outcome {
				t.Fatalf("proved %+v at position %d", r.Entry, r.Position)
			}
		}
	})
}
