package keyfile_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
)

// rotatedUnderProtocol3 returns the next key as an older release made it, which has inherited the memo key.
func rotatedUnderProtocol3(t *testing.T, first *config.Key) *config.LongTermKey {
	seed, err := keys.MemoSeed(first.Private())
	if err != nil {
		t.Fatal(err)
	}
	next := config.NewKey(config.Processor)
	next.MemoSeed = seed[:]
	return next.LongTerm()
}

func TestARotatedKeyStillHasTheMemoKeyOfTheRoster(t *testing.T) {
	first, file := config.NewKey(config.Processor), filepath.Join(t.TempDir(), "key")
	if err := rotatedUnderProtocol3(t, first).Write(file); err != nil {
		t.Fatal(err)
	}
	loaded, err := keyfile.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	before, errBefore := client.MemoKeyOf(first.Private())
	after, errAfter := client.MemoKeyOf(loaded)
	if err := errors.Join(errBefore, errAfter); err != nil || before.Public() != after.Public() {
		t.Errorf("the memo keys differ, with the error %v", err)
	}
}

func TestAKeyFileKeepsEveryMemoKeyAcrossTheSwitch(t *testing.T) {
	founding, file := config.NewKey(config.Processor), filepath.Join(t.TempDir(), "key")
	key := rotatedUnderProtocol3(t, founding)
	first, err := founding.LongTerm().Memo()
	for i := 1; i < 100 && err == nil; i++ {
		key, err = key.Successor()
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := key.Write(file); err != nil {
		t.Fatal(err)
	}
	loaded, err := keyfile.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	if all, err := keys.MemoKeysOf(loaded); len(all) != 100 || all[99].Public() != first.Public() || all[0].Public() == first.Public() {
		t.Errorf("it has %d memo keys, or the first is out of place, with the error %v", len(all), err)
	}
}
