package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The state is set back, as by a kill or a backup. The log that is then served may be shorter, have other seals, or have been restarted.
func TestAResumedAuditCutsNoWholeBlockOutOfItsRawLog(t *testing.T) {
	s := history(testnet.Shape{}, 20)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, o, backup := rand.New(rand.NewPCG(seed, 0)), options(s), t.TempDir()
			serve := func(blocks []*proof.Block) Options { o.Sources = []Source{memory{"memory", blocks}}; return o }
			saved := 3 + random.IntN(8)
			written := saved + 2 + random.IntN(8)
			o.State, o.Files = t.TempDir(), filesIn(t.TempDir())
			run(t, serve(s.Blocks[:saved]))
			if err := os.CopyFS(backup, os.DirFS(o.State)); err != nil {
				t.Fatal(err)
			}
			run(t, serve(s.Blocks[:written]))
			raw, seals := read(t, o.Files.Raw), read(t, SealsOf(o.Files.Raw))
			torn := raw + raw[:random.IntN(2)*random.IntN(100)]
			write(t, o.Files.Raw, torn)
			if err := errors.Join(os.RemoveAll(o.State), os.Rename(backup, o.State)); err != nil {
				t.Fatal(err)
			}

			served := saved + random.IntN(written-saved)
			if seed%3 == 0 {
				restarted, _ := s.Restarted(uint64(served))
				restarted.Seal()
				if _, err := Run(t.Context(), serve(restarted.Blocks)); err == nil || !strings.Contains(err.Error(), "has another block") {
					t.Errorf("a restarted log gives %v", err)
				}
			} else {
				run(t, serve(resealed(s)[:served]))
			}
			if read(t, o.Files.Raw) != torn || read(t, SealsOf(o.Files.Raw)) != seals {
				t.Fatalf("the export had %d blocks, and has changed when %d were served", written, served)
			}
			whole := run(t, serve(resealed(s)))
			checkExports(t, s, o.Files, whole)
			file, err := OpenFile(o.Files.Raw)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			offline := options(s)
			if offline.Sources = []Source{file}; run(t, offline).Totals != whole.Totals {
				t.Error("the export is not the whole log")
			}
		})
	}
}

// Either file has lost its end, or a sector, beyond the saved progress.
func TestAResumedAuditKeepsTheBlocksBehindDamage(t *testing.T) {
	s := history(testnet.Shape{}, 20)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, o, backup := rand.New(rand.NewPCG(seed, 0)), options(s), t.TempDir()
			serve := func(blocks []*proof.Block) Options { o.Sources = []Source{memory{"memory", blocks}}; return o }
			o.State, o.Files = t.TempDir(), filesIn(t.TempDir())
			const saved = 4
			run(t, serve(s.Blocks[:saved]))
			name := []string{o.Files.Raw, SealsOf(o.Files.Raw)}[seed%2]
			from := len(read(t, name))
			if err := os.CopyFS(backup, os.DirFS(o.State)); err != nil {
				t.Fatal(err)
			}
			run(t, serve(s.Blocks))
			if err := errors.Join(os.RemoveAll(o.State), os.Rename(backup, o.State)); err != nil {
				t.Fatal(err)
			}
			whole := read(t, name)
			damaged, at := []byte(whole), from+random.IntN((len(whole)-from)/2)
			if clear(damaged[at:min(at+sectorBytes, len(damaged))]); random.IntN(2) == 0 {
				damaged = damaged[:at]
			}
			write(t, name, string(damaged))
			before := importable(t, o.Files.Raw, s.Blocks)
			run(t, serve(s.Blocks[:saved+1+random.IntN(len(s.Blocks)-saved-1)]))
			if after := importable(t, o.Files.Raw, s.Blocks); slices.ContainsFunc(before, func(height uint64) bool { return !slices.Contains(after, height) }) {
				t.Errorf("the export had the blocks %v, and has %v", before, after)
			}
			if run(t, serve(s.Blocks)); read(t, name) != whole {
				t.Error("the export is not mended")
			}
		})
	}
}

func importable(t *testing.T, raw string, log []*proof.Block) (heights []uint64) {
	x, err := OpenIndexed(raw)
	if err != nil {
		t.Fatal(err)
	}
	defer x.Close()
	for _, want := range log {
		if b, err := x.Block(want.Header.Height); err == nil && bytes.Equal(canon.Encode(b), canon.Encode(want)) {
			heights = append(heights, b.Header.Height)
		}
	}
	return heights
}

// An order has given up a part of the tail, whose seals are lost or damaged. So may be the first lost block itself.
func TestAResumedAuditWritesOverNoBlockOfAnotherLog(t *testing.T) {
	s := history(testnet.Shape{}, 20)
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, o, backup := rand.New(rand.NewPCG(seed, 0)), options(s), t.TempDir()
			serve := func(blocks []*proof.Block) Options { o.Sources = []Source{memory{"memory", blocks}}; return o }
			o.State, o.Files = t.TempDir(), filesIn(t.TempDir())
			kept := 4 + random.IntN(10)
			run(t, serve(s.Blocks[:4]))
			seals := read(t, SealsOf(o.Files.Raw))
			if err := os.CopyFS(backup, os.DirFS(o.State)); err != nil {
				t.Fatal(err)
			}
			run(t, serve(s.Blocks[:kept]))
			lostFrom := len(read(t, o.Files.Raw))
			run(t, serve(s.Blocks))
			if err := errors.Join(os.RemoveAll(o.State), os.Rename(backup, o.State)); err != nil {
				t.Fatal(err)
			}
			raw := []byte(read(t, o.Files.Raw))
			clear(raw[lostFrom:][:seed%2*sectorBytes])
			write(t, o.Files.Raw, string(raw))
			write(t, SealsOf(o.Files.Raw), seals+strings.Repeat("\x00", random.IntN(2)*2000))
			before := importable(t, o.Files.Raw, s.Blocks)
			restarted, _ := s.Restarted(uint64(kept))
			for range 30 {
				restarted.Seal()
			}
			if _, err := Run(t.Context(), serve(restarted.Blocks)); err == nil || !strings.Contains(err.Error(), "has another block") {
				t.Errorf("a restarted log gives %v", err)
			}
			if after := importable(t, o.Files.Raw, s.Blocks); slices.ContainsFunc(before, func(height uint64) bool { return !slices.Contains(after, height) }) {
				t.Errorf("the export had the blocks %v, and has %v", before, after)
			}
		})
	}
}

// An audit that is killed before its first save leaves an export and no state. Only a copy of another log is kept.
func TestAFreshAuditKeepsTheBlocksThatAnOrderGaveUp(t *testing.T) {
	s := history(testnet.Shape{}, 20)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, o := rand.New(rand.NewPCG(seed, 0)), options(s)
			serve := func(blocks []*proof.Block) Options { o.Sources = []Source{memory{"memory", blocks}}; return o }
			o.Files = filesIn(t.TempDir())
			kept, copied := 1+random.IntN(18), earlierOf(o.Files.Raw)
			run(t, serve(s.Blocks[:kept+1]))
			run(t, serve(s.Blocks[:kept]))
			run(t, serve(s.Blocks))
			if _, err := os.Stat(copied); err == nil {
				t.Error("a copy of the same log is kept")
			}
			raw, seals := read(t, o.Files.Raw), read(t, SealsOf(o.Files.Raw))
			restarted, _ := s.Restarted(uint64(kept))
			for range 1 + random.IntN(30) {
				restarted.Seal()
			}
			for range 1 + random.IntN(2) {
				report := run(t, serve(restarted.Blocks))
				if !strings.Contains(fmt.Sprint(report.Warnings), copied) || read(t, copied) != raw || read(t, earlierOf(SealsOf(o.Files.Raw))) != seals {
					t.Errorf("the copy has changed, or the warnings %q do not name it", report.Warnings)
				}
			}
		})
	}
}

// The earlier export may lack its start, or be damaged. The fresh audit is of a restored fleet, with or without an order, and ends anywhere.
func TestAFreshAuditDeletesOnlyACopyWhoseBlocksTheLogHas(t *testing.T) {
	s := history(testnet.Shape{}, 20)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, o := rand.New(rand.NewPCG(seed, 1162)), options(s)
			o.Files = filesIn(t.TempDir())
			run(t, o)
			raw := []byte(read(t, o.Files.Raw))
			for range random.IntN(2) * random.IntN(19) {
				raw = raw[lengthBytes+binary.BigEndian.Uint32(raw):]
			}
			if first := lengthBytes + int(binary.BigEndian.Uint32(raw)); first < len(raw) && random.IntN(2) == 0 {
				raw[random.IntN(lengthBytes)] ^= 0x55
			}
			if err := os.WriteFile(o.Files.Raw, raw, 0o600); err != nil {
				t.Fatal(err)
			}
			log, kept, lost := s.Blocks, 1+random.IntN(18), seed%4 != 0
			if lost {
				log = s.Blocks[:kept]
			}
			if lost && random.IntN(2) == 0 {
				restarted, _ := s.Restarted(uint64(kept))
				for range 1 + random.IntN(30) {
					restarted.Seal()
				}
				log = restarted.Blocks
			}
			if o.Sources = []Source{memory{"memory", log}}; random.IntN(2) == 0 {
				o.Until = new(s.Blocks[random.IntN(kept)].Header.Position)
			}
			report := run(t, o)
			left, err := os.ReadFile(earlierOf(o.Files.Raw))
			if lost != (err == nil) || lost && (string(left) != string(raw) || !strings.Contains(fmt.Sprint(report.Warnings), earlierOf(o.Files.Raw))) {
				t.Errorf("that blocks are lost is %t, and the copy gives %v, with the warnings %q", lost, err, report.Warnings)
			}
		})
	}
}
