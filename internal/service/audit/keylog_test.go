package audit

import (
	"slices"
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
