package memos

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/keys"
)

func TestATaggerComesBackToAnEmptiedFolder(t *testing.T) {
	dir, held := t.TempDir(), []*keys.MemoPrivate{keys.MemoFromSeed([32]byte{1: 1})}
	f, _, err := OpenTaggers(dir, slog.Default())
	if err := errors.Join(err, f.Keep([]keys.Tagger{held[0].Tagger()}), os.RemoveAll(dir), f.Keep(nil)); err != nil {
		t.Fatal(err)
	}
	if _, kept, err := OpenTaggers(dir, slog.Default()); !slices.Equal(kept, []keys.Tagger{held[0].Tagger()}) {
		t.Errorf("it has %d, and the error %v", len(kept), err)
	}
}
