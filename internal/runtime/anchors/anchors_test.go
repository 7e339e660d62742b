package anchors_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAnAnchorNeverGoesBack(t *testing.T) {
	roster, now := testnet.New(testnet.Shape{Committees: 1}).Roster, time.Now().Truncate(time.Second)
	path := filepath.Join(t.TempDir(), "roster.json")
	if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, hours := range []struct{ kept, want time.Duration }{{-2, -2}, {-3, -2}, {0, 0}, {48, 48}, {0, 48}} {
		keeper := anchors.Keeper{Path: path, Log: slog.New(slog.DiscardHandler)}
		keeper.Keep(proof.Trust{Roster: roster, AsOf: now.Add(hours.kept * time.Hour)})
		text, _ := anchors.ReadText(path)
		got, err := proof.Trust{Roster: roster}.WithJSON(nil, text, now.Add(48*time.Hour))
		if err != nil || got.AsOf.Sub(now) != hours.want*time.Hour {
			t.Errorf("after keeping hour %d, the file is as of %v: %v", hours.kept, got.AsOf.Sub(now), err)
		}
	}
}
