package payfile

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
)

// This file paces holds. One that its payee does not reach within the time limit lapses, and has spent its identifier. So a payee gets
// one hold at first, and then only as many as it would answer in good time if it took them one by one.

const (
	usualWave = 100
	// watchEvery is the wait of a request that has holds, and so how closely a payee's time is known.
	watchEvery = time.Second
)

// payee is what a processor, or one bank there, has shown of its pace.
type payee struct {
	most    int           // holds in one wave
	fastest time.Duration // its quickest answer

	sent, answered int           // in this wave
	took           time.Duration // until its last hold ended
}

// endWave sizes the next so that it would end halfway between the payee's quickest answer and the limit.
func (p *payee) endWave(limit time.Duration) {
	target := (p.fastest + limit) / 2
	switch {
	case p.took == 0: // it got no new hold
	case p.answered == 0: // no pace helps one that is away, and it must not hold up the file
		p.most = max(p.most, 2*p.sent)
	case p.took > target:
		p.most = scaled(p.answered, p.took, target)
	default:
		p.most = max(p.most, scaled(p.answered, p.took, target))
	}
	p.sent, p.answered, p.took = 0, 0, 0
}

// waves pays a file that has holds. Each wave begins once all of the last have ended.
type waves struct {
	*run
	payees map[any]*payee // by processor, and by settlement account
}

func (r *run) payInWaves(ctx context.Context) error {
	w := waves{r, map[any]*payee{}}
	for start, tried := 0, 0; start < len(r.Rows); {
		end := min(start+r.batch, len(r.Rows))
		if start > tried && !r.isNew(&r.Rows[start-1]) {
			if err := w.recall(ctx, span{start, end}); err != nil {
				return err
			}
			tried = end - 1
		}
		for start < end && r.Rows[start].Final() {
			start++
		}
		end = w.fit(start, end)
		if err := w.send(ctx, span{start, end}); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// recall gets the results that an earlier run has left among some rows, which need no pace. It asks only if that run reached
// the last of them, since a gateway of e0575b3 submits whatever it is asked about.
func (w waves) recall(ctx context.Context, rows span) error {
	if err := w.send(ctx, span{rows.end - 1, rows.end}); err != nil || w.isNew(&w.Rows[rows.end-1]) {
		return err
	}
	ask, count := w.inquiry(rows.start, rows.end)
	a := w.try(ctx, attempt{span: span{rows.start, rows.start + count}}, ask, watchEvery) // after an error, all are paced
	if w.answered.Add(int64(len(a.answered))); api.RetryAfter(a.err) <= w.longestPause {
		api.Pause(ctx, a.err, 0)
	}
	return nil
}

// isNew reports whether this pass may have logged a row that is final.
func (r *run) isNew(row *Row) bool { return r.began == nil || row.Position > r.passBegan }

// payeesOf returns both that a hold may have to wait for.
func (w waves) payeesOf(row *Row) (both []*payee) {
	for _, name := range []any{row.To.Processor, row.To} {
		if w.payees[name] == nil {
			w.payees[name] = &payee{most: 1, fastest: w.timeLimit}
		}
		both = append(both, w.payees[name])
	}
	return both
}

// fit returns where a wave must end so that no payee gets too many.
func (w waves) fit(start, end int) int {
	for i := start; i < end; i++ {
		if row := &w.Rows[i]; row.held && !row.Final() {
			both := w.payeesOf(row)
			if slices.ContainsFunc(both, func(p *payee) bool { return p.sent == p.most }) {
				return i
			}
			for _, p := range both {
				p.sent++
			}
		}
	}
	return end
}

func (w waves) send(ctx context.Context, wave span) error {
	began := time.Now()
	err := w.finish(ctx, watchEvery, func(row *Row) {
		if !row.held || !w.isNew(row) || row.Position == 0 || iso20022.MayBeLedgersRefusal(row.Outcome) {
			return
		}
		for _, p := range w.payeesOf(row) {
			if p.took = max(time.Since(began), 1); row.Outcome != iso20022.NoAnswer {
				p.answered, p.fastest = p.answered+1, min(p.fastest, p.took)
			}
		}
	}, wave)
	for _, p := range w.payees {
		p.endWave(w.timeLimit)
	}
	return err
}
