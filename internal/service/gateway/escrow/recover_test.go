package escrow_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/escrow"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/memos"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// service is that of a gateway of processor 0 on an empty folder, with the key that its file has now.
func service(t *testing.T, f *memfleet.Fleet) *escrow.Service {
	log := slog.New(slog.DiscardHandler)
	store, err := history.Open(t.TempDir(), history.Options{Genesis: f.Genesis, Logger: log})
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	c := f.Client(0, client.Options{History: store, Feed: store.Append, RawFeed: true})
	keyring := &memos.Keyring{Network: f.Genesis.Hash(), Own: c.OwnMemoKeys, Known: c.MemoKeysAt, Kept: c.Taggers}
	must(t, c.Acquire(t.Context()))
	return &escrow.Service{Memos: keyring, View: &view.View{Genesis: f.Genesis, Network: keyring.Network, Client: c, History: store, Logger: log}}
}

// takeSign has a caller take the key of processor 0's sign.
func takeSign(t *testing.T, s *escrow.Service) {
	own, authority := s.Client.MemoKeys(0)[0], s.Client.MemoKeys(ledger.Authority)[0]
	sign := iso20022.KeyLike(ledger.Key{}, canon.Sum("tagger-sign", own[:], authority[:]))
	_, err := s.Client.Commit(t.Context(), ledger.Entry{Key: sign, To: ledger.Account{Processor: 1}, Amount: 1})
	must(t, err)
}

// loseKeyBehindATakenSign does that before the deposit, and then replaces that processor's key.
func loseKeyBehindATakenSign(t *testing.T, f *memfleet.Fleet) {
	s := service(t, f)
	takeSign(t, s)
	must(t, s.AwaitDeposit(t.Context()))
	loseKey(t, f, s)
}

func loseKey(t *testing.T, f *memfleet.Fleet, s *escrow.Service) {
	must(t, s.Client.Close())
	folder, name := founding.Folder(t.TempDir()), f.Genesis.Processors[0].Name
	member, err := folder.Generate(founding.Member{Role: founding.Processor, Party: ledger.Party{Name: name}, Network: s.Network}, folder.Descriptor(), "")
	must(t, err)
	f.Enact(founding.Changes{RekeyProcessors: []founding.Member{member}})
	key, err := os.ReadFile(folder.KeyFile(founding.Processor, name))
	must(t, errors.Join(err, os.WriteFile(f.Dir.ProcessorKey(0), key, 0o600)))
	time.Sleep(5 * time.Second)
}

// interrupted calls a function before one of the waits that are made under it.
type interrupted struct {
	context.Context
	left   atomic.Int64 // of the waits before that one
	action func()
}

func (c *interrupted) Done() <-chan struct{} {
	if c.left.Add(-1) == -1 {
		c.action()
	}
	return c.Context.Done()
}

// Whenever the release comes, a search must end with the tagger or with an error. Otherwise a used identifier would seem free.
func TestAReleaseAtAnyPointOfASearchPassesForNoLackOfADeposit(t *testing.T) {
	for wait, came := int64(0), true; came; wait++ {
		t.Run(fmt.Sprint("before wait ", wait), func(t *testing.T) {
			came = false
			memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=100 --epoch=2s", func(t *testing.T, f *memfleet.Fleet) {
				loseKeyBehindATakenSign(t, f)
				s := service(t, f)
				stop := s.Start() // it reads the log again, and finds the deposit that no sign follows
				time.Sleep(3*time.Second + time.Millisecond)
				stop()
				ctx := &interrupted{Context: t.Context(), action: func() {
					came = true
					f.Gateway(ledger.Authority, gateway.Config{})
					time.Sleep(5 * time.Second)
				}}
				ctx.left.Store(wait)
				err := s.Recover(ctx)
				if _, lost, _ := s.Taggers(); err == nil && len(lost) > 0 {
					t.Fatal("it takes the tagger for one that was never deposited")
				}
				if err = s.Recover(t.Context()); (err == nil) != came {
					t.Errorf("the next search ends with the error %v; the release has come: %t", err, came)
				} else if !came && wait == 0 {
					t.Error("the search has made no wait")
				}
			})
		})
	}
}
