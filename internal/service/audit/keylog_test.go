package audit

import (
	"cmp"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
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
	var uses []use
	for key := uint64(0); len(uses) < chosen; key++ {
		uses = append(uses, logs[0].salt.deal([]use{useOf(0, ledger.KeyOf(key), key)}).of(0)...)
	}
	for shard := range keyShards {
		if len(logs[1].salt.deal(uses).of(shard)) > chosen/10 {
			t.Error("the same keys share a file in another audit")
		}
	}
}

func newKeyLog(t testing.TB, state string, saved *progress) *keyLog {
	k, err := openKeyLog(state, cmp.Or(saved, &progress{KeySalt: newKeySalt()}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = k.close() })
	return k
}

// repeatsAfter adds uses, and returns all repeats so far.
func repeatsAfter(t testing.TB, k *keyLog, uses ...use) []Repeats {
	for some := range slices.Chunk(uses, 10_000) {
		if err := k.add(k.salt.deal(some)); err != nil {
			t.Error(err)
		}
	}
	all, _, err := k.check()
	if err != nil {
		t.Error(err)
	}
	return all
}

// No salt can part equal keys, so they must take no room in the runs.
func TestAFloodOfOneKeyTakesOnePass(t *testing.T) {
	const count = 200_000
	k, uses := newKeyLog(t, t.TempDir(), nil), make([]use, count)
	k.batch = 1
	for i := range uses {
		uses[i] = useOf(3, ledger.KeyOf(1), uint64(i+1))
	}
	done := make(chan []Repeats, 1)
	go func() { done <- repeatsAfter(t, k, uses...) }()
	select {
	case all := <-done:
		if kept := countOf(slices.Concat(k.shards[:]...)); len(all) != 1 || all[0].Count != count-1 || kept != 1 {
			t.Errorf("%d keys are kept, and the repeats are %v", kept, all)
		}
	case <-time.After(time.Minute):
		t.Fatal("the check does not end")
	}
}

func TestKeyLogIsExactAcrossTablesAndFiles(t *testing.T) {
	const count = 1_000_000
	k, uses := newKeyLog(t, t.TempDir(), nil), make([]use, count)
	k.batch = count / 20
	for i := range uses {
		uses[i] = useOf(3, ledger.KeyOf(uint64(i+1)), uint64(i+1))
	}
	if got := repeatsAfter(t, k, append(uses, useOf(4, ledger.KeyOf(1), count+1), useOf(3, ledger.KeyOf(0), count+2))...); got != nil {
		t.Fatalf("distinct keys gave %v", got)
	}
	for i := range uses {
		uses[i].position += 2 * count
	}
	if got := repeatsAfter(t, k, uses...); len(got) != 1 || got[0].Count != count || got[0].Listed[9] != (Repeat{ledger.KeyOf(10), 2*count + 10, 10}) {
		t.Errorf("every key again gave %v", got)
	}
}

// After some rounds the keys are saved, and after some others the program is lost with all that it has not saved.
func TestKeyLogAgreesWithAMapThroughSavesAndCrashes(t *testing.T) {
	random, state, salt := rand.New(rand.NewPCG(1, 2)), t.TempDir(), newKeySalt()
	saved, err := json.Marshal(progress{KeySalt: salt})
	var k *keyLog
	var unsaved []use
	var want []Repeats
	firsts, position := map[use]uint64{}, uint64(0)
	for round := 0; round < 40 && err == nil; round++ {
		if round%7 == 0 {
			var p progress
			err = json.Unmarshal(saved, &p)
			if k != nil {
				_ = k.close()
			}
			k = newKeyLog(t, state, &p)
			k.batch = 4000 // so that merges are left running
			repeatsAfter(t, k, unsaved...)
		}
		uses := make([]use, 1<<random.IntN(15))
		for i := range uses {
			n := random.Uint64N(200_000)
			key := use{high: n % 3 * n * 0x9e3779b97f4a7c15, low: n, processor: ledger.ProcessorID(random.IntN(3))}
			position++
			if first, seen := firsts[key]; seen {
				want = addRepeat(want, key.processor, Repeat{ledger.Key(key.append(nil)), position, first})
			} else {
				firsts[key] = position
			}
			uses[i], uses[i].position = key, position
		}
		if unsaved = append(unsaved, uses...); !reflect.DeepEqual(repeatsAfter(t, k, uses...), want) {
			t.Fatalf("in round %d the repeats are not %v", round, want)
		}
		if round%9 == 3 {
			if round%2 == 0 {
				k.finishMerges()
				repeatsAfter(t, k)
			}
			runs, synced := k.sync()
			saved, err = json.Marshal(progress{KeySalt: salt, KeyRuns: runs, Repeats: want})
			if unsaved, err = nil, errors.Join(synced, err, k.prune()); round%2 == 0 && len(keyFilesIn(k.dir)) != len(slices.Concat(runs...)) {
				t.Fatal("files are left that no run needs")
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

// A month of checks, one every half minute.
func TestRunsStayFewAndKeysAreSeldomCopied(t *testing.T) {
	const checks, fresh = 86_400, 23_000
	for _, shard := range []int{0, 21, keyShards - 1} {
		var runs []keyRun
		var written int64
		most := 0
		for range checks {
			kept := runsToKeep(shard, runs, fresh)
			runs = append(runs[:kept], keyRun{Count: countOf(runs[kept:]) + fresh})
			written, most = written+runs[kept].Count, max(most, len(runs))
		}
		if most > 27 || written > 10*checks*fresh {
			t.Errorf("shard %d had %d runs, and wrote each key %d times", shard, most, written/checks/fresh)
		}
	}
}

func TestKeysThatC7b185cSavedAreStillKnown(t *testing.T) {
	state := t.TempDir()
	copied := os.CopyFS(state, os.DirFS("testdata/c7b185c/state"))
	head, err := readRecord(strings.NewReader(read(t, progressIn(state))))
	var saved progress
	log, opened := OpenFile("testdata/c7b185c/log.raw")
	if err := errors.Join(copied, err, opened, json.Unmarshal(head, &saved)); err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	var again []use
	var want []Repeats
	for b, err := log.Block(t.Context(), 1); err == nil; b, err = log.Block(t.Context(), b.Header.Height+1) {
		b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Position <= saved.Totals.Position && l.Kind != ledger.Generation && l.Kind != ledger.Lapse {
				again = append(again, useOf(l.Processor, l.Key, 1000+l.Position))
				want = addRepeat(want, l.Processor, Repeat{l.Key, 1000 + l.Position, l.Position})
			}
		})
	}
	if got := repeatsAfter(t, newKeyLog(t, state, &saved), again...); want == nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// One flipped bit changes the saved key of processor 0. It or another processor then uses that key.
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
