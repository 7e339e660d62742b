package anchors_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The file's date is true if this clock is slow, and false if an earlier one was fast.
func TestAnAnchorThatIsDatedAheadIsRenewedAndNotLost(t *testing.T) {
	founding := proof.Trust{Roster: testnet.New(testnet.Shape{Committees: 1}).Roster}
	synctest.Test(t, func(t *testing.T) {
		path, now, log := filepath.Join(t.TempDir(), "roster.json"), time.Now(), slog.New(slog.DiscardHandler)
		for _, hours := range []time.Duration{48, -1, 0} {
			if err := anchors.Renew(path, proof.Trust{Roster: founding.Roster, AsOf: now.Add(hours * time.Hour)}); err != nil {
				t.Fatal(err)
			}
		}
		for range 2 {
			if got, err := anchors.Load(founding, log, path); err != nil || !got.AsOf.Equal(time.Now()) {
				t.Errorf("at %v it is as of %v: %v", time.Now(), got.AsOf, err)
			}
			time.Sleep(48 * time.Hour)
		}
	})
}

func TestAnAnchorNeverGoesBack(t *testing.T) { synctest.Test(t, anchorNeverGoesBack) }

func anchorNeverGoesBack(t *testing.T) {
	roster, now := testnet.New(testnet.Shape{Committees: 1}).Roster, time.Now().Truncate(time.Second)
	path := filepath.Join(t.TempDir(), "roster.json")
	if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, hours := range []struct{ kept, want time.Duration }{{-2, -2}, {-3, -2}, {0, 0}, {48, 48}} {
		keeper := anchors.Keeper{Path: path, Log: slog.New(slog.DiscardHandler)}
		keeper.Keep(proof.Trust{Roster: roster, AsOf: now.Add(hours.kept * time.Hour)})
		text, _ := anchors.ReadText(path)
		got, err := proof.Trust{Roster: roster}.WithJSON(nil, text, now.Add(48*time.Hour))
		if err != nil || got.AsOf.Sub(now) != hours.want*time.Hour {
			t.Errorf("after keeping hour %d, the file is as of %v: %v", hours.kept, got.AsOf.Sub(now), err)
		}
	}
	// A date that is ahead moves to a file of its own, where the next start must find it.
	keeper := anchors.Keeper{Path: path, Log: slog.New(slog.DiscardHandler)}
	keeper.Keep(proof.Trust{Roster: roster, AsOf: now})
	time.Sleep(48 * time.Hour)
	if got, err := anchors.Load(proof.Trust{Roster: roster}, keeper.Log, path); err != nil || got.AsOf.Sub(now) != 48*time.Hour {
		t.Errorf("after keeping hour 0 again, a start is as of %v: %v", got.AsOf.Sub(now), err)
	}
}

func TestTwoStartsOnAClockBeforeGenesisLoseNoDate(t *testing.T) {
	founding := proof.Trust{Roster: testnet.New(testnet.Shape{Committees: 1}).Roster}
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "roster.json")
		for _, hours := range []time.Duration{48, 24, 24} {
			if err := anchors.Renew(path, proof.Trust{Roster: founding.Roster, AsOf: time.Now().Add(hours * time.Hour)}); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(48 * time.Hour)
		if got, err := anchors.Load(founding, slog.New(slog.DiscardHandler), path); err != nil || !got.AsOf.Equal(time.Now()) {
			t.Errorf("at %v it is as of %v: %v", time.Now(), got.AsOf, err)
		}
	})
}

func TestAnAnchorThatIsDeletedIsWrittenAgain(t *testing.T) {
	roster, path := testnet.New(testnet.Shape{Committees: 1}).Roster, filepath.Join(t.TempDir(), "roster.json")
	synctest.Test(t, func(t *testing.T) {
		keeper, trust := anchors.Keeper{Path: path, Log: slog.New(slog.DiscardHandler)}, proof.Trust{Roster: roster, AsOf: time.Now()}
		keeper.Keep(trust)
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
		for _, moves := range []bool{false, true} {
			for range 60 {
				if time.Sleep(time.Second); moves {
					trust.AsOf = time.Now()
				}
				keeper.Keep(trust)
			}
			if _, err := os.Stat(path); (err == nil) != moves {
				t.Errorf("that the log moves is %t, and that the anchor is back after a minute is %t", moves, err == nil)
			}
		}
	})
}
