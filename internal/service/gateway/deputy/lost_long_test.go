//go:build long

package deputy_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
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
