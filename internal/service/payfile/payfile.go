// Package payfile pays the rows of a file through a gateway.
//
// It keeps no state. Every row has a key that follows from the file, and the log executes a key once. So a run that is cut off
// anywhere is finished by running it again. Only after a restart order does it read the results of earlier runs.
package payfile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Row is one payment, and what has become of it.
type Row struct {
	Line      int // in a pain.001, its place among the transactions
	Key       ledger.Key
	keyless   bool // only the gateway can derive its key, from the identity that Key then has
	From, To  ledger.Account
	Amount    int64
	Reference string
	// An account that is routed is that of today's directory, and an earlier run may have paid by another.
	fromRouted, toRouted bool
	held                 bool // until its payee answers
	unroutable           bool // by today's directory, so its accounts are not known
	inDoubt              bool // the gateway cannot tell whether the log has it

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
	Rows []Row
	// Earlier has the names under which earlier runs may have saved their results.
	Earlier []string
	// Imminent says that a row is due within a minute. It stays pending until then.
	Imminent bool

	batch     int           // the most rows in one request
	first     int           // the row with which the first request begins
	timeLimit time.Duration // of the rows that are held
	// request prepares the rows from start until end, or as many of them as a gateway takes at once.
	request func(start, end int) (send sender, count int)
	// inquiry is request for a file that has holds, but pays nothing.
	inquiry func(start, end int) (sender, int)
	// inLog reports which of some rows the log has, and pays nothing. The rows ascend.
	inLog func(ctx context.Context, c *api.Caller, wait time.Duration, rows []int) ([]bool, error)

	began      *uint64 // the log's position before this run, if that is known
	answered   atomic.Int64
	confirming bool // only rows that one gateway has forgotten remain
}

// sender submits some rows, and notes in each what the gateway knows by the end of a wait.
type sender func(ctx context.Context, c *api.Caller, wait time.Duration) error

// Payer returns an account that the file pays from, if any is known.
func (f *File) Payer() ledger.Account {
	return f.Rows[max(0, slices.IndexFunc(f.Rows, func(r Row) bool { return !r.unroutable }))].From
}

// Answered returns how many rows are final. It may be called during Pay.
func (f *File) Answered() int { return int(f.answered.Load()) }

// Pay submits every row, and notes its result. It rides out faults until it has got nowhere for so long.
func (f *File) Pay(ctx context.Context, c *api.Caller, wait time.Duration) error {
	if err := f.begin(ctx, c, wait); err != nil {
		return err
	}
	r := &run{File: f, caller: c, patience: newPatience(c, wait), window: firstWindow, longestPause: wait}
	r.watchForOrders()
	if f.Imminent {
		r.patience.notBefore = time.Now().Add(time.Minute)
	}
	if f.began != nil {
		r.passBegan = *f.began
	}
	for {
		start := time.Now()
		if err := r.pass(ctx); err != nil {
			return err
		} else if again, err := r.doubtAfterOrder(ctx, time.Since(start)); !again || err != nil {
			return err
		}
	}
}

// pass gets a result for each row that has none.
func (r *run) pass(ctx context.Context) error {
	if r.timeLimit != 0 {
		return r.payInWaves(ctx)
	}
	r.confirming = false
	err := r.finish(ctx, askFor, func(*Row) {}, span{r.first, len(r.Rows)}, span{0, r.first})
	if len(r.caller.Standbys) == 0 {
		return err
	}
	if doubted := r.doubtForgotten(); err == nil { // they come last, so that a silent standby holds up no other row
		r.confirming = true
		err = r.finish(ctx, askFor, func(*Row) {}, doubted...)
	}
	return err
}

// doubtForgotten takes back the results that need every gateway's word.
func (f *File) doubtForgotten() (spans []span) {
	for i := range f.Rows {
		if f.Rows[i].Status != api.Forgotten || f.Rows[i].inDoubt { // a standby without a horizon could pay that one
			continue
		}
		f.Rows[i].Status = api.Pending
		f.answered.Add(-1)
		if len(spans) == 0 || spans[len(spans)-1].end != i {
			spans = append(spans, span{i, i})
		}
		spans[len(spans)-1].end++
	}
	return spans
}

var errBehind = errors.New("the gateway is behind the log")

// catchUp asks where the log stands. The answer is not Current if the gateway cannot say.
func catchUp(ctx context.Context, c *api.Caller, wait time.Duration) (now api.Health, err error) {
	err = persist(ctx, c, wait, func() error {
		err := c.Post(ctx, api.CatchUpPath+"?wait="+min(askFor, wait).String(), nil, &now)
		if !isCode(err, api.NoSuchCall) {
			now.Current = err == nil
			return err
		}
		// The gateway has yet to be upgraded, and tells only a token that may read.
		if err = c.Get(ctx, "/v1/status", &now); isCode(err, api.MissingScope) {
			return nil
		} else if err == nil && !now.Current {
			return errBehind
		}
		return err
	})
	return now, err
}

// begin learns where the log stands, since a key's result does not say whether this run has logged it.
func (f *File) begin(ctx context.Context, c *api.Caller, wait time.Duration) error {
	now, err := catchUp(ctx, c, wait)
	if err != nil || !now.Current {
		return err
	}
	if payer := f.Payer(); payer.Processor != now.Processor && slices.ContainsFunc(f.Rows, func(r Row) bool { return !r.unroutable }) {
		return fmt.Errorf("the file pays from %s, but the gateway is processor %d's; give the --url and --token of processor %d", payer, now.Processor, payer.Processor)
	}
	f.began = &now.Position
	if err := f.checkLimits(now.Limits); err != nil {
		return err
	}
	return f.withhold(ctx, c, wait, now.Position)
}

func isCode(err error, code api.Code) bool {
	problem, refused := errors.AsType[*api.Problem](err)
	return refused && problem.Code == code
}

// CheckTotal compares the amounts with the sum that their writer gives, unless that is zero.
func (f *File) CheckTotal(total uint64) error {
	var sum ledger.Money
	for i := range f.Rows {
		sum.Add(f.Rows[i].Amount)
	}
	if total != 0 && sum.String() != strconv.FormatUint(total, 10) {
		return fmt.Errorf("the amounts add up to %s, and not to the --total of %d; a row may be missing, or a comma may have split an amount", sum, total)
	}
	return nil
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
