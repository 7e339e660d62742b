package payfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Directory fetches what ReadInitiation needs. It rides out faults for so long.
func Directory(ctx context.Context, c *api.Caller, wait time.Duration) (*api.Directory, error) {
	directory := new(api.Directory)
	return directory, persist(ctx, c, wait, func() error { return c.Get(ctx, "/v1/iso20022/directory", directory) })
}

// ReadInitiation checks a whole pain.001 as a gateway with a directory would. A request will have up to batch rows, unless that is zero.
func ReadInitiation(text []byte, directory *api.Directory, batch int) (*File, error) {
	return ResumeInitiation(context.Background(), nil, 0, text, directory, batch)
}

const onlyLogged = "&only_logged=true"

// askOnlyLogged is File.inLog for a pain.001.
func askOnlyLogged(ctx context.Context, c *api.Caller, wait time.Duration, whole *iso20022.File, rows []int) (logged []bool, _ error) {
	for most := iso20022.MaxTransactions; len(logged) < len(rows); {
		start := rows[len(logged)]
		part, count := whole.Part(start, min(start+most, rows[len(rows)-1]+1))
		asked := make([]Row, count)
		err := persist(ctx, c, wait, func() error {
			// A row is pending also if the gateway could not look, so its word counts only if it is current before and after.
			if err := checkCurrent(ctx, c); err != nil {
				return err
			} else if err := (message{asked, part, onlyLogged}).send(ctx, c, min(askFor, wait)); err != nil {
				return err
			}
			for _, row := range rows[len(logged):] {
				if row < start+count && asked[row-start].inDoubt {
					return fmt.Errorf("transaction %d may have been paid; ask a gateway that can tell, or take it out of the file and look it up", row+1)
				}
			}
			return checkCurrent(ctx, c)
		})
		if api.IsTooLarge(err) && count > 1 {
			most = count / 2
			continue
		} else if err != nil {
			return nil, err
		}
		for len(logged) < len(rows) && rows[len(logged)] < start+count {
			logged = append(logged, asked[rows[len(logged)]-start].Position != 0)
		}
	}
	return logged, nil
}

func checkCurrent(ctx context.Context, c *api.Caller) error {
	var now api.Health
	if err := c.Get(ctx, "/v1/status", &now); err != nil || now.Current {
		return err
	}
	return errBehind
}

// ResumeInitiation is ReadInitiation, but takes a row that can no longer be routed if a gateway says that the log has it already.
func ResumeInitiation(ctx context.Context, c *api.Caller, wait time.Duration, text []byte, directory *api.Directory, batch int) (*File, error) {
	scheme := iso20022.Scheme{Currency: iso20022.Currency{Code: directory.Currency, Digits: directory.Digits}, Directory: iso20022.Directory{}}
	for _, bank := range directory.Banks {
		scheme.Directory[bank.BIC] = bank.Account
	}
	whole, fault := scheme.ReadFile(text, cmp.Or(directory.Time, time.Now())) // the log's clock decides whether the day has come
	if fault != nil {
		return nil, fault
	}
	f := &File{Rows: make([]Row, len(whole.Transactions)), batch: min(cmp.Or(batch, iso20022.MaxTransactions), iso20022.MaxTransactions)}
	f.inLog = func(ctx context.Context, c *api.Caller, wait time.Duration, rows []int) ([]bool, error) {
		return askOnlyLogged(ctx, c, wait, whole, rows)
	}
	var stranded []int
	for i := range whole.Transactions {
		if t := &whole.Transactions[i]; c != nil && t.Fault != nil && t.Identified && (t.FromRouted || t.ToRouted) {
			stranded = append(stranded, i)
		}
	}
	logged, err := f.inLog(ctx, c, wait, stranded)
	if err != nil {
		return nil, fmt.Errorf("transaction %d: %w; the gateway does not say whether it was paid before: %w", stranded[0]+1, whole.Transactions[stranded[0]].Fault, err)
	}
	var found faults
	var first *Row
	for i := 0; i < len(f.Rows) && !found.full(); i++ {
		t, r := &whole.Transactions[i], &f.Rows[i]
		*r = Row{Line: i + 1, Key: t.CommonKey(), keyless: t.Derived, From: t.Entry.From, To: t.Entry.To, Amount: t.Entry.Amount, Reference: t.EndToEnd}
		r.fromRouted, r.toRouted = t.FromRouted, t.ToRouted
		if r.held = t.Entry.HoldUntil != 0; r.held {
			f.timeLimit = cmp.Or(time.Duration(directory.TimeLimit)*time.Millisecond, ledger.DefaultTimeLimit)
			f.batch = min(f.batch, cmp.Or(batch, usualWave))
		}
		f.Imminent = f.Imminent || t.Imminent
		if n, asked := slices.BinarySearch(stranded, i); asked && logged[n] {
			r.unroutable = true
			continue
		}
		if t.Fault != nil && t.PaddedAccount && t.Derived {
			found = append(found, fmt.Errorf("transaction %d: %w; if this file was ever sent before, first look up what it paid, "+
				"since a release that took the space would have paid it under another key", r.Line, t.Fault))
		} else if t.Fault != nil {
			found = append(found, fmt.Errorf("transaction %d: %w", r.Line, t.Fault))
		} else if err := r.checkAccounts(cmp.Or(first, r)); err != nil {
			found = append(found, fmt.Errorf("transaction %d: %w", r.Line, err))
		} else {
			first = cmp.Or(first, r)
		}
	}
	if len(found) > 0 {
		return nil, found.err()
	}
	part := func(query string) func(start, end int) (sender, int) {
		return func(start, end int) (sender, int) {
			from, to := start, start // a message has consecutive rows, and none that is final
			for ; to < end && (from == to || !f.Rows[to].Final()); to++ {
				if f.Rows[to].Final() {
					from++
				}
			}
			text, count := whole.Part(from, to)
			return message{f.Rows[from : from+count], text, query}.send, from + count - start
		}
	}
	f.request, f.inquiry = part(""), part(onlyLogged)
	return f, nil
}

// message is rows that travel as a pain.001.
type message struct {
	rows  []Row
	text  []byte
	query string
}

// rejected is the status of a transaction that is not paid. Its outcome is the standard's code for the reason.
const rejected api.Status = "rejected"

// postedInPart is the outcome of a routed payment of which the payee has taken only a part.
const postedInPart = "posted_in_part"

func (m message) send(ctx context.Context, c *api.Caller, wait time.Duration) error {
	if len(m.rows) == 0 {
		return nil
	}
	report, _, err := c.Exchange(ctx, "/v1/iso20022/messages?wait="+wait.String()+m.query, m.text)
	if err != nil {
		return err
	}
	statuses := iso20022.ReadReport(report)
	if len(statuses) != len(m.rows) {
		return errors.New("the gateway's report is not of the transactions that it was sent")
	}
	for i, s := range statuses {
		r := &m.rows[i]
		switch {
		case s.Status == "ACSC":
			r.Status, r.Outcome = api.Committed, "posted"
		case s.Status == "ACWC":
			r.Status, r.Outcome = api.Committed, postedInPart
		case s.Status == "RJCT" && s.Reason == iso20022.Duplicate && s.Position == 0:
			r.Status = api.Conflict
		case s.Status == "RJCT":
			r.Status, r.Outcome = rejected, s.Reason
		default:
			r.Status = api.Pending
		}
		r.Position, r.inDoubt = s.Position, r.Status == api.Pending && s.Position == 0 && s.Reason != ""
	}
	return nil
}
