package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// exported is a raw log, with the least and greatest position that damage to each byte may be given.
type exported struct {
	*testnet.Sealer
	path, raw, seals string
	starts           []int // of each block's record, and then the end
	least, most      []uint64
}

func export(t *testing.T, s *testnet.Sealer) *exported {
	o := options(s)
	o.Files = filesIn(t.TempDir())
	run(t, o)
	e := &exported{Sealer: s, path: o.Files.Raw, raw: read(t, o.Files.Raw), seals: read(t, SealsOf(o.Files.Raw))}
	before := uint64(0)
	for _, b := range s.Blocks {
		start, record := len(e.least), canon.Encode(canon.Func(b.CodeCanonical))
		if start == len(e.raw) {
			break
		}
		e.starts = append(e.starts, start)
		e.least = append(e.least, slices.Repeat([]uint64{before + 1}, 4+len(record))...)
		e.most = append(e.most, slices.Repeat([]uint64{b.Header.Position + 1}, 4+len(record))...)
		b.Each(func(bundle *ledger.Bundle, l *ledger.Logged) {
			if first := l.Position; bytes.HasPrefix(bundle.Payload, l.Bytes) && l.Kind != ledger.Generation {
				at := start + 4 + bytes.Index(record, bundle.Payload)
				for i := range bundle.Payload {
					e.least[at+i], e.most[at+i] = first, first
				}
			}
		})
		before = b.Header.Position
	}
	e.starts = append(e.starts, len(e.raw))
	return e
}

// audit returns the fault in a raw log with its seals, or nil.
func (e *exported) audit(t *testing.T, raw, seals string) *Fault {
	return e.auditUnder(t, e.Network.Trust(), raw, seals)
}

func (e *exported) auditUnder(t *testing.T, trust proof.Trust, raw, seals string) *Fault {
	write(t, e.path, raw)
	write(t, SealsOf(e.path), seals)
	file, err := OpenFile(e.path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	o := options(e.Sealer)
	o.Trust, o.Sources = trust, []Source{file}
	_, err = Run(t.Context(), o)
	var f *Fault
	if err != nil && !errors.As(err, &f) {
		t.Fatal(err)
	}
	return f
}

func TestDamageToASampleOfBytesIsLocated(t *testing.T) { locateDamage(t, 37) }

// locateDamage does each kind of damage to one byte of a log in every stride, in turn.
func locateDamage(t *testing.T, stride int) {
	for name, damage := range map[string]func(data string, at int) string{
		"altered": func(data string, at int) string {
			return data[:at] + string([]byte{data[at] ^ 1<<(at%8)}) + data[at+1:]
		},
		"missing":  func(data string, at int) string { return data[:at] + data[at+1:] },
		"repeated": func(data string, at int) string { return data[:at+1] + data[at:] },
		"swapped":  func(data string, at int) string { return data[:at] + data[at+1:at+2] + data[at:at+1] + data[at+2:] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := export(t, history(testnet.Shape{Committees: 2, Accounts: 3, Seed: 5}, 1))
			if f := e.audit(t, e.raw, e.seals); f != nil {
				t.Fatal(f)
			}
			for at := 0; at < len(e.raw)-1; at += stride {
				damaged := damage(e.raw, at)
				first := at // a run of equal bytes hides where it was changed
				for first < min(len(e.raw)-1, len(damaged)) && damaged[first] == e.raw[first] {
					first++
				}
				if f := e.audit(t, damaged, e.seals); damaged != e.raw && (f == nil || f.Position < e.least[first] || f.Position > e.most[first]) {
					t.Fatalf("byte %d is within positions %d to %d, but got: %v", first, e.least[first], e.most[first], f)
				}
			}
			for at := 0; at < len(e.seals)-1; at += stride {
				if damaged := damage(e.seals, at); damaged != e.seals && e.audit(t, e.raw, damaged) == nil {
					t.Fatalf("byte %d of the seals went unnoticed", at)
				}
			}
		})
	}
}

func TestBlocksOutOfPlaceAreLocated(t *testing.T) {
	e := export(t, history(testnet.Shape{}, 3))
	var votes []string
	for rest := e.seals; rest != ""; {
		size := 4 + binary.BigEndian.Uint32([]byte(rest))
		votes, rest = append(votes, rest[:size]), rest[size:]
	}
	for name, c := range map[string]struct {
		order []int
		bad   int
	}{
		"missing": {[]int{0, 1, 2, 4}, 3}, "repeated": {[]int{0, 1, 2, 2, 3, 4}, 3},
		"swapped": {[]int{0, 1, 3, 2, 4}, 2}, "no start": {[]int{1, 2}, 0},
	} {
		var raw, seals string
		for _, i := range c.order {
			raw, seals = raw+e.raw[e.starts[i]:e.starts[i+1]], seals+votes[i]
		}
		for _, seals := range []string{seals, e.seals} {
			if f := e.audit(t, raw, seals); f == nil || f.Position != e.least[e.starts[c.bad]] {
				t.Errorf("%s: %v", name, f)
			}
		}
	}
	if f := e.audit(t, e.raw[:e.starts[4]], e.seals); f == nil || f.Position != e.least[e.starts[4]] {
		t.Errorf("without the last block: %v", f)
	}
}

// Even a fleet that seals them cannot pass off these blocks.
func TestSealedLies(t *testing.T) {
	for name, c := range map[string]struct {
		lie      func(*proof.Filled, *proof.Header)
		absent   int // members of the committee who are not in the endorsement
		position uint64
	}{
		"an overdraft":                   {lie: func(slot *proof.Filled, _ *proof.Header) { slot.Results[0].Rejections = nil }, position: 3},
		"too few votes of the committee": {lie: func(*proof.Filled, *proof.Header) {}, absent: 2, position: 2},
		"another committee":              {lie: func(slot *proof.Filled, _ *proof.Header) { slot.Members = []ledger.ValidatorID{0, 0, 0, 0} }, position: 2},
		"a forged bundle": {lie: func(slot *proof.Filled, _ *proof.Header) {
			slot.Batch.Bundles[0].Signature[0]++
			slot.Digest = slot.Batch.Digest()
		}, position: 2},
		"a false position": {lie: func(_ *proof.Filled, h *proof.Header) { h.Position++ }, position: 2},
	} {
		s := testnet.New(testnet.Shape{Committees: 1, Reserves: 6}).Sealer()
		b := s.Seal(s.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 600), testnet.Transfer(2, "0:1", "1:1", 600)))
		fleet := proof.FleetOf(s.Network.Roster)
		signers := proof.NewSigners(len(fleet.Members))
		for seat, id := range fleet.Members {
			if !slices.Contains(b.Slots[0].Members[:c.absent], id) {
				signers.Add(seat)
			}
		}
		c.lie(&b.Slots[0], &b.Header)
		b.Summarize()
		b.Seal = *s.Network.Certify(fleet, b.Header.Statement(proof.Commit, 0), len(fleet.Members))
		b.Endorsement = &proof.Certificate{Statement: b.Header.Statement(proof.Prepare, 0), Signers: signers}
		s.Network.Sign(fleet, b.Endorsement)
		if f := fault(t, options(s)); f.Position != c.position {
			t.Errorf("%s: %v", name, f)
		}
	}
}

func TestAFalseRevealIsRefused(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 1}).Sealer()
	s.Begin()
	b := s.Blocks[0]
	b.Header.Reveal[0]++
	b.Seal = *s.Network.Certify(proof.FleetOf(s.Network.Roster), b.Header.Statement(proof.Commit, 0), 4)
	if f := fault(t, options(s)); !strings.Contains(f.Problem, "signature") {
		t.Error(f)
	}
}

func TestComparingCopies(t *testing.T) {
	s, fork := history(testnet.Shape{}, 5), history(testnet.Shape{}, 2)
	o := options(s)
	o.Sources = append(o.Sources, memory{"resealed", resealed(s)}, memory{"short", s.Blocks[:3]})
	if r := run(t, o); r.Height != s.State.Height() || len(r.Warnings) != 1 || !strings.HasPrefix(r.Warnings[0], "short ends at height 3") {
		t.Errorf("got %+v", r)
	}
	o.Sources[2] = memory{"fork", fork.Blocks}
	if f := fault(t, o); f.Position != s.Blocks[3].Header.Position+1 || !strings.Contains(f.Problem, "memory and fork hold different blocks") {
		t.Error(f)
	}
	unsealed := resealed(s)
	unsealed[1].Seal.Signature[5]++
	o.Sources[2] = memory{"unsealed", unsealed}
	if f := fault(t, o); f.Height != 2 || f.Origin != "unsealed" {
		t.Error(f)
	}
}

func FuzzRawLog(f *testing.F) {
	s := history(testnet.Shape{Accounts: 3}, 1)
	f.Add(canon.Encode(s.Blocks[2]))
	f.Fuzz(func(t *testing.T, data []byte) {
		a, err := open(options(s))
		if err != nil {
			t.Fatal(err)
		}
		defer a.close()
		for _, b := range s.Blocks[:2] {
			if _, err := a.state.Replay(b); err != nil {
				t.Fatal(err)
			}
		}
		c := served{block: new(proof.Block)}
		c.err = canon.Decode(data, c.block)
		if c.cut = c.err != nil; c.block.Seal.Signers == nil {
			c.block.Seal, c.block.Endorsement = s.Blocks[2].Seal, s.Blocks[2].Endorsement // they lie in another file
		}
		if a.execute(&job{copies: []served{c}}) == nil && c.block.Header != s.Blocks[2].Header {
			t.Fatal("accepted another block")
		}
	})
}
