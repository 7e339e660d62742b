package rotation

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newKey() *config.LongTermKey { return config.NewKey(config.Processor).LongTerm() }

func openNew(t *testing.T) *KeyFile {
	file, key := filepath.Join(t.TempDir(), "key"), newKey()
	must(t, key.Write(file))
	r, err := Open(file, key, slog.New(slog.DiscardHandler))
	must(t, err)
	return r
}

func TestOnlyTheHolderOfTheLoggedKeyBeginsARotation(t *testing.T) {
	r := openNew(t)
	_, err := r.generate(ledger.KeyOf(1), newKey().Public())
	if files, _ := filepath.Glob(r.file + ".*"); err == nil || len(files) > 0 {
		t.Errorf("got %v, and the files %v", err, files)
	}
}

func TestAReplacedKeyIsDeletedOnlyIfTheNextReadsItsMemos(t *testing.T) {
	for _, inherits := range []bool{true, false} {
		r, key := openNew(t), ledger.KeyOf(1)
		parent := r.first
		if !inherits {
			parent = newKey()
		}
		next, err := parent.Successor()
		must(t, err)
		must(t, errors.Join(next.Write(r.path(nextSuffix, key)), durable.WriteJSON(r.path(fromSuffix, key), r.first.Public(), 0o600)))
		must(t, r.install(key, r.path(nextSuffix, key)))
		if kept := holds(r.path(displacedSuffix, key), r.first.Public()); kept == inherits {
			t.Errorf("the next key inherits: %t; the old one is kept: %t", inherits, kept)
		}
	}
}

func TestAKeyIsCopiedDespiteTheDraftOfAnEarlierTry(t *testing.T) {
	r := openNew(t)
	for name, left := range map[string]*config.LongTermKey{r.file + ".same": r.first, r.file + ".other": newKey()} {
		must(t, left.Write(name+".new"))
		copied, err := r.copyTo(name)
		if kept := holds(name+".new", left.Public()); err != nil || !holds(copied, r.first.Public()) || kept == (left == r.first) {
			t.Errorf("%s: %v; the draft is kept: %t", name, err, kept)
		}
	}
}

func TestADeputyGetsTheKeyThatTheLogHasNamed(t *testing.T) {
	r, posted, failed := openNew(t), newKey(), newKey()
	for i, next := range []*config.LongTermKey{posted, failed} {
		key := ledger.KeyOf(uint64(i))
		r.later = append(r.later, next)
		must(t, next.Write(r.path(nextSuffix, key)))
		must(t, r.settle(&rotation{key: key, next: next.Public(), secret: next}, posted.Public()))
	}
	if present, _ := r.Signers(); present.Public() != posted.Public() {
		t.Error("it gets another")
	}
}

func TestAKillInTheLastStepLeavesOnlyKeysThatAreNeeded(t *testing.T) {
	for _, c := range []struct{ renamed, inherits bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
		r, key := openNew(t), ledger.KeyOf(1)
		parent := r.first
		if !c.inherits {
			parent = newKey()
		}
		next, err := parent.Successor()
		must(t, err)
		must(t, errors.Join(next.Write(r.path(nextSuffix, key)), durable.WriteJSON(r.path(fromSuffix, key), r.first.Public(), 0o600)))
		if must(t, os.Link(r.file, r.path(displacedSuffix, key))); c.renamed {
			must(t, os.Rename(r.path(nextSuffix, key), r.file))
		}
		again, err := Open(r.file, r.first, r.log)
		if must(t, err); again.resumedNext != nil {
			must(t, again.settle(&rotation{key: key, next: next.Public(), secret: next}, next.Public()))
		}
		kept, _ := filepath.Glob(r.file + displacedSuffix + "*")
		if !holds(r.file, next.Public()) || (len(kept) == 0) != c.inherits {
			t.Errorf("with %+v, it has kept %v", c, kept)
		}
	}
}
