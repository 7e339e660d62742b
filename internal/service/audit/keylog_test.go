package audit

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The processor runs an audit of its own, and then uses only keys that went to one file there.
func TestAProcessorCannotChooseWhereItsKeysAreFiled(t *testing.T) {
	var logs [2]*keyLog
	for i := range logs {
		a, err := open(options(history(testnet.Shape{}, 0)))
		if err != nil {
			t.Fatal(err)
		}
		defer a.close()
		logs[i] = a.keys
	}
	const chosen = 1000
	for key := uint64(0); logs[0].shards[0].count() < chosen; key++ {
		before := logs[0].shards[0].count()
		if logs[0].add(0, ledger.KeyOf(key), key); logs[0].shards[0].count() > before {
			logs[1].add(0, ledger.KeyOf(key), key)
		}
	}
	if slices.ContainsFunc(logs[1].shards[:], func(s keyShard) bool { return s.count() > chosen/10 }) {
		t.Error("the same keys share a file in another audit")
	}
}

// No salt can part equal keys. With a pass for each tableful of them, this would read twenty billion records.
func TestAFloodOfOneKeyTakesOnePass(t *testing.T) {
	const count = 200_000
	k, err := openKeyLog(t.TempDir(), nil, newKeySalt())
	if err != nil {
		t.Fatal(err)
	}
	k.table = 1
	for position := range uint64(count) {
		k.add(3, ledger.KeyOf(1), position)
	}
	repeats, done := 0, make(chan error, 1)
	go func() { done <- k.check(func(ledger.ProcessorID, Repeat) { repeats++ }) }()
	select {
	case err := <-done:
		if err != nil || repeats != count-1 {
			t.Errorf("%d repeats, and %v", repeats, err)
		}
	case <-time.After(time.Minute):
		t.Fatal("the check does not end")
	}
}

// One flipped bit gives the saved key of processor 0 to processor 1. Either of them then uses that key.
func TestDamageToSavedKeysNeitherHidesNorInventsARepeat(t *testing.T) {
	for p, from := range []string{"0:1", "1:1"} {
		s, state := testnet.New(testnet.Shape{}).Sealer(), t.TempDir()
		s.Seal(s.Writer(0).Bundle(testnet.Transfer(7, "0:1", "0:2", 5)))
		o := options(s)
		o.State = state
		run(t, o)
		files, _ := filepath.Glob(filepath.Join(state, "keys", "*"))
		record, err := os.ReadFile(files[0])
		if err != nil || len(files) != 1 {
			t.Fatal(files, err)
		}
		record[1] ^= 1
		if err := os.WriteFile(files[0], record, 0o600); err != nil {
			t.Fatal(err)
		}

		s.Seal(s.Writer(ledger.ProcessorID(p)).Bundle(testnet.Transfer(7, from, "0:2", 5)))
		o = options(s)
		o.State = state
		if _, err := Run(t.Context(), o); err == nil || errors.Is(err, ErrRepeatedKeys) || !strings.Contains(err.Error(), files[0]) {
			t.Errorf("processor %d used the key, and the audit says: %v", p, err)
		}
	}
}
