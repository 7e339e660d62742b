package keyfile_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestTheAnchorBesideGenesisIsLoaded(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "genesis.json")
	text, err := os.ReadFile("../../docs/vectors/genesis.json")
	must(err)
	must(os.WriteFile(path, append([]byte("\ufeff"), text...), 0o600))
	genesis, anchor, err := keyfile.LoadNetwork(path)
	if must(err); anchor != nil {
		t.Errorf("genesis alone gives the anchor %v", anchor)
	}

	founding, now := ledger.NewRoster(genesis), time.Now()
	must(anchors.Write(path+".anchor", proof.Trust{Roster: founding, AsOf: now}))
	_, anchor, err = keyfile.LoadNetwork(path)
	must(err)
	trust, err := proof.TrustGenesis(founding).With(keys.BLS, anchor, now)
	if must(err); now.Sub(trust.AsOf) > time.Second {
		t.Errorf("an anchor of %v is loaded as one of %v", now, trust.AsOf)
	}

	must(os.Truncate(path+".anchor", 20))
	if _, _, err := keyfile.LoadNetwork(path); err == nil || !strings.Contains(err.Error(), path+".anchor") {
		t.Errorf("an anchor that is cut short gives %v", err)
	}
}
