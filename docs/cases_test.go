package docs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// receiptCase is a line of cases.jsonl. A forgery has exactly one flaw, and real signatures wherever it can, so
// that only the check that it names can refuse it.
type receiptCase struct {
	Name    string          `json:"name"`
	Fails   string          `json:"fails,omitempty"`
	Receipt json.RawMessage `json:"receipt"`
}

// forger holds every key of the story's network.
type forger struct {
	*testnet.Network
	transfer *proof.Receipt // sealed by the founding fleet of 8
	cases    []receiptCase
}

// cases returns cases.jsonl. It continues the story, so it must run after all else that reads it.
func cases(s *testnet.Sealer, transfer, lapse *proof.Receipt) []byte {
	f := &forger{Network: s.Network, transfer: transfer}
	f.forgeClaims(lapse)
	f.forgeVotes(lapse)
	f.forgeSlots()
	f.forgeAmendments()
	f.addRareEntries(s)
	var lines bytes.Buffer
	for _, c := range f.cases {
		lines.Write(append(must(json.Marshal(c)), '\n'))
	}
	return lines.Bytes()
}

// retired returns two forgeries by the founders' keys that are valid from genesis. The first is sealed by the founding fleet at a
// height where it was no longer in force. The second has an amendment that was never logged.
func retired(s *testnet.Sealer, transfer *proof.Receipt) (byValidators, byOperators json.RawMessage) {
	f := &forger{Network: s.Network}
	f.add("", "", transfer, func(e *proof.Evidence) {
		e.Header.Height = s.State.Height() + 1
		f.reseal(f.Roster, e)
	})
	f.add("", "", transfer, func(e *proof.Evidence) {
		a := &ledger.Amendment{}
		for id := range f.Roster.Fleet {
			v, _, _ := f.Validator(100 + id)
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: v})
		}
		f.Approve(f.Roster, ledger.Key{}, a)
		roster := must(f.Roster.Amend(keys.BLS, a))
		e.Amendments, e.Header.Roster, e.Header.NextRoster = roster.Amendments, roster.Hash, roster.Hash
		f.reseal(roster, e)
	})
	return f.cases[0].Receipt, f.cases[1].Receipt
}

// add records a copy of a receipt, with edited evidence.
func (f *forger) add(name, fails string, original *proof.Receipt, edit func(*proof.Evidence)) {
	f.restate(name, fails, original, func(r *proof.Receipt) { edit(&r.Proof) })
}

// restate is add for an edit that also changes what is in plain sight.
func (f *forger) restate(name, fails string, original *proof.Receipt, edit func(*proof.Receipt)) {
	var r proof.Receipt
	must(0, json.Unmarshal(must(json.Marshal(original)), &r))
	edit(&r)
	f.cases = append(f.cases, receiptCase{name, fails, must(json.Marshal(&r))})
}

// sign has the given seats of a roster's fleet sign what a certificate says.
func (f *forger) sign(roster *ledger.Roster, c *proof.Certificate, seats ...int) {
	c.Signers = proof.NewSigners(len(roster.Fleet))
	for _, seat := range seats {
		c.Signers.Add(seat)
	}
	f.Sign(proof.FleetOf(roster), c)
}

// reseal has a roster's whole fleet seal and endorse the header as it now is.
func (f *forger) reseal(roster *ledger.Roster, e *proof.Evidence) {
	fleet := proof.FleetOf(roster)
	e.Seal = *f.Certify(fleet, e.Header.Statement(proof.Commit, 0), len(fleet.Members))
	e.Endorsement = f.Certify(fleet, e.Header.Statement(proof.Prepare, 0), len(fleet.Members))
}

// forgeClaims makes forgeries that need no key: what they state agrees with their evidence.
func (f *forger) forgeClaims(lapse *proof.Receipt) {
	f.restate("a rejected transfer in the place of a posted one", "claims", f.transfer, func(r *proof.Receipt) {
		r.Position, r.Outcome = r.Position-ledger.RunLength, ledger.Posted
	})
	f.restate("a rejected transfer without its rejection", "inclusion", f.transfer, func(r *proof.Receipt) {
		r.Outcome, r.Proof.Result.Rejections = ledger.Posted, nil
	})
	f.restate("another amount, in the run too", "inclusion", f.transfer, func(r *proof.Receipt) {
		r.Entry.Amount++
		r.Proof.Run = r.Entry.Append(nil)
	})
	f.restate("a lapse of another amount", "inclusion", lapse, func(r *proof.Receipt) {
		r.Hold.Amount++
		r.Proof.Lapse.Hold = r.Hold
	})
}

func (f *forger) forgeVotes(lapse *proof.Receipt) {
	add := func(name, fails string, edit func(*proof.Evidence)) { f.add(name, fails, f.transfer, edit) }
	misstate := func(name string, edit func(seal, endorsement *proof.Certificate)) {
		add(name, "votes", func(e *proof.Evidence) {
			edit(&e.Seal, e.Endorsement)
			f.Sign(proof.FleetOf(f.Roster), &e.Seal)
			f.Sign(proof.FleetOf(f.Roster), e.Endorsement)
		})
	}
	var in, out []int // the slot's committee, and the rest of the fleet
	for seat := range f.Roster.Fleet {
		if slices.Contains(f.transfer.Proof.Slot.Members, ledger.ValidatorID(seat)) {
			in = append(in, seat)
		} else {
			out = append(out, seat)
		}
	}
	add("bare quorums of the fleet and the committee, in different views", "", func(e *proof.Evidence) {
		e.Seal.View, e.Endorsement.View = 5, 2
		f.sign(f.Roster, &e.Seal, 2, 3, 4, 5, 6, 7)
		f.sign(f.Roster, e.Endorsement, slices.Concat(in[:3], out[:3])...)
	})
	add("a seal by 2f+1, which is no quorum of 8", "votes", func(e *proof.Evidence) {
		f.sign(f.Roster, &e.Seal, 0, 1, 2, 3, 4)
	})
	add("an endorsement by the whole committee, but no quorum of the fleet", "votes", func(e *proof.Evidence) {
		f.sign(f.Roster, e.Endorsement, slices.Concat(in, out[:1])...)
	})
	add("an endorsement by a quorum of the fleet, but half the committee", "committee", func(e *proof.Evidence) {
		f.sign(f.Roster, e.Endorsement, slices.Concat(in[:2], out)...)
	})
	add("an endorsement that names a member who did not sign", "votes", func(e *proof.Evidence) {
		f.sign(f.Roster, e.Endorsement, slices.Concat(in[:2], out)...)
		e.Endorsement.Signers.Add(in[2])
	})
	add("no endorsement", "votes", func(e *proof.Evidence) { e.Endorsement = nil })
	add("signers with a spare byte", "votes", func(e *proof.Evidence) { e.Seal.Signers = append(e.Seal.Signers, 0) })
	add("a signature at infinity", "votes", func(e *proof.Evidence) { e.Seal.Signature = keys.VoteSignature{0xc0} })
	add("signatures that are swapped, so that their sum is right", "votes", func(e *proof.Evidence) {
		e.Seal.Signature, e.Endorsement.Signature = e.Endorsement.Signature, e.Seal.Signature
	})
	misstate("a seal of prepare votes", func(seal, _ *proof.Certificate) { seal.Phase = proof.Prepare })
	misstate("a seal in a committee's name", func(seal, _ *proof.Certificate) { seal.Committee = 0 })
	misstate("a seal of another term", func(seal, _ *proof.Certificate) { seal.Term++ })
	misstate("a seal of another sequence", func(seal, _ *proof.Certificate) { seal.Sequence++ })
	misstate("an endorsement of another header", func(_, e *proof.Certificate) { e.Digest = canon.Hash{1} })
	misstate("an endorsement that commits no committee", func(_, e *proof.Certificate) { e.Endorsers = 0 })
	f.add("a signer beyond a fleet of 9", "votes", lapse, func(e *proof.Evidence) { e.Seal.Signers.Add(9) })
	f.add("a lapse without its header's endorsement", "votes", lapse, func(e *proof.Evidence) { e.Endorsement = nil })

	idle := func(e *proof.Evidence) {
		e.Header.Endorsers = 0
		f.reseal(must(f.Roster.Follow(f.Scheme, e.Amendments)), e)
	}
	f.add("an endorsement of a header with no ordered slot", "votes", lapse, idle)
	f.add("a lapse under a header with no ordered slot", "", lapse, func(e *proof.Evidence) {
		idle(e)
		e.Endorsement = nil
	})
}

// forgeSlots has the fleet seal headers that no honest validator would vote for.
func (f *forger) forgeSlots() {
	f.add("a slot of a committee that is no endorser", "committee", f.transfer, func(e *proof.Evidence) {
		e.Header.Endorsers = proof.Committees(0).With(1)
		f.reseal(f.Roster, e)
	})
	f.add("an entry in a withheld slot", "committee", f.transfer, func(e *proof.Evidence) {
		e.Slot.State = proof.Withheld
		results, _ := e.BundlePath.Root(e.Result.Leaf(&e.Bundle))
		e.Header.Slots, _ = e.SlotPath.Root(canon.Sum("slot", results[:], canon.Encode(&e.Slot)))
		f.reseal(f.Roster, e)
	})
	f.add("a path with a sibling left over", "inclusion", f.transfer, func(e *proof.Evidence) {
		e.RunPath.Siblings = append(e.RunPath.Siblings, canon.Hash{})
	})
}

// approve makes an amendment follow a roster's hash, with the approvals of the given founding operators' keys.
func (f *forger) approve(previous canon.Hash, a ledger.Amendment, operators ...uint16) *ledger.Amendment {
	a.Previous = previous
	for _, id := range operators {
		a.Approvals = append(a.Approvals, ledger.Approval{Operator: id, Signature: f.Operators[id].Sign(a.Terms())})
	}
	return &a
}

func (f *forger) forgeAmendments() {
	// Each is sealed by the fleet that a verifier would have if it let the amendments pass.
	add := func(name, fails string, fleet *ledger.Roster, history ...*ledger.Amendment) {
		f.add(name, fails, f.transfer, func(e *proof.Evidence) {
			e.Amendments, e.Header.Roster = history, canon.SumOf("amendment", history[len(history)-1])
			f.reseal(fleet, e)
		})
	}
	network, none := f.Roster.Hash, ledger.Amendment{}
	add("an amendment with too few approvals", "roster", f.Roster, f.approve(network, none, 0, 1))
	add("an amendment that one operator approved twice", "roster", f.Roster, f.approve(network, none, 0, 1, 1))
	add("an amendment of another roster", "roster", f.Roster, f.approve(canon.Hash{1}, none, 0, 1, 2))

	minority := f.approve(network, ledger.Amendment{Threshold: 2}, 0, 1, 2)
	add("a threshold of half the operators", "roster", f.Roster, minority)

	stranger := ledger.Amendment{Operators: []ledger.OperatorKey{{ID: 4, Key: f.Genesis.Authority.Key}}}
	add("a key for an operator who does not exist", "roster", f.Roster, f.approve(network, stranger, 0, 1, 2))

	stricter := f.approve(network, ledger.Amendment{Threshold: 4}, 0, 1, 2)
	next := f.approve(canon.SumOf("amendment", stricter), none, 0, 1, 2)
	add("an amendment under a threshold that was replaced", "roster", f.Roster, stricter, next)

	successor, _ := f.Party("next operator key")
	rekeyed := f.approve(network, ledger.Amendment{Operators: []ledger.OperatorKey{{ID: 2, Key: successor.Key}}}, 0, 1, 2)
	next = f.approve(canon.SumOf("amendment", rekeyed), none, 0, 1, 2)
	add("an approval by a key that was replaced", "roster", f.Roster, rekeyed, next)

	joiner, _, _ := f.Validator(8)
	joining := ledger.Amendment{Validators: []ledger.Change{{ID: 8, Validator: joiner}}}
	grown := must(f.Roster.Preview(f.Scheme, &joining))
	skipping := ledger.Amendment{Validators: []ledger.Change{{ID: 9, Validator: joiner}}}
	add("a validator that skips a number", "roster", grown, f.approve(network, skipping, 0, 1, 2))

	joining.Validators[0].Possession = f.Genesis.Validators[0].Possession
	add("a validator without proof of possession", "roster", grown, f.approve(network, joining, 0, 1, 2))

	f.forgeAfterRemoval(joiner)
}

// forgeAfterRemoval replaces validator 0 with validator 8, so that every seat is one below its validator's number.
func (f *forger) forgeAfterRemoval(joiner ledger.Validator) {
	leaver, quota := f.Genesis.Validators[0], f.Genesis.Quota
	leaver.Removed, quota.ProfileBytes = true, math.MaxUint64
	processor, _ := f.Party("a new processor")
	change := f.approve(f.Roster.Hash, ledger.Amendment{
		Validators: []ledger.Change{{ID: 0, Validator: leaver}, {ID: 8, Validator: joiner}},
		Processors: []ledger.Party{processor}, Auditors: f.Genesis.Auditors,
		Quotas: []ledger.QuotaChange{{Processor: 2, Quota: quota}},
	}, 1, 2, 3)
	roster := must(f.Roster.Amend(f.Scheme, change))
	add := func(name, fails string, fleet *ledger.Roster, endorsers ...int) {
		f.add(name, fails, f.transfer, func(e *proof.Evidence) {
			e.Amendments, e.Header.Roster = []*ledger.Amendment{change}, roster.Hash
			e.Header.Hailed = e.Header.Hailed.With(ledger.Nonce{1})
			f.reseal(fleet, e)
			f.sign(fleet, e.Endorsement, endorsers...)
		})
	}
	add("after a removal, with a quota of 2^64-1 and a hailed nonce", "", roster, 0, 1, 2, 5, 6, 7)
	add("after a removal, a quorum of the committee only if seats were numbers", "committee", roster, 2, 3, 4, 5, 6, 7)
	add("after a removal, votes of the fleet before it", "votes", f.Roster, 0, 1, 2, 3, 4, 5, 6, 7)
	f.add("an amendment that the header does not name", "roster", f.transfer, func(e *proof.Evidence) {
		e.Amendments = []*ledger.Amendment{f.approve(f.Roster.Hash, ledger.Amendment{}, 0, 1, 2)}
	})
}

// addRareEntries adds a true receipt for each kind and optional field that the other vectors have none for.
func (f *forger) addRareEntries(s *testnet.Sealer) {
	writer := s.Writer(0)
	far, marked := testnet.Transfer(41, "0:0", "1:0", 1), testnet.Transfer(math.MaxUint64, "0:0", "1:0", math.MaxInt64)
	far.Returns, marked.Reference, marked.Deadline = math.MaxInt64, "\ufeff<begins with a byte order mark>", math.MaxInt64
	extreme := s.Seal(writer.Bundle(far, marked))
	history := s.State.Roster().Amendments
	receipt := must(proof.NewProver(extreme).Receipt(extreme.Header.Position, history))
	f.add("the largest amount and time, beside an entry that returns position 2^63-1", "", receipt, func(*proof.Evidence) {})

	wanted := []string{
		"generation: posted", "open: posted", "rotate: posted", "amend: posted", "redeem: posted", "transfer: held",
		"transfer: linked_failed", "refuse: released", "accept: unknown_hold", "freeze: posted", "unfreeze: posted",
	}
	for _, block := range s.Blocks {
		block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			name := fmt.Sprintf("%s: %s", l.Kind, l.Outcome)
			if i := slices.Index(wanted, name); i >= 0 {
				wanted = slices.Delete(wanted, i, i+1)
				f.add(name, "", must(proof.NewProver(block).Receipt(l.Position, history)), func(*proof.Evidence) {})
			}
		})
	}
}

func TestTheLedgerJudgesEachCaseAsItIsMarked(t *testing.T) {
	founding := ledger.NewRoster(must(ledger.ParseGenesis(vector("genesis.json"))))
	for line := range bytes.Lines(vector("cases.jsonl")) {
		var c receiptCase
		var r proof.Receipt
		must(0, json.Unmarshal(line, &c))
		must(0, json.Unmarshal(c.Receipt, &r))
		err := proof.Trust{Roster: founding, AsOf: testnet.Start}.Verify(keys.BLS, &r, testnet.Start)
		if (err == nil) != (c.Fails == "") {
			t.Errorf("%s: marked as failing %q, but Verify says: %v", c.Name, c.Fails, err)
		}
	}
}
