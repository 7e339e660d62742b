package keyfile_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestARotatedKeyStillHasTheMemoKeyOfTheRoster(t *testing.T) {
	first, file := config.NewKey(config.Processor), filepath.Join(t.TempDir(), "key")
	next, err := first.LongTerm().Successor(ledger.Protocol3)
	if err != nil {
		t.Fatal(err)
	}
	if err := next.Write(file); err != nil {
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
	key, file := config.NewKey(config.Processor).LongTerm(), filepath.Join(t.TempDir(), "key")
	first, err := key.Memo()
	for i := 0; i < 100 && err == nil; i++ {
		key, err = key.Successor(ledger.Protocol3 + ledger.Protocol(min(i, 1)))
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
