package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func equivocation(n *testnet.Network, signer ledger.ValidatorID, sequence uint64) validator.Equivocation {
	e := validator.Equivocation{Signer: signer}
	for i := range e.Statements {
		e.Statements[i] = proof.Statement{Phase: proof.Prepare, Sequence: sequence, Digest: canon.Hash{byte(i)}}
		e.Signatures[i] = n.Identities[signer].Sign(e.Statements[i].ProposalMessage(n.Roster.Network))
	}
	return e
}

func TestADamagedProofIsNotShownAndHidesNoOther(t *testing.T) {
	n, warnings := testnet.New(testnet.Shape{}), new(bytes.Buffer)
	e := evidence{dir: t.TempDir(), log: slog.New(slog.NewTextHandler(warnings, nil)), damaged: new(sync.Map)}
	proofs := []validator.Equivocation{equivocation(n, 1, 1), equivocation(n, 2, 1)}
	for _, found := range proofs {
		if err := e.keep(found); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(e.dir, "validator-2-0-0-1-0.json")
	sound, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := range sound {
		damaged := bytes.Clone(sound)
		damaged[i] ^= 0xff
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		// Damage to the name of a field that is zero anyway leaves the proof as it was.
		if shown, err := e.all(n.Roster); err != nil || !slices.Equal(shown, proofs[:1]) && !slices.Equal(shown, proofs) {
			t.Fatalf("with byte %d damaged, it showed %+v, or failed with %v", i, shown, err)
		}
	}
	if count := bytes.Count(warnings.Bytes(), []byte("\n")); count != 1 {
		t.Errorf("there were %d warnings", count)
	}
}

func TestOnlyADamagedProofIsWrittenOver(t *testing.T) {
	n, e := testnet.New(testnet.Shape{}), evidence{dir: t.TempDir()}
	path := filepath.Join(e.dir, "validator-2-0-0-1-0.json")
	for old, stays := range map[string]bool{`{"version": 2}`: true, `{"sig`: false} {
		if err := errors.Join(os.WriteFile(path, []byte(old), 0o600), e.keep(equivocation(n, 2, 1))); err != nil {
			t.Fatal(err)
		}
		if now, err := os.ReadFile(path); err != nil || (string(now) == old) != stays {
			t.Errorf("%s became %s: %v", old, now, err)
		}
	}
}
