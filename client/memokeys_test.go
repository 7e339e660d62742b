package client

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func idleClient(t *testing.T) *Client {
	c := clientOf(&session{running: t.Context(), memoLag: time.Second})
	c.trust.Store(new(testnet.New(testnet.Shape{Protocol: ledger.Protocol4}).Trust()))
	c.feedStuck.Store(new(make(chan struct{})))
	return c
}

func TestAMemoIsTriedOnlyWithTheKeysOfItsTime(t *testing.T) {
	c := idleClient(t)
	for i := range 200 {
		c.memoChanges = append(c.memoChanges, ledger.MemoChange{Processor: 1, Key: keys.MemoPublic{byte(i)}})
		c.progress = Progress{State: Standby, Position: uint64(10 * i)}
		c.countMemoKeys()
	}
	for i := range 200 {
		if tried := c.MemoKeysAt(1, uint64(10*i+5)); !slices.Contains(tried, keys.MemoPublic{byte(i)}) || len(tried) > 200-i+formerMemoKeys {
			t.Fatalf("after key %d, %d are tried", i, len(tried))
		}
	}
}

// Each memo that is opened under a new key has cost a key agreement.
func TestMemosUnderMadeUpKeysCostOnlyTheirSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random, own := idleClient(t), rand.New(rand.NewPCG(1322, 0)), keys.MemoFromSeed([32]byte{1})
		c.held.keys, c.signers = []*keys.MemoPrivate{own}, nil
		opens := func(sender ledger.ProcessorID, seed uint64) bool {
			from := keys.MemoFromSeed(canon.Sum("a key", binary.BigEndian.AppendUint64(nil, seed)))
			l := ledger.Logged{Processor: sender, Position: 1, Entry: ledger.Entry{Key: NewKey()}}
			if sender == 3 {
				c.memoChanges = append(c.memoChanges, ledger.MemoChange{Processor: sender, Key: from.Public()})
			}
			text, err := from.Encrypt(own.Public(), c.memoContext(sender, l.Key), []byte("text"))
			if err != nil {
				t.Fatal(err)
			}
			public := from.Public()
			l.Memo = memoMark + ledger.Memo(public[:]) + ledger.Memo(text)
			c.OpenMemo(&l)
			return l.Memo == "text" && !l.RawMemo
		}
		madeUp := 0
		for range 3 * strangeKeys / 2 {
			if opens(1, random.Uint64()) {
				madeUp++
			}
			if !opens(2, random.Uint64N(3)) || !opens(3, random.Uint64()) {
				t.Fatal("a memo under one of a few keys, or under one that is logged, stays raw")
			}
		}
		if time.Sleep(time.Second); madeUp != strangeKeys || !opens(1, random.Uint64()) {
			t.Errorf("%d made-up keys were agreed with, or none after a pause", madeUp)
		}
	})
}

type oneChangeAtEachPosition struct{ History }

func (oneChangeAtEachPosition) MemoChangesBefore(position uint64) int { return int(position) - 1 }

func (oneChangeAtEachPosition) MemoChangesThrough(position uint64) int { return int(position) }

func TestAMemoFromBeforeTheStartIsTriedOnlyWithTheKeysOfItsTime(t *testing.T) {
	c := idleClient(t)
	c.options.History = oneChangeAtEachPosition{}
	for i := range 200 {
		c.memoChanges = append(c.memoChanges, ledger.MemoChange{Processor: 1, Key: keys.MemoPublic{byte(i)}})
	}
	if tried := c.MemoKeysAt(1, 200); !slices.Contains(tried, keys.MemoPublic{198}) || len(tried) != 1+formerMemoKeys {
		t.Errorf("%d are tried", len(tried))
	}
	if tried := c.MemoKeysAt(1, 2); !slices.Contains(tried, keys.MemoPublic{0}) || len(tried) > 2*formerMemoKeys {
		t.Errorf("before many later keys, %d are tried", len(tried))
	}
}

func TestAnAmendmentOfAProcessorsKeyIsPendingUntilNoPayerCanMissIt(t *testing.T) {
	c, a := idleClient(t), ledger.Amendment{ProcessorKeys: []ledger.ProcessorKey{{Processor: 1}}}
	for since, want := range map[time.Duration]Status{c.memoLag: Pending, c.memoLag + 1: Committed} {
		results := []Result{{Status: Committed, Outcome: ledger.Posted, Position: 1}}
		c.progress.Time = int64(since)
		if err := c.settleKeys(atOnce(), replacingKeys([]ledger.Entry{a.Entry(ledger.Key{})}), results); results[0].Status != want || (err != nil) != (want == Pending) {
			t.Errorf("after %v it is %v, with the error %v", since, results[0].Status, err)
		}
	}
}

func TestPendingMemosAreBoundedInBytes(t *testing.T) {
	b, backlogs := inbox{most: 1 << 20}, new([3]Backlog)
	memos := slices.Repeat([]ledger.Entry{{Memo: ledger.Memo(make([]byte, 1<<10))}}, 1<<10)
	for i, want := range []int{16, 16, 0} {
		taken := 0
		for taken < 100 && !errors.Is(b.put(time.Time{}, &backlogs[i], nil, memos, nil), ErrOverloaded) {
			taken++
		}
		if err := b.put(time.Time{}, &backlogs[i], nil, make([]ledger.Entry, 1), nil); taken != want || err != nil {
			t.Errorf("backlog %d took %d MiB, and then a plain entry got %v", i, taken, err)
		}
	}
	if err := b.put(time.Time{}, &backlogs[2], nil, memos[:1], nil); err != nil {
		t.Errorf("others' memos shut out a single one: %v", err)
	}
}
