package follow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func fetcherAmong(committees int, seed byte) *Fetcher {
	e := env.New(testnet.Start, env.Config{Founding: testnet.New(testnet.Shape{Committees: committees, Size: 7}).Roster, Seed: [32]byte{seed}})
	head := NewHead(e)
	peers := NewPeers(e, head)
	return NewFetcher(e, peers, NewSources(e, head, peers, nil))
}

// fetchAll fetches some things one after another, from validators that each take some time. It returns how many it has asked.
func fetchAll(f *Fetcher, things int, takes func(ledger.ValidatorID) time.Duration) (asked int) {
	for range things {
		question := func(request uint64) wire.Message { return &wire.GetBlocks{Request: request} }
		x, due := &Fetch{Question: question, Accept: func(wire.Message) error { return nil }, Patience: f.env.Unit}, map[ledger.ValidatorID]time.Time{}
		for done := false; !done; f.env.BeginStep(f.env.Now.Add(10 * time.Millisecond)) {
			for _, id := range f.peers.Roster().Fleet {
				if at, is := due[id]; is && !f.env.Now.Before(at) {
					x.Hear(id, &wire.Blocks{})
				}
			}
			_, done = f.Step(x)
			effects, _ := f.env.EndStep()
			for _, e := range effects.Send {
				id := ledger.ValidatorID(e.To.ID)
				due[id], asked = f.env.Now.Add(takes(id)), asked+1
			}
		}
	}
	return asked
}

func TestFewAreAskedForOneThingWhenAllAreSlow(t *testing.T) {
	const things = 60
	for seed := range byte(10) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		usual := 600*time.Millisecond + time.Duration(random.Int64N(int64(3*time.Second)))
		asked := fetchAll(fetcherAmong(8, seed), things, func(ledger.ValidatorID) time.Duration {
			return usual*3/4 + time.Duration(random.Int64N(int64(usual/2)))
		})
		if asked > things*7/4 {
			t.Errorf("where each needs about %v, it asked %d for %d things", usual, asked, things)
		}
	}
}

// Each liar either crawls or never answers. A fetch that knew no slowness would wait a unit for each that it picks: half a unit in the mean.
func TestLiarsCannotMakeAFetchPatient(t *testing.T) {
	const things, quick = 300, 30 * time.Millisecond
	for seed := range byte(10) {
		f, random := fetcherAmong(8, seed), rand.New(rand.NewPCG(uint64(seed), 0))
		began, crawl := f.env.Now, time.Duration(random.Int64N(int64(8*f.env.Unit)))
		fetchAll(f, things, func(id ledger.ValidatorID) time.Duration {
			if id%3 != 2 {
				return quick
			} else if id%2 == 0 {
				return max(crawl, f.Usual("GetBlocks")*9/10)
			}
			return time.Hour
		})
		if each := f.env.Now.Sub(began) / things; each > quick+f.env.Unit*3/4 {
			t.Errorf("among liars that take %v, each thing took %v", crawl, each)
		}
	}
}
