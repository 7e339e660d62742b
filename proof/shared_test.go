package proof_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func got[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// cutAll returns every receipt that a processor can cut from its updates, as they arrive.
func cutAll(t *testing.T, s *testnet.Sealer, p ledger.ProcessorID) (receipts []proof.Proved) {
	for _, b := range s.Blocks {
		cutter := proof.NewCutter(updateOf(t, b, p), s.State.Roster().Amendments)
		for position := b.Before(); position <= b.Header.Position+1; position++ {
			if receipt, found := cutter.Cut(position); found {
				receipts = append(receipts, receipt)
			}
		}
	}
	return receipts
}

func verifierOf(s *testnet.Sealer, scheme keys.Scheme) *proof.Verifier {
	return proof.Trust{Roster: s.Network.Roster, AsOf: time.Now()}.Verifier(scheme)
}

// verifyShared returns the receipts that some JSON proves.
func verifyShared(v *proof.Verifier, text []byte) ([]*proof.Receipt, error) {
	var shared proof.Shared
	if err := json.Unmarshal(text, &shared); err != nil {
		return nil, err
	}
	receipts, err := shared.Receipts()
	for _, r := range receipts {
		if err := v.Verify(r, time.Now()); err != nil {
			return nil, err
		}
	}
	return receipts, err
}

func TestSharedReceiptsComeBackToTheByte(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s, _ := amended(testnet.Shape{Protocol: protocol})
		all, random := cutAll(t, s, 0), rand.New(rand.NewPCG(1, 2))
		for _, count := range []int{1, 7, len(all) / 2, len(all)} {
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			some := append(slices.Clone(all[1:count]), all[0].Detached(), proof.Proved{}, all[count-1])
			shared := proof.Share(some)
			text := got(json.Marshal(shared))
			proved := map[uint64][]byte{}
			for _, r := range got(verifyShared(verifierOf(s, s.Network.Scheme), text)) {
				proved[r.Position] = got(r.MarshalJSON())
			}
			for i, p := range all {
				r := got(p.Receipt())
				want := got(r.MarshalJSON())
				if !bytes.Equal(got(p.AppendJSON(nil)), want) || !bytes.Equal(got(p.Detached().AppendJSON(nil)), want) {
					t.Fatalf("position %d has two texts", r.Position)
				}
				if i < count && (!bytes.Equal(proved[r.Position], want) || got(shared.Receipt(r.Position)).Entry.Key != r.Entry.Key) {
					t.Fatalf("among %d, position %d comes back as %s", count, r.Position, proved[r.Position])
				}
				if leaf := r.Proof.Leaf; i >= count && leaf != nil && bytes.Contains(text, hex.AppendEncode(nil, leaf[1:][:ledger.SaltSize])) {
					t.Fatalf("among %d, the salt of position %d is shown", count, r.Position)
				}
			}
		}
	})
}

func TestAValidatorsReceiptsCanBeShared(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s, last := amended(testnet.Shape{Protocol: protocol})
		last.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			r, want := receiptAt(t, s, last, l.Position)
			if back := got(proof.Share([]proof.Proved{r.Proved()}).Receipt(l.Position)); !bytes.Equal(got(back.MarshalJSON()), want) {
				t.Fatalf("the receipt of a %v comes back changed", l.Kind)
			}
		})
	})
}

func TestChangedSharedReceiptsProveNothingNew(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s := testnet.New(testnet.Shape{Protocol: protocol}).Sealer()
		s.Seal(s.Traffic(1).Payments(12, 40)...)
		all, v := cutAll(t, s, 0), verifierOf(s, s.Network.Scheme)
		text := got(json.Marshal(proof.Share([]proof.Proved{all[2], all[3], all[len(all)-1]})))
		truth := map[uint64][]byte{}
		for _, r := range got(verifyShared(v, text)) { // so that the verifier remembers the true votes
			truth[r.Position] = got(r.MarshalJSON())
		}
		for i := range text {
			changed := slices.Clone(text)
			changed[i] ^= 1
			receipts, _ := verifyShared(v, changed)
			for _, r := range receipts {
				if !bytes.Equal(got(r.MarshalJSON()), truth[r.Position]) {
					t.Fatalf("a change at the end of %s proves another receipt", changed[max(0, i-40):i+1])
				}
			}
		}
	})
}

type countedScheme struct {
	keys.Scheme
	checks int
}

func (s *countedScheme) Verify(claims ...keys.Claim) bool {
	s.checks++
	return s.Scheme.Verify(claims...)
}

func TestAVerifierChecksEachSealOnce(t *testing.T) {
	s, _ := amended(testnet.Shape{Protocol: ledger.Protocol4})
	scheme, shared := &countedScheme{Scheme: s.Network.Scheme}, proof.Share(cutAll(t, s, 0))
	receipts := got(verifyShared(verifierOf(s, scheme), got(json.Marshal(shared))))
	if scheme.checks != len(shared.Blocks) || len(receipts) < 10*scheme.checks {
		t.Errorf("%d receipts under %d seals took %d checks", len(receipts), len(shared.Blocks), scheme.checks)
	}
}

func TestChangingAReceiptSpoilsNoOther(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s, _ := amended(testnet.Shape{Protocol: protocol})
		for _, p := range cutAll(t, s, 0) {
			r := got(p.Receipt())
			want := got(r.MarshalJSON())
			r.Proof.Amendments = nil
			wipe(reflect.ValueOf(r))
			if !bytes.Equal(got(got(p.Receipt()).MarshalJSON()), want) {
				t.Fatal("two receipts share their memory")
			}
		}
	})
}

// wipe zeroes all the memory that a value's exported fields refer to.
func wipe(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		wipe(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Clear()
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				wipe(v.Field(i))
			}
		}
	default:
		v.SetZero()
	}
}

func TestAMultiPathGivesEachLeafItsPath(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, size := range []int{1, 2, 16, 17, 256, 257, 4100} {
		leaves := make([]canon.Hash, size)
		for i := range leaves {
			leaves[i] = canon.Hash{byte(i), byte(i >> 8)}
		}
		tree := canon.NewWideTree(leaves)
		for _, count := range []int{1, (size + 19) / 20, (size + 1) / 2, size} {
			var indexes []uint32
			var shown []canon.Hash
			var want []canon.WidePath
			for _, i := range slices.Sorted(slices.Values(random.Perm(size)[:count])) {
				indexes, shown, want = append(indexes, uint32(i)), append(shown, leaves[i]), append(want, tree.Path(i))
			}
			path := tree.MultiPath(indexes)
			if paths, ok := path.Split(shown); !ok || !reflect.DeepEqual(paths, want) {
				t.Fatalf("%d of %d leaves get other paths", count, size)
			}
			path.Siblings = append(path.Siblings, canon.Hash{})
			if _, ok := path.Split(shown); ok {
				t.Fatalf("%d of %d leaves take a sibling too many", count, size)
			}
		}
	}
}
