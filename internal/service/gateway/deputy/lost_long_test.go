//go:build long

package deputy_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/deputy"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// heldIndex keeps its client learning until it is released.
type heldIndex struct {
	client.Index
	released chan struct{}
}

func (x heldIndex) Put(records []writer.Record, at client.Cursor) error {
	<-x.released
	return x.Index.Put(records, at)
}

// The gateway's own client goes on learning during the disaster, or long after it.
func TestADeputyThatHasAnsweredFromALostBlockEndsItsGateway(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ lost, ownFirst bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=10", func(t *testing.T, f *memfleet.Fleet) {
				payment := func() []ledger.Entry {
					e := testnet.Transfer(0, "0:1", "1:1", 1)
					e.Key = client.NewKey()
					return []ledger.Entry{e}
				}
				earlier := f.Client(0, client.Options{})
				if _, err := earlier.Commit(t.Context(), payment()...); errors.Join(err, earlier.Close()) != nil {
					t.Fatal(err)
				}
				index := heldIndex{writer.NewMemoryIndex(1), make(chan struct{})}
				release := sync.OnceFunc(func() { close(index.released) })
				defer release()
				own := f.Client(0, client.Options{Index: index})
				key, err := config.LoadKey(f.Dir.ProcessorKey(0))
				if err != nil {
					t.Fatal(err)
				}
				clients := deputy.Start(own, func() (*client.Client, error) {
					dial := f.HTTP.Transport.(*http.Transport).DialContext
					return client.Open(client.Options{Genesis: f.Genesis, Key: key.Private(), Dial: dial, Horizon: deputy.Horizon})
				}, slog.New(slog.DiscardHandler))
				defer clients.Stop()
				time.Sleep(5 * time.Second)
				var backups []string
				for _, v := range f.Validators {
					backups = append(backups, v.BackUp())
					v.Start()
					time.Sleep(3 * time.Second)
				}
				if results, err := clients.BeginCommit(t.Context(), time.Time{}, payment())(); err != nil || own.Progress().State != client.Learning {
					t.Fatal(results, err)
				}
				for i, v := range f.Validators {
					if v.Stop(); c.lost {
						v.Restore(backups[i])
					}
				}
				if c.ownFirst {
					release()
				}
				f.RestartLog()
				time.Sleep(20 * time.Second)
				release()
				time.Sleep(20 * time.Second)
				ended := false
				select {
				case <-clients.Failed():
					ended = true
				default:
				}
				if clients.Foremost() != own {
					t.Error("the deputy is still there")
				}
				if clients.Stop(); ended != c.lost || errors.Is(clients.Failure(), client.ErrContradicted) != c.lost {
					t.Errorf("it has ended: %t, with %v", ended, clients.Failure())
				}
			})
		})
	}
}

type sharingSeals struct {
	client.Index
	writer.SealKeeper
}

// The gateway's own client sees no lost block, and meets the new log only once that is higher than the deputy's seal.
func TestADeputysSealThatAnOrderGaveUpStopsEveryStart(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{true, false} {
		t.Run(fmt.Sprint("lost ", lost), func(t *testing.T) {
			memfleet.Test(t, "--committees=1 --committee-size=4 --processors=2 --accounts=10", func(t *testing.T, f *memfleet.Fleet) {
				key, err := config.LoadKey(f.Dir.ProcessorKey(0))
				seals, failure := logcache.OpenSeal(filepath.Join(t.TempDir(), "seal"), ledger.NewRoster(f.Genesis).Network)
				if err = errors.Join(err, failure); err != nil {
					t.Fatal(err)
				}
				open := func(index client.Index) *client.Client {
					dial := f.HTTP.Transport.(*http.Transport).DialContext
					c, err := client.Open(client.Options{Genesis: f.Genesis, Key: key.Private(), Dial: dial, Index: sharingSeals{index, seals}})
					if err != nil {
						t.Fatal(err)
					}
					return c
				}
				time.Sleep(5 * time.Second)
				index := heldIndex{writer.NewMemoryIndex(1), make(chan struct{})}
				release := sync.OnceFunc(func() { close(index.released) })
				defer release()
				own := open(index)
				var backups []string
				for _, v := range f.Validators {
					time.Sleep(3 * time.Second)
					backups = append(backups, v.BackUp())
					v.Start()
				}
				second := open(writer.NewMemoryIndex(2))
				if _, err := second.Commit(t.Context(), testnet.Transfer(1, "0:1", "1:1", 1)); errors.Join(err, second.Close()) != nil {
					t.Fatal(err)
				}
				for i, v := range f.Validators {
					if v.Stop(); lost {
						v.Restore(backups[i])
					}
				}
				f.RestartLog()
				time.Sleep(time.Minute)
				release()
				time.Sleep(20 * time.Second)
				first := own.Close()
				again := open(writer.NewMemoryIndex(3))
				time.Sleep(20 * time.Second)
				if err := again.Close(); errors.Is(err, client.ErrContradicted) != lost || errors.Is(first, client.ErrContradicted) != lost {
					t.Errorf("the client ends with %v, and its next start with %v", first, err)
				}
			})
		})
	}
}
