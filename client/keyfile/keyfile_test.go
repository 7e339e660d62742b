package keyfile_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/keyfile"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
)

func TestARotatedKeyStillHasTheMemoKeyOfTheRoster(t *testing.T) {
	first, file := config.NewKey(config.Processor), filepath.Join(t.TempDir(), "key")
	next, err := first.LongTerm().Successor()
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
