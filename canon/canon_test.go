package canon_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

type sample struct {
	Small    uint16
	Signed   int64
	Flag     bool
	Name     string
	Numbers  []uint32
	Optional *canon.Path
}

func (s *sample) Code(c *canon.Codec) {
	canon.Version(c, 7)
	canon.U16(c, &s.Small)
	canon.U64(c, &s.Signed)
	canon.Bool(c, &s.Flag)
	canon.String(c, &s.Name, 3)
	canon.List(c, &s.Numbers, 1<<30, canon.U32)
	canon.Optional(c, &s.Optional)
}

var value = sample{Small: 258, Signed: -2, Flag: true, Name: "ab", Numbers: []uint32{9}}

const encoded = "07" + "0102" + "fffffffffffffffe" + "01" + "000000026162" + "0000000100000009" + "00"

func TestEncoding(t *testing.T) {
	data := canon.Encode(&value)
	var got sample
	if err := canon.Decode(data, &got); err != nil || hex.EncodeToString(data) != encoded || !reflect.DeepEqual(got, value) {
		t.Fatalf("%x decodes to %+v, %v", data, got, err)
	}
	with := func(at int, b ...byte) []byte { return slices.Replace(slices.Clone(data), at, at+len(b), b...) }
	bad := map[string][]byte{
		"a byte left over": append(slices.Clone(data), 0), "another version": with(0, 8), "a boolean of 2": with(11, 2),
		"a long string": canon.Encode(&sample{Name: "abcd"}), "a list of a billion": with(18, 0x3f, 0xff),
	}
	for n := range data {
		bad["cut to "+hex.EncodeToString(data[:n])] = data[:n]
	}
	for name, data := range bad {
		if testnet.CheckDecoding(t, data, new(sample)) {
			t.Errorf("accepted %s", name)
		}
	}
}

func FuzzCodec(f *testing.F) {
	f.Add(canon.Encode(&value))
	f.Add(canon.Encode(&sample{Optional: &canon.Path{Siblings: make([]canon.Hash, 2)}}))
	f.Fuzz(func(t *testing.T, data []byte) { testnet.CheckDecoding(t, data, new(sample)) })
}

func TestSumIsTaggedSHA256(t *testing.T) {
	// printf 'tidewater/1/tag\0ab' | sha256sum
	if got := canon.Sum("tag", []byte("a"), []byte("b")).String(); got != "b06f6a4160ba8b2fbb405ea55d6db422ce51c4176989d22cfc3b8b240918fa2d" {
		t.Error(got)
	}
}

func TestHexHasOneSpelling(t *testing.T) {
	for _, text := range []string{"AB", "a", "0xab", "ag", " ab"} {
		if err := new(canon.Hex).UnmarshalText([]byte(text)); !errors.Is(err, canon.ErrMalformed) {
			t.Errorf("%q: %v", text, err)
		}
	}
	if new(canon.Hash).UnmarshalText(bytes.Repeat([]byte("a"), 62)) == nil {
		t.Error("accepted a short hash")
	}
}

func TestAPathProvesOneLeafAtOneIndex(t *testing.T) {
	roots := map[canon.Hash]bool{canon.NewTree(nil).Root(): true}
	var leaves []canon.Hash
	for n := range 34 {
		leaves = append(leaves, canon.Sum("leaf", []byte{byte(n)}))
		tree := canon.NewTree(slices.Clone(leaves))
		root := tree.Root()
		if roots[root] {
			t.Fatalf("%d leaves have the root of fewer", len(leaves))
		}
		roots[root] = true
		for i, leaf := range leaves {
			path := tree.Path(i)
			if !path.Proves(leaf, root) || path.Proves(canon.Hash{}, root) {
				t.Fatalf("leaf %d of %d", i, len(leaves))
			}
			var wrong []canon.Path
			try := func(index, leaves uint32, siblings []canon.Hash) {
				wrong = append(wrong, canon.Path{Index: index, Leaves: leaves, Siblings: siblings})
			}
			try(path.Index, path.Leaves, append(slices.Clone(path.Siblings), leaf))
			try(path.Index, 1<<32-1, path.Siblings)
			for other := range uint32(40) {
				try(other, path.Leaves, path.Siblings)
				try(path.Index, other, path.Siblings)
			}
			for j := range path.Siblings {
				try(path.Index, path.Leaves, slices.Delete(slices.Clone(path.Siblings), j, j+1))
			}
			for _, w := range wrong {
				if !reflect.DeepEqual(w, path) && w.Proves(leaf, root) {
					t.Fatalf("%+v stands in for %+v", w, path)
				}
			}
		}
	}
}
