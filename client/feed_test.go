package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// follow seals more blocks than a feed can hold, or than are verified at once, and opens a client. It never reaches the present.
func (r *recording) follow(t *testing.T, options func() client.Options) *client.Client {
	for range 300 {
		r.Seal()
	}
	for id := range 4 {
		r.serve(t, id, func(from uint64, send func(wire.Message)) {
			send(r.routes())
			r.updates(from, send)
		})
	}
	o := options()
	o.Genesis, o.Key, o.Landmark = r.Network.Genesis, r.Network.Processors[0], r.Network.Trust().Anchor()
	c, err := client.Open(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func (r *recording) cursorAt(t *testing.T, height uint64) client.Cursor {
	u := proof.NewProver(r.Blocks[height-1]).Update(0, true)
	inner, err := u.Cursor(0)
	if err != nil {
		t.Error(err)
	}
	return client.Cursor{Cursor: inner, Position: u.Header.Position, Roster: u.Header.NextRoster, Time: u.Header.Time}
}

func TestAFeedThatAwaitsAVerdictDoesNotHoldTheClientUp(t *testing.T) {
	t.Parallel()
	r, claim := newRecording(t), testnet.Transfer(2, "1:1", "0:1", 1)
	claim.Returns = 1
	r.Seal(r.Writer(1).Bundle(testnet.Transfer(1, "1:1", "1:2", 1), claim))
	height := r.State.Height()
	c := r.follow(t, func() client.Options {
		return client.Options{Feed: func(news *client.News) error {
			if news.Cursor.Height == height {
				t.Error("the feed got a return that nobody has judged")
			}
			return nil
		}}
	})
	e2e.Eventually(t, "the client to learn every block", func() bool { return c.Progress().Height == height+300 })
}

// Two logs that were sealed side by side show no difference in time or position.
func TestALaggingFeedWaitsForTheHeaderThatTheIndexHas(t *testing.T) {
	t.Parallel()
	for _, otherLog := range []bool{false, true} {
		var fed atomic.Uint64
		r := newRecording(t)
		c := r.follow(t, func() client.Options {
			index, stored := writer.NewMemoryIndex(1), r.cursorAt(t, 290)
			if otherLog {
				stored.Header[0]++
			}
			if err := index.StartAt(stored); err != nil {
				t.Fatal(err)
			}
			return client.KeepingNoNews(client.Options{Index: index, Feed: func(news *client.News) error {
				if want := r.cursorAt(t, fed.Add(1)); news.Cursor != want {
					t.Errorf("the feed got %+v, and not %+v", news.Cursor, want)
				}
				return nil
			}})
		})
		if !otherLog {
			e2e.Eventually(t, "the feed to get every block", func() bool { return fed.Load() == uint64(len(r.Blocks)) })
			continue
		}
		stopped := make(chan error, 1)
		go func() { <-c.Done(); stopped <- c.Close() }()
		if err := awaitError(t, stopped); !errors.Is(err, client.ErrContradicted) || fed.Load() > 0 {
			t.Errorf("the feed got %d blocks of the other log, and the client stopped with %v", fed.Load(), err)
		}
	}
}

// The feed takes a second over each block until the client is at the end, which it would reach after three minutes if it waited.
func TestAFeedThatIsSlowerThanTheLogGetsEveryBlockLater(t *testing.T) {
	t.Parallel()
	var fed atomic.Uint64
	r, learnt := newRecording(t), make(chan struct{})
	c := r.follow(t, func() client.Options {
		return client.KeepingNoNews(client.Options{Feed: func(news *client.News) error {
			if want := r.cursorAt(t, fed.Add(1)); news.Cursor != want {
				t.Errorf("the feed got %+v, and not %+v", news.Cursor, want)
			}
			select {
			case <-time.After(time.Second):
			case <-learnt:
			}
			return nil
		}})
	})
	e2e.Eventually(t, "the client to learn every block", func() bool { return c.Progress().Height == uint64(len(r.Blocks)) })
	if fed.Load() > 100 {
		t.Errorf("the client has waited until the feed had %d blocks", fed.Load())
	}
	close(learnt)
	e2e.Eventually(t, "the feed to get every block", func() bool { return fed.Load() == uint64(len(r.Blocks)) })
}
