package audit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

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
