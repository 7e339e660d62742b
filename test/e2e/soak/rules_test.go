package soak

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// story is one transfer as the log, its payer and both gateways' streams tell it, and a balance that was read afterwards.
type story struct {
	rows   []row
	answer api.Result
	events [2]api.Event
	read   reading
}

func (s *story) verdict() (wrong []error) {
	// A judge that waits for what never comes is stopped by its first complaint.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	j := newJudge(func(err error) { wrong = append(wrong, err); cancel() })
	c := transferClaim(api.Transfer{Key: ledger.Key{15: 1}, From: ledger.Account{Index: 1}, To: ledger.Account{Processor: 1, Index: 2}, Amount: 5})
	j.expect(0, c)
	c.settle(s.answer)
	for p := range s.events {
		j.hear(ctx, ledger.ProcessorID(p), &s.events[p])
	}
	j.saw("balances", ledger.Account{Index: 1}, s.read)
	for _, r := range s.rows {
		j.admit(ctx, &r)
	}
	if !j.settled() {
		wrong = append(wrong, errPending)
	}
	return append(wrong, j.wrongReadings()...)
}

func TestTheJudgeNoticesEachKindOfWrongAnswer(t *testing.T) {
	for name, doctor := range map[string]func(*story){
		"nothing":              func(*story) {},
		"a wrong position":     func(s *story) { s.answer.Position++ },
		"a wrong outcome":      func(s *story) { s.answer.Outcome = "expired" },
		"a wrong time":         func(s *story) { s.answer.Time = s.answer.Time.Add(1) },
		"a lost transfer":      func(s *story) { s.rows = nil },
		"a transfer twice":     func(s *story) { s.rows = append(s.rows, s.rows[0]) },
		"another payee":        func(s *story) { s.rows[0].to, s.events[0].To.Index, s.events[1].To.Index = "1:3", 3, 3 },
		"a missed event":       func(s *story) { s.events[1].Position++ },
		"a stale balance":      func(s *story) { s.read.balance = openingBalance },
		"a balance from later": func(s *story) { s.read.position-- },
	} {
		now := time.Unix(1e9, 0)
		event := api.Event{Position: 7, Time: now, From: ledger.Account{Index: 1}, To: ledger.Account{Processor: 1, Index: 2}, Amount: 5}
		s := story{
			rows:   []row{{position: 7, time: now, processor: "0", kind: "transfer", key: "1", from: "0:1", to: "1:2", amount: 5, outcome: "posted"}},
			answer: api.Result{Key: ledger.Key{15: 1}, Status: api.Committed, Position: 7, Outcome: "posted", Time: now},
			events: [2]api.Event{event, event},
			read:   reading{7, openingBalance - 5},
		}
		doctor(&s)
		if wrong := s.verdict(); (len(wrong) == 0) != (name == "nothing") {
			t.Errorf("with %s, the judge found %v", name, wrong)
		}
	}
}

func TestGrowthIsToldFromNoise(t *testing.T) {
	for name, value := range map[string]func(i int) float64{
		"steady: teeth":              func(i int) float64 { return float64(40 + i%20) },
		"steady: a cache that fills": func(i int) float64 { return float64(min(i, 80)) },
		"steady: spikes and gaps":    func(i int) float64 { return []float64{40, 40, 40, math.NaN(), float64(i)}[i%5] },
		"a file for every epoch":     func(i int) float64 { return float64(30 + i) },
		"a file for every fault":     func(i int) float64 { return float64(30 + i/3) },
		"no values at the end":       func(i int) float64 { return []float64{40, math.NaN()}[2*i/samples] },
	} {
		s := series{gauge: files}
		for i := range samples {
			s.values = append(s.values, value(i))
		}
		if early, late, grew := s.growth(); grew == strings.HasPrefix(name, "steady") {
			t.Errorf("%s: from %v to %v, growth is %t", name, early, late, grew)
		}
	}
}
