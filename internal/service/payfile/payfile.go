// Package payfile pays the rows of a file through a gateway.
//
// It keeps no state. Every row has a key that follows from the file, and the log executes a key once. So a run that is cut off
// anywhere is finished by running it again.
package payfile

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Row is one payment, and what has become of it.
type Row struct {
	Line      int // in a pain.001, its place among the transactions
	Key       ledger.Key
	keyless   bool // only the gateway can derive its key
	From, To  ledger.Account
	Amount    int64
	Reference string
	// An account that is routed is that of today's directory, and an earlier run may have paid by another.
	fromRouted, toRouted bool

	Status   api.Status // empty until it may have been submitted
	Position uint64
	Outcome  string
}

// Posted reports whether the payee has the money.
func (r *Row) Posted() bool { return r.Status == api.Committed && r.Outcome == ledger.Posted.String() }

// Final reports whether the gateway has given its last word.
func (r *Row) Final() bool { return r.Status != "" && r.Status != api.Pending }

// File is rows that have all been checked.
type File struct {
	Rows   []Row
	parts  []part
	atOnce int // of them

	answered atomic.Int64
}

// part is the rows of one request.
type part struct {
	rows []Row
	// send submits them, and notes in each what the gateway knows by the end of a wait.
	send func(ctx context.Context, c *api.Caller, wait time.Duration) error
}

const (
	// partsAtOnce may await their results together.
	partsAtOnce = 16
	retryAfter  = 100 * time.Millisecond
	// askFor is the wait of one request, and so how often a part that is slow shows its progress.
	askFor = 5 * time.Second
)

// Answered returns how many rows are final. It may be called during Pay.
func (f *File) Answered() int { return int(f.answered.Load()) }

// Pay submits every row, and notes its result. It rides out faults until a request has got nowhere for so long.
// The first request goes alone, so a gateway that refuses the file's kind of request has taken none.
func (f *File) Pay(ctx context.Context, c *api.Caller, patience time.Duration) error {
	if err := f.persist(ctx, c, &f.parts[0], patience); err != nil {
		return err
	}
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(f.atOnce)
	for i := 1; i < len(f.parts); i++ {
		group.Go(func() error {
			if failed.Err() != nil { // those that are under way still get their results
				return failed.Err()
			}
			return f.persist(ctx, c, &f.parts[i], patience)
		})
	}
	return group.Wait()
}

func (p *part) open() (count int) {
	for i := range p.rows {
		if !p.rows[i].Final() {
			count++
		}
	}
	return count
}

// persist sends a part until it is final.
func (f *File) persist(ctx context.Context, c *api.Caller, p *part, patience time.Duration) error {
	for open, progressed := p.open(), time.Now(); open > 0; {
		err := p.send(ctx, c, min(askFor, patience))
		if left := p.open(); left < open {
			f.answered.Add(int64(open - left))
			open, progressed = left, time.Now()
		}
		problem, refused := errors.AsType[*api.Problem](err)
		switch {
		case err == nil && open == 0:
			return nil
		case err == nil:
			err = fmt.Errorf("no result has come for %v", patience)
		case !refused || problem.Status == http.StatusInternalServerError:
			p.doubt()
		case !problem.Passing():
			return fmt.Errorf("the gateway refuses the rows from line %d on: %w", p.rows[0].Line, err)
		}
		if time.Since(progressed) >= patience {
			return err
		}
		select {
		case <-time.After(retryAfter):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// doubt is for a request that had no answer, and may have arrived.
func (p *part) doubt() {
	for i := range p.rows {
		if p.rows[i].Status == "" {
			p.rows[i].Status = api.Pending
		}
	}
}

// faults gathers what is wrong with a file, so that one run shows more than the first.
type faults []error

const maxFaults = 20

func (f faults) full() bool { return len(f) >= maxFaults }

func (f faults) err() error {
	if f.full() {
		f = append(f[:maxFaults], errors.New("there may be more"))
	}
	return errors.Join(f...)
}

// checkAccounts refuses a row that no gateway would take together with the first.
func (r *Row) checkAccounts(first *Row) error {
	if r.From == r.To {
		return fmt.Errorf("it pays from %s to the same account", r.From)
	}
	if r.From.Processor != first.From.Processor {
		return fmt.Errorf("it pays from %s, and the first row from %s; a file is for one processor", r.From, first.From)
	}
	return nil
}
