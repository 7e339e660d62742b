package load

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/sheet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Trace streams rows from CSV:
//
//	# processors=60 accounts=150000000 opening_balance=100000
//	at_us,key,from,to,amount
//	0,17,0:4,3:9,250
type Trace struct {
	// Processors, Accounts and OpeningBalance describe the network that the trace was made for. Each is
	// nil unless a comment at the top gives it.
	Processors, Accounts, OpeningBalance *int64

	table *sheet.Table
	first *Row // until Next has given it
	last  time.Duration
}

// NewTrace reads as far as the first row.
func NewTrace(r io.Reader) (_ *Trace, err error) {
	t, first := new(Trace), new(Row)
	if t.table, err = sheet.New(r, []string{"at_us", "key", "from", "to", "amount"}, t.readComment); err != nil {
		return nil, fmt.Errorf("trace, %w", err)
	}
	if err := t.Next(first); errors.Is(err, io.EOF) {
		return nil, errors.New("the trace has no rows")
	} else if err != nil {
		return nil, err
	}
	t.first, t.table.Comment = first, func(string) error { return nil }
	return t, nil
}

func (t *Trace) readComment(comment string) error {
	settings := map[string]**int64{"processors": &t.Processors, "accounts": &t.Accounts, "opening_balance": &t.OpeningBalance}
	for field := range strings.FieldsSeq(comment) {
		if name, text, ok := strings.Cut(field, "="); ok && settings[name] != nil {
			value, err := strconv.ParseInt(text, 10, 64)
			if err != nil || value < 0 {
				return fmt.Errorf("%s is %.30q, not a number", name, text)
			}
			*settings[name] = &value
		}
	}
	return nil
}

// Repeats implements Source. A repeated key is a retry.
func (*Trace) Repeats() bool { return true }

// Next implements Source.
func (t *Trace) Next(row *Row) error {
	if t.first != nil {
		*row, t.first = *t.first, nil
		return nil
	}
	fields, err := t.table.Next()
	if errors.Is(err, io.EOF) {
		return io.EOF
	} else if err != nil {
		return fmt.Errorf("trace, %w", err)
	}
	if err := t.parse(fields, row); err != nil {
		return fmt.Errorf("trace, %w", t.table.At(err))
	}
	return nil
}

// maxTime bounds a trace, so that a wrong unit or a date in place of an offset is noticed.
const maxTime = 7 * 24 * time.Hour

func (t *Trace) parse(fields []string, row *Row) error {
	micros, err := strconv.ParseInt(fields[0], 10, 64)
	if err != nil || micros < 0 || micros > maxTime.Microseconds() {
		return fmt.Errorf("time %.30q is not a number of microseconds within a week of the start", fields[0])
	}
	if row.At = time.Duration(micros) * time.Microsecond; row.At < t.last {
		return errors.New("the rows are not sorted by time")
	}
	t.last = row.At
	if row.Amount, err = strconv.ParseInt(fields[4], 10, 64); err != nil || row.Amount <= 0 {
		return fmt.Errorf("amount %.30q is not a positive 64-bit integer", fields[4])
	}
	var keyErr, fromErr, toErr error
	row.Key, keyErr = ledger.ParseKey(fields[1])
	row.From, fromErr = ledger.ParseAccount(fields[2])
	row.To, toErr = ledger.ParseAccount(fields[3])
	return errors.Join(keyErr, fromErr, toErr)
}
