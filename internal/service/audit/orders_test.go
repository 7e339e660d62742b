package audit_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// disaster is a log that a restart order has given up from some height on, and the one that stands.
type disaster struct {
	*rand.Rand
	lost, stands *testnet.Sealer
	order        proof.Trust
}

const lostAmount = 777

// drawDisaster may leave up to three amendments in the lost blocks, of which the order follows only some.
func drawDisaster(seed uint64) *disaster {
	d := &disaster{Rand: rand.New(rand.NewPCG(seed, 0))}
	d.lost = testnet.New(testnet.Shape{Committees: 1, Reserves: 3 * d.IntN(2), OpeningBalance: 1 << 20}).Sealer()
	d.lost.Start = time.Now().Add(-time.Hour)
	var key uint64
	pay := func(s *testnet.Sealer, amount int64, blocks int) {
		w := s.Writer(0)
		for range blocks {
			key++
			s.Seal(w.Bundle(testnet.Transfer(key, "0:1", "1:1", amount)))
		}
	}
	pay(d.lost, 1, 1+d.IntN(20))
	kept := d.lost.State.Height()
	pay(d.lost, lostAmount, 1+d.IntN(20))
	for i := range d.IntN(4) {
		a := &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: ledger.Authority, Suspended: i%2 == 0}}}
		if roster := d.lost.State.Roster(); d.IntN(2) == 0 {
			a.Validators = d.lost.Network.NewVoteKeys(roster, 100*(i+1))[:1]
		}
		d.lost.Enact(d.lost.Writer(1), a)
		pay(d.lost, lostAmount, d.IntN(3))
	}
	latest := d.lost.State.Roster()
	d.stands = d.lost.Backup(kept)
	d.order = d.lost.Network.Order(latest.After(d.IntN(len(latest.Amendments)+1)), &d.stands.State.Head().Header)
	d.order.AsOf = time.Now()
	if err := d.stands.State.Obey(d.order.Roster); err != nil {
		panic(err)
	}
	pay(d.stands, 2, 1+d.IntN(50))
	return d
}

// liar is an old disk, or claims the true log later than the others do and serves the lost one.
func (d *disaster) liar() reply {
	old, honest, kind := honestly(d.lost, d.lost.Blocks), honestly(d.stands, d.stands.Blocks), d.IntN(3)
	return func(request wire.Message) (wire.Message, time.Duration) {
		m, wantsBlocks := request.(*wire.GetBlocks)
		switch {
		case kind == 0:
			return restarted(d.lost, d.lost.Blocks)(request)
		case kind == 1, wantsBlocks && m.Count > 1 && m.From <= d.lost.State.Height():
			answer, _ := old(request)
			return answer, 0
		}
		answer, _ := honest(request)
		return answer, 0
	}
}

// fleet has as many liars as may be. The others may be slow, or silent for a while.
func (d *disaster) fleet(t *testing.T) *audit.Network {
	var replies []reply
	for range ledger.Faults(len(d.stands.Network.Identities)) {
		replies = append(replies, d.liar())
	}
	healed, delay := time.Now().Add(time.Duration(d.IntN(3))*7*time.Second), time.Duration(1+d.IntN(3000))*time.Millisecond
	return fleet(t, d.stands, append(replies, func(request wire.Message) (wire.Message, time.Duration) {
		if time.Now().Before(healed) {
			return nil, 0
		}
		answer, _ := honestly(d.stands, d.stands.Blocks)(request)
		return answer, delay
	})...)
}

func (d *disaster) options(t *testing.T, network *audit.Network) audit.Options {
	o := auditOf(d.stands, network.Sources()...)
	if d.IntN(2) == 0 {
		o.Trust = d.order
	}
	o.Entry = func(l *ledger.Logged) {
		if l.Amount == lostAmount {
			t.Errorf("the lost position %d is exported", l.Position)
		}
	}
	return o
}

func eachDisaster(t *testing.T, seeds uint64, test func(*testing.T, *disaster)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, drawDisaster(seed)) }) })
	}
}

func TestWhatAnOrderGaveUpNeitherStopsNorMisleadsAnAudit(t *testing.T) {
	eachDisaster(t, 60, func(t *testing.T, d *disaster) {
		o := d.options(t, d.fleet(t))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		switch d.IntN(3) {
		case 0:
			o.Until = new(d.stands.State.Books().Position)
		case 1:
			o.Follow, o.Progress = true, func(p audit.Progress) {
				if p.Position == d.stands.State.Books().Position {
					cancel()
				}
			}
		}
		if report, err := audit.Run(ctx, o); err != nil || report.LogHash != audit.LogHash(d.stands.State.HeadHash(), d.stands.State.Books().Position) {
			t.Errorf("got %+v and %v", report, err)
		}
	})
}

// The follower is at the order's block, or has read lost ones, when the log is restarted. A liar then serves it the rest of those.
func TestAFollowerGoesOnAfterAnOrderOrNamesIt(t *testing.T) {
	eachDisaster(t, 30, func(t *testing.T, d *disaster) {
		seen, kept := d.order.Since.Height+d.Uint64N(2), d.order.Since.Height
		var restarted atomic.Bool
		switching := func(after reply) reply {
			return func(request wire.Message) (wire.Message, time.Duration) {
				if restarted.Load() {
					return after(request)
				}
				return honestly(d.lost, d.lost.Blocks[:seen])(request)
			}
		}
		o := auditOf(d.stands, fleet(t, d.stands, switching(d.liar()), switching(honestly(d.stands, d.stands.Blocks))).Sources()...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		// Operators need more than some seconds, so the order comes well after the survey that the follower makes every 15 s.
		pause := time.Duration(5500+d.IntN(9000)) * time.Millisecond
		o.Follow, o.Progress = true, func(p audit.Progress) {
			if p.Height > seen && p.Position < ledger.PositionStep {
				t.Errorf("the lost block %d is exported", p.Height)
			} else if p.Position == d.stands.State.Books().Position {
				cancel()
			} else if p.Height == seen {
				time.AfterFunc(pause, func() { restarted.Store(true) })
			}
		}
		report, err := audit.Run(ctx, o)
		if seen == kept && (err != nil || report.Position != d.stands.State.Books().Position) ||
			seen > kept && (!errors.Is(err, audit.ErrGivenUp) || strings.Contains(err.Error(), "validator")) {
			t.Errorf("it had %d blocks, of which %d are kept, and ends with %+v and %v", seen, kept, report, err)
		}
	})
}

func TestAnAuditOfAnOldDiskOrItsExportStopsAtTheOrder(t *testing.T) {
	eachDisaster(t, 8, func(t *testing.T, d *disaster) {
		network := fleet(t, d.stands, honestly(d.lost, d.lost.Blocks), honestly(d.stands, d.stands.Blocks))
		o, raw := d.options(t, network), rawOf(t, d.lost, d.lost.Blocks)
		for _, o.Sources = range [][]audit.Source{network.Sources(0), append(network.Sources(1), fileOf(t, raw))} {
			if err := mustFail(t, o); !errors.Is(err, audit.ErrGivenUp) && len(o.Sources) == 1 {
				t.Error(err)
			}
		}
		o.Trust, o.Sources = d.order, []audit.Source{fileOf(t, raw)}
		if err := mustFail(t, o); !errors.Is(err, audit.ErrGivenUp) {
			t.Error(err)
		}
	})
}

// The anchor lacks the order. The validator that is named has missed it, and the others are out of reach.
func TestAnAuditOfOneOldDiskExportsNothingThatAnOrderGaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := drawDisaster(0)
		network := fleet(t, d.stands, honestly(d.lost, d.lost.Blocks), func(wire.Message) (wire.Message, time.Duration) { return nil, 0 })
		o, exported := auditOf(d.stands, network.Sources(0)...), 0
		o.Until = new(d.lost.State.Books().Position)
		o.Entry = func(l *ledger.Logged) {
			if l.Amount == lostAmount {
				exported++
			}
		}
		_, err := audit.Run(t.Context(), o)
		expected.Require(t, exported == 0, "it exports %d lost payments, and ends with the error %v", exported, err)
	})
}
