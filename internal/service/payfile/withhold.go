package payfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A row that was turned down may have been paid in another way since. A restart order can give up the block that turned it down, and
// its key is then free again. So a run sends no row twice once it has its result, and none that an earlier run saw turned down before an order.

// Withheld is the status of a row that an earlier run's results keep from being sent.
const Withheld api.Status = "withheld"

// turnedDown reports whether a result is final, and says that a row has moved nothing.
func turnedDown(status api.Status, outcome string) bool {
	return status == api.Committed && outcome != ledger.Posted.String() && outcome != postedInPart ||
		status == rejected || status == api.Conflict || status == Withheld
}

// rowName is what a refusal is recorded under. That is a row's key, unless it has none or the key names another payment. Rows that have
// no key go by their identity, if that was saved. Otherwise they may be alike in all else, and are then told apart by their order.
type rowName struct {
	key      string
	identity ledger.Key
	payment  uint64
	nth      int
}

// namer names the records of one file in turn.
type namer map[uint64]int

func (n namer) names(r *record) (byKey, byPayment rowName) {
	if r.key != "" {
		return rowName{key: r.key}, rowName{payment: r.payment}
	}
	n[r.payment]++
	byPayment = rowName{payment: r.payment, nth: n[r.payment]}
	return byPayment, byPayment
}

// withhold marks the rows that earlier results show as turned down before the log's last restart order, and that the log lacks now.
func (f *File) withhold(ctx context.Context, c *api.Caller, wait time.Duration, position uint64) error {
	if position < ledger.PositionStep {
		return nil
	}
	c.NotePosition(position)
	names, err := resultFiles(f.Earlier)
	refusals, whose := map[rowName]record{}, identities{}
	for _, name := range f.Earlier {
		_, _ = whose.read(name) // or rows are recognised by their looks
	}
	identified := whose.before(position)
	for _, name := range names {
		err = cmp.Or(err, readRefusals(name, position, whose, identified, refusals))
	}
	if err != nil {
		return fmt.Errorf("the log has been restarted, so earlier results must be read before anything is submitted: %w", err)
	}
	if len(refusals)+len(identified) == 0 {
		return nil
	}
	var doubted []int
	var why []record
	i, rows := -1, namer{} // the heading comes first

	_ = readRecords(bytes.NewReader(f.Results()), func(r record) { // memory cannot fail
		byKey, byPayment := rows.names(&r)
		if i >= 0 && !f.Rows[i].Final() {
			if refusal := cmp.Or(refusals[rowName{identity: f.Rows[i].Key}], refusals[byKey], refusals[byPayment], identified[f.Rows[i].Key]); refusal.status != "" {
				doubted, why = append(doubted, i), append(why, refusal)
			}
		}
		i++
	})
	logged, err := f.inLog(ctx, c, wait, doubted)
	if err != nil {
		return fmt.Errorf("the log has been restarted, and the gateway does not say which of the rows that were turned down it has: %w", err)
	}
	for n, i := range doubted {
		if !logged[n] { // one that is logged gets the log's own answer
			f.Rows[i].Status, f.Rows[i].Position, f.Rows[i].Outcome = Withheld, why[n].position, cmp.Or(why[n].outcome, string(why[n].status))
			f.answered.Add(1)
		}
	}
	return nil
}

// quickestOrder is less than any restart order stops the log for. Its proposal alone takes as long.
const quickestOrder = 5 * time.Second

// orderWatch lets a run that outlasts a disaster notice the order. It is zero if no earlier run has left results.
type orderWatch struct {
	position uint64
	heardAt  time.Time // when the log was last known to have had no later order
}

func (r *run) watchForOrders() {
	names, err := resultFiles(r.Earlier)
	exists := func(name string) bool { _, err := os.Stat(name); return !errors.Is(err, fs.ErrNotExist) }
	if r.began != nil && (err != nil || slices.ContainsFunc(names, exists)) {
		r.orders = orderWatch{*r.began, time.Now()}
	}
}

func (w *orderWatch) due() bool { return !w.heardAt.IsZero() && time.Since(w.heardAt) >= quickestOrder }

func (w *orderWatch) hear() {
	if !w.heardAt.IsZero() {
		w.heardAt = time.Now()
	}
}

// checkForOrder must come between requests.
func (r *run) checkForOrder(ctx context.Context) error {
	wait := max(r.patience.wait-time.Since(r.patience.since), min(r.patience.wait, quickestOrder))
	now, err := catchUp(ctx, r.caller, wait)
	if err == nil && now.Position/ledger.PositionStep > r.orders.position/ledger.PositionStep {
		r.orders.position, err = now.Position, r.withhold(ctx, r.caller, r.patience.wait, now.Position)
	}
	r.orders.hear()
	return err
}

// doubtAfterOrder reports whether an order has come during a pass. It then takes back each payment from before that, which may be given up.
func (r *run) doubtAfterOrder(ctx context.Context, took time.Duration) (again bool, _ error) {
	if r.began == nil {
		return false, nil
	}
	latest := r.orders.position
	if took >= quickestOrder {
		now, _ := catchUp(ctx, r.caller, min(r.patience.wait, quickestOrder)) // or only the rows can show it
		latest = max(latest, now.Position)
	}
	for i := range r.Rows {
		latest = max(latest, r.Rows[i].Position)
	}
	if latest/ledger.PositionStep <= r.passBegan/ledger.PositionStep {
		return false, nil
	}
	for i := range r.Rows {
		if row := &r.Rows[i]; row.Status == api.Committed && !turnedDown(row.Status, row.Outcome) && row.Position/ledger.PositionStep < latest/ledger.PositionStep {
			row.Status, row.Position, row.Outcome, again = api.Pending, 0, "", true
			r.answered.Add(-1)
		}
	}
	if !again {
		return false, nil
	}
	r.passBegan = latest
	err := r.withhold(ctx, r.caller, r.patience.wait, latest)
	r.patience.renew()
	return true, err
}

// resultFiles returns the files that Save may have written for some names.
func resultFiles(names []string) (files []string, _ error) {
	for _, name := range names {
		files = append(files, name)
		beside, err := os.ReadDir(filepath.Dir(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, e := range beside {
			if rest, ok := strings.CutPrefix(e.Name(), filepath.Base(name)); ok && spareSuffix.MatchString(rest) {
				files = append(files, name+rest)
			}
		}
	}
	return slices.Compact(files), nil
}

// readRefusals notes a file's refusals from before the order that a position follows. One without a position may be from any time,
// unless the identities tell.
func readRefusals(name string, now uint64, whose identities, identified map[ledger.Key]record, refusals map[rowName]record) error {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	rows, count, altered := namer{}, 0, error(nil)
	err = readRecords(bufio.NewReaderSize(file, 1<<20), func(r record) {
		if count++; !r.asWritten && (count > 1 || r.status != "status") && altered == nil {
			altered = fmt.Errorf("row %d of %s is not as this command writes it; put that file back as it was, "+
				"or move it aside and take the rows that were turned down out of the file to pay", count, name)
		}
		name, byPayment := rows.names(&r)
		if r.status == api.Conflict || r.outcome == string(api.Conflict) {
			name = byPayment
		}
		switch {
		case !turnedDown(r.status, r.outcome) || r.position/ledger.PositionStep >= now/ledger.PositionStep:
		case r.status != Withheld && whose.isRecent(&r, now, identified):
		case r.key == "" && r.position != 0 && len(whose[r.position]) > 0:
			for _, identity := range whose[r.position] {
				refusals[rowName{identity: identity}] = r
			}
		default:
			refusals[name] = r
		}
	})
	return cmp.Or(err, altered)
}
