package proof_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const period = ledger.DefaultTrustPeriod

// four is a fleet of four with two blocks, the last of which has one transfer.
type four struct {
	*testnet.Network
	t    *testing.T
	last *proof.Block
	then time.Time // of that block
}

func newFour(t *testing.T) *four {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, Edit: func(g *ledger.Genesis) { g.TrustPeriod = period }})
	sealer := n.Sealer()
	last := sealer.Seal(sealer.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	return &four{n, t, last, time.Unix(0, last.Header.Time)}
}

// withNewKeys gives some validators of a roster new keys, or adds them.
func (f *four) withNewKeys(roster *ledger.Roster, ids ...int) *ledger.Roster {
	var a ledger.Amendment
	for _, id := range ids {
		fresh, _, _ := f.Validator(100*(1+len(roster.Amendments)) + id)
		a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: fresh})
	}
	f.Approve(roster, ledger.KeyOf(1), &a)
	later, err := roster.Amend(f.Scheme, &a)
	if err != nil {
		f.t.Fatal(err)
	}
	return later
}

// forge has all but some founders seal another header in place of the last.
func (f *four) forge(silent ...ledger.ValidatorID) *proof.Sealed {
	forged := &proof.Sealed{Header: f.last.Header}
	forged.Header.Time--
	forged.Seal = *without(f.Network, forged.Header.Statement(proof.Commit, 0), silent...)
	forged.Endorsement = without(f.Network, forged.Header.Statement(proof.Prepare, 0))
	if err := forged.Verify(f.Scheme, f.Roster); err != nil {
		f.t.Fatal(err)
	}
	return forged
}

func want(t *testing.T, what string, got, wanted error) {
	t.Helper()
	if !errors.Is(got, wanted) {
		t.Errorf("%s gives %v, and not %v", what, got, wanted)
	}
}

// Of four validators, only 0 voted to commit a header that was prepared and then abandoned. Once the trust period has passed,
// validator 1 lies, and has the key that 2 has retired.
func TestAFewRetiredKeysCannotFinishAnAbandonedSeal(t *testing.T) {
	f := newFour(t)
	later, abandoned, now := f.withNewKeys(f.Roster, 2), f.forge(3), f.then.Add(period+time.Second)
	want(t, "the later roster", proof.Trust{Roster: later, AsOf: now}.Confirms(abandoned, f.Roster, now), proof.ErrUnconfirmed)
	want(t, "genesis alone", proof.Trust{Roster: f.Roster, AsOf: f.then}.Confirms(abandoned, f.Roster, now), proof.ErrExpired)
	if abandoned.StandsUnder(later) {
		t.Error("a verifier that can ask the fleet takes it")
	}
	want(t, "such a seal within the period", proof.Trust{Roster: later, AsOf: f.then}.Confirms(abandoned, f.Roster, f.then), nil)
	t.Run("within the trust period", func(t *testing.T) {
		err := proof.Trust{Roster: later, AsOf: f.then}.Confirms(abandoned, f.Roster, f.then)
		expected.Require(t, err != nil, "a verifier that knows the later roster believes it: %t", err == nil)
	})
	want(t, "a seal without the retired key", proof.Trust{Roster: later, AsOf: now}.Confirms(f.forge(2), f.Roster, now), nil)
}

// A fleet of four has grown to ten, which tolerates three liars. Three founders then seal a header under the founding roster.
func TestLiarsOfAGrownFleetCannotSealForTheFormerOne(t *testing.T) {
	f := newFour(t)
	six := f.withNewKeys(f.Roster, 4, 5)
	ten := f.withNewKeys(six, 6, 7, 8, 9)
	want(t, "the grown fleet", proof.Trust{Roster: ten, AsOf: f.then}.Confirms(f.forge(3), f.Roster, f.then), proof.ErrUnconfirmed)
	if !six.Upholds(f.Roster) || six.Outlives(f.Roster) || ten.Upholds(f.Roster) || !ten.Outlives(f.Roster) {
		t.Error("six tolerate one liar, as four do, and ten tolerate a quorum of four")
	}
}

// The oracle tries every set of liars. A seal is sound if no other header can be prepared without one of its honest signers.
func TestASealStandsExactlyIfNoLiarsCouldHaveForgedIt(t *testing.T) {
	f := newFour(t)
	for retired := range 1 << 4 {
		for _, size := range []int{4, 6, 7, 10} {
			var changed []int
			for id := range size {
				if id >= 4 || retired>>id&1 == 1 {
					changed = append(changed, id)
				}
			}
			later := f.withNewKeys(f.Roster, changed...)
			for silent := range 5 { // the last is nobody
				sound := true
				for liars := range 1 << 4 {
					honestSigners := count(0b1111 &^ (1 << silent) &^ retired &^ liars)
					sound = sound && (count(liars) > ledger.Faults(size) || 4-honestSigners < ledger.Quorum(4))
				}
				if stands := f.forge(ledger.ValidatorID(silent)).StandsUnder(later); stands != sound || later.Upholds(f.Roster) && !stands {
					t.Errorf("among %d, with %04b retired and without %d: it stands: %t", size, retired, silent, stands)
				}
			}
		}
	}
}

func count(set int) int { return bits.OnesCount(uint(set)) }

func TestTrustLastsForThePeriodFromTheLastHeader(t *testing.T) {
	f := newFour(t)
	h, founded := &f.last.Header, f.then.Add(-period)
	trust := proof.Trust{Roster: f.Roster, AsOf: founded}
	undated := testnet.New(testnet.Shape{Protocol: ledger.Protocol3}).Roster
	want(t, "an undated genesis", proof.TrustGenesis(undated).Check(f.then), proof.ErrExpired)
	want(t, "the period's end", trust.Check(f.then), nil)
	want(t, "a moment later", trust.Check(f.then.Add(1)), proof.ErrExpired)
	want(t, "a renewal in time", trust.Renew(h, f.Roster, f.then).Check(f.then.Add(period)), nil)
	want(t, "a late renewal", trust.Renew(h, f.Roster, f.then.Add(1)).Check(f.then.Add(1)), proof.ErrExpired)
	want(t, "a header from the future", trust.Renew(h, f.Roster, founded).Check(f.then.Add(1)), proof.ErrExpired)
	trust.Roster = f.withNewKeys(f.Roster, 0)
	joined, _ := trust.Join(proof.Trust{Roster: f.Roster, AsOf: f.then})
	want(t, "a former roster's anchor", joined.Check(f.then.Add(1)), proof.ErrExpired)
	want(t, "a former roster's header", trust.Renew(h, f.Roster, f.then).Check(f.then.Add(1)), proof.ErrExpired)
}

func TestGenesisAloneVerifiesAReceiptOnlyWhileItIsRecent(t *testing.T) {
	for age, wanted := range map[time.Duration]error{0: nil, 2 * time.Hour: proof.ErrExpired} {
		n := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) {
			g.Founded, g.TrustPeriod = time.Now().Add(-age).UnixNano(), time.Hour
		}})
		sealer := n.Sealer()
		b := sealer.Seal(sealer.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
		r, err := proof.NewProver(b).Receipt(b.Header.Position, nil)
		want(t, "cutting it", err, nil)
		want(t, fmt.Sprint("an age of ", age), r.Verify(n.Scheme, n.Roster), wanted)
	}
}

func TestAnAnchorRefusesWhatContradictsIt(t *testing.T) {
	f := newFour(t)
	later, rival, h := f.withNewKeys(f.Roster, 0), f.withNewKeys(f.Roster, 1), f.last.Header
	trust := proof.TrustHeader(&h, later, f.then)
	want(t, "its own header", trust.Admits(&h, f.Roster), nil)
	want(t, "another at that height", trust.Admits(&f.forge().Header, f.Roster), proof.ErrInvalid)
	h.Height++
	want(t, "the next, by its roster", trust.Admits(&h, later), nil)
	want(t, "the next, by the founders", trust.Admits(&h, f.Roster), proof.ErrInvalid)
	want(t, "other amendments", trust.Admits(&h, rival), proof.ErrInvalid)
	_, err := trust.Join(proof.Trust{Roster: rival})
	want(t, "a rival anchor", err, proof.ErrTwoAnchors)
}

func TestAnAnchorIsReadOnlyIfItIsIntact(t *testing.T) {
	f := newFour(t)
	trust, genesis := proof.TrustHeader(&f.last.Header, f.withNewKeys(f.Roster, 0), f.then), proof.TrustGenesis(f.Roster)
	text, err := json.MarshalIndent(trust.Anchor(), "", " ")
	want(t, "writing it", err, nil)
	saved := "\ufeff" + strings.ReplaceAll(string(text), "\n", "\r\n")
	if read, err := genesis.WithJSON(f.Scheme, []byte(saved), f.then); err != nil || read.Anchor().Sum != trust.Anchor().Sum || read.Check(f.then) != nil {
		t.Errorf("it reads as %+v, %v", read, err)
	}
	for old, changed := range map[string]string{`"as_of": "2`: `"as_of": "3`, `"height": `: `"height": 1`, `"sum"`: `"mus"`, `"amendments"`: `"other"`} {
		if _, err := genesis.WithJSON(f.Scheme, []byte(strings.Replace(string(text), old, changed, 1)), f.then); err == nil {
			t.Errorf("it was taken with %s", changed)
		}
	}
	if _, err := genesis.With(f.Scheme, testnet.New(testnet.Shape{Seed: 1}).Trust().Anchor(), time.Now()); err == nil {
		t.Error("another network's was taken")
	}
	if _, err := genesis.WithJSON(f.Scheme, text, f.then.Add(-time.Hour)); err == nil {
		t.Error("one from the future was taken")
	}
}

// A gateway hands its receipts on, to verifiers that lack the amendments.
func TestAReceiptNeedsEvenTheAmendmentsThatItsVerifierHas(t *testing.T) {
	f := newFour(t)
	later := f.withNewKeys(f.withNewKeys(f.Roster))
	b := *f.last
	b.Header.Roster = later.Hash
	b.Seal, b.Endorsement = *without(f.Network, b.Header.Statement(proof.Commit, 0)), without(f.Network, b.Header.Statement(proof.Prepare, 0))
	r, err := proof.NewProver(&b).Receipt(b.Header.Position, slices.Clone(later.Amendments))
	want(t, "cutting it", err, nil)
	_, err = r.Sealer(f.Scheme, later)
	want(t, "the whole receipt", err, nil)
	r.Proof.Amendments[0] = r.Proof.Amendments[1]
	_, err = r.Sealer(f.Scheme, later)
	want(t, "one with a wrong first amendment", err, proof.ErrInvalid)
}
