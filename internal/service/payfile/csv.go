package payfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/sheet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Bounds on a CSV, since all of it is in memory.
const (
	MaxRows  = 10_000_000
	MaxBytes = 1 << 30
)

const usualBatch = 4096

var columns = []string{"key", "from", "to", "amount", "reference"}

// The indexes of those.
const (
	keyColumn = iota
	fromColumn
	toColumn
	amountColumn
	referenceColumn
)

// Layout is what a user says of a CSV.
type Layout struct {
	// Ignored names the columns that are no part of the payments.
	Ignored []string
	// FullRows says that no row leaves out a cell. A comma too many then always shows in a row's width.
	FullRows bool
	// Total, unless it is zero, is the sum of the amounts. Only that shows that a row is full whose amount has a number beside it.
	Total uint64
}

// ReadCSV reads and checks a whole table. A request will have up to batch rows, unless that is zero.
func ReadCSV(text []byte, layout Layout, batch int) (*File, error) {
	names := slices.Concat(columns, layout.Ignored)
	table, err := sheet.NewStrict(text, names, referenceColumn)
	if err != nil {
		return nil, err
	}
	withReference := !slices.ContainsFunc(layout.Ignored, func(name string) bool { return strings.EqualFold(name, "reference") })
	expected := min(bytes.Count(text, []byte("\n")), len(text)/len("1,0:0,1:0,1"), MaxRows)
	f, lines := &File{Rows: make([]Row, 0, expected), batch: cmp.Or(batch, usualBatch)}, make(map[ledger.Key]int, expected)
	var found faults
	for !found.full() {
		cells, err := table.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if errors.Is(err, sheet.ErrUnread) {
			err = fmt.Errorf("%w, since a row has only %s; if it does not matter, name it in --ignore-column", err, strings.Join(columns, ", "))
		} else if len(f.Rows) == MaxRows {
			err = fmt.Errorf("a file has at most %d rows; split it", MaxRows)
		}
		if err != nil {
			return nil, append(found, err).err()
		}
		if !withReference {
			cells[referenceColumn] = ""
		}
		row, err := parseRow(cells)
		if row.Line = table.Line(); err == nil {
			f.Rows = append(f.Rows, row)
			if err = cmp.Or(layout.checkCommas(table), row.checkAccounts(&f.Rows[0])); lines[row.Key] != 0 {
				err = fmt.Errorf("line %d has the key %s too, so only one would be paid; give each row its own", lines[row.Key], row.Key)
			}
			lines[row.Key] = row.Line
		}
		if err != nil {
			found = append(found, table.At(err))
		}
	}
	if len(found) > 0 || len(f.Rows) == 0 {
		return nil, cmp.Or(found.err(), errors.New("there are no rows under a heading such as key,from,to,amount"))
	}
	if err := f.CheckTotal(layout.Total); err != nil {
		return nil, err
	}
	f.first, f.inLog = leastWelcome(f.Rows), f.lookUp
	f.request = func(start, end int) (sender, int) {
		return func(ctx context.Context, c *api.Caller, wait time.Duration) error {
			var rows []*Row
			for i := start; i < end; i++ {
				if row := &f.Rows[i]; !row.Final() || row.Status == api.Forgotten && !row.inDoubt {
					rows = append(rows, row)
				}
			}
			if len(rows) == 0 {
				return nil
			}
			return f.sendJSON(ctx, c, wait, rows)
		}, end - start
	}
	return f, nil
}

// leastWelcome returns a row whose key a gateway with a horizon refuses, if it refuses any: one that is dated ahead, or else undated.
func leastWelcome(rows []Row) (row int) {
	latest, ahead := time.Now().Add(ledger.KeyLead).UnixNano(), false
	for i := len(rows) - 1; i >= 0; i-- {
		if date, dated := rows[i].Key.Date(); dated && date > latest {
			row, latest, ahead = i, date, true
		} else if !dated && !ahead {
			row = i
		}
	}
	return row
}

func parseRow(cells []string) (Row, error) {
	key, err1 := ledger.ParseKey(cells[keyColumn])
	from, err2 := iso20022.ParseCell(cells[fromColumn])
	to, err3 := iso20022.ParseCell(cells[toColumn])
	// Nothing but digits is taken: 12.00 and 1,200 may each mean two amounts.
	amount, err4 := strconv.ParseUint(cells[amountColumn], 10, 63)
	if err4 != nil || amount == 0 {
		err4 = fmt.Errorf("amount %.40q is not a whole number of minor units from 1 to 2^63-1; write only digits, as in 1250 for 12.50", cells[amountColumn])
	}
	row := Row{Key: key, From: from, To: to, Amount: int64(amount), Reference: cells[referenceColumn]}
	return row, cmp.Or(err1, err2, err3, err4, checkReference(row.Reference))
}

func checkReference(text string) error {
	if !utf8.ValidString(text) {
		return fmt.Errorf("reference %.70q is not UTF-8; save the file as CSV UTF-8", text)
	}
	if len(text) > ledger.MaxReference {
		return fmt.Errorf("reference %.70q has more than %d bytes", text, ledger.MaxReference)
	}
	return client.CheckReference(text)
}

// lookUp finds no key if the token may not read. It gives a row whose key is forgotten that status.
func (f *File) lookUp(ctx context.Context, c *api.Caller, wait time.Duration, rows []int) ([]bool, error) {
	const atOnce = 64 // since the answer for a key that is missing waits for a seal
	logged := make([]bool, len(rows))
	asking, failed := errgroup.WithContext(ctx)
	asking.SetLimit(atOnce)
	for n := 0; n < len(rows) && failed.Err() == nil; n++ {
		asking.Go(func() error {
			var result api.Result
			path := fmt.Sprintf("/v1/transfers/%s?wait=%v", f.Rows[rows[n]].Key, min(askFor, wait))
			err := persist(failed, c, wait, func() error {
				err := c.Get(failed, path, &result)
				if err == nil && result.Status == api.Pending {
					return fmt.Errorf("the key %s is pending", result.Key)
				}
				return err
			})
			if row := &f.Rows[rows[n]]; isCode(err, api.BeyondHorizon) { // so it is neither sent, nor called unpaid
				row.Status, row.inDoubt, logged[n] = api.Forgotten, true, true
				f.answered.Add(1)
				return nil
			}
			if logged[n] = err == nil && result.Status == api.Committed; isCode(err, api.UnknownKey) {
				return nil
			}
			return err
		})
	}
	if err := cmp.Or(asking.Wait(), ctx.Err()); !isCode(err, api.MissingScope) {
		return logged, err
	}
	return make([]bool, len(rows)), nil
}

func (f *File) sendJSON(ctx context.Context, c *api.Caller, wait time.Duration, rows []*Row) error {
	request := make([]api.Transfer, len(rows))
	for i, r := range rows {
		request[i] = api.Transfer{Key: r.Key, From: r.From, To: r.To, Amount: r.Amount, Reference: r.Reference}
	}
	var answer api.Results
	submit := c.Offer
	if f.confirming {
		submit = c.Submit
	}
	if err := submit(ctx, "/v1/transfers?wait="+wait.String(), api.Transfers{Transfers: request}, &answer); err != nil {
		return err
	}
	if !slices.EqualFunc(answer.Results, rows, func(result api.Result, r *Row) bool { return result.Key == r.Key }) {
		return errors.New("the gateway gave results for other keys than it was sent")
	}
	for i := range rows {
		if r, result := rows[i], &answer.Results[i]; !r.Final() || r.Status == api.Forgotten && result.Status == api.Committed {
			r.Status, r.Position, r.Outcome = result.Status, result.Position, result.Outcome
		}
	}
	return answer.Unheard
}
