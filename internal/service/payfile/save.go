package payfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file saves results beside those of earlier runs. Once a gateway has forgotten a key, they are the only record of its row.

// Save writes the results, and returns where. It destroys nothing that they do not say too.
func (f *File) Save(name string) (string, error) {
	_ = f.saveIdentities(name) // without them, rows are recognised by their looks
	text := f.Results()
	standing, err := compare(name, text)
	switch {
	case err != nil:
	case standing == better, standing != absent && slices.ContainsFunc(f.Rows, func(r Row) bool { return r.Status == api.Forgotten }):
		name, err = spareName(name, "later", text)
	case standing == other:
		var aside string
		if aside, err = spareName(name, "earlier", nil); err == nil {
			err = durable.Rename(name, aside)
		}
	}
	if err != nil {
		return name, fmt.Errorf("the results are not written, since earlier ones could be lost: %w", err)
	}
	return name, durable.WriteFile(name, text, 0o600)
}

// spareSuffix matches what spareName adds.
var spareSuffix = regexp.MustCompile(`^\.(earlier|later)(-\d+)?\.csv$`)

// spareName returns the first name with a suffix at which nothing would be lost to some results.
func spareName(name, suffix string, text []byte) (string, error) {
	spare := fmt.Sprintf("%s.%s.csv", name, suffix)
	for n := 2; ; n++ {
		if standing, err := compare(spare, text); err != nil || standing <= superseded {
			return spare, err
		}
		spare = fmt.Sprintf("%s.%s-%d.csv", name, suffix, n)
	}
}

// standing is that of a file, against new results.
type standing int

const (
	absent     standing = iota
	superseded          // they say all that it does
	other               // it has something else
	better              // it shows a row as logged, of which they have no such word
)

func compare(name string, text []byte) (standing, error) {
	old, err := os.Open(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return absent, nil
	case errors.Is(err, fs.ErrPermission): // another user's run may have written it
		_, err = os.Lstat(name)
		return better, err
	case err != nil:
		return better, err
	}
	defer old.Close()
	var payments, results, unlogged []uint64
	_ = readRecords(bytes.NewReader(text), func(r record) { // memory cannot fail
		if payments, results = append(payments, r.payment), append(results, r.result); !r.logged {
			unlogged = append(unlogged, r.payment)
		}
	})
	hasPayment, hasResult, isUnlogged, found := among(payments), among(results), among(unlogged), superseded
	err = readRecords(bufio.NewReaderSize(old, 1<<20), func(r record) {
		switch {
		case hasResult(r.result), r.status == unsent, r.status == api.Pending && hasPayment(r.payment):
		case r.logged && isUnlogged(r.payment):
			found = better
		default:
			found = max(found, other)
		}
	})
	return found, err
}

func among(hashes []uint64) func(uint64) bool {
	slices.Sort(hashes)
	return func(hash uint64) bool {
		_, found := slices.BinarySearch(hashes, hash)
		return found
	}
}

// record is a line of results. Ten million must fit in memory, so it has hashes in place of text.
type record struct {
	payment, result uint64
	status          api.Status
	position        uint64
	key, outcome    string
	looks           ledger.Key // a hash that lasts; only for a refusal without a position
	asWritten       bool       // as far as its cells show
	logged          bool       // and final
}

var recordSeed = maphash.MakeSeed()

var statuses = []api.Status{api.Committed, rejected, api.Conflict, api.Pending, api.Forgotten, unsent, Withheld}

// namesARow reports whether some cells have escaped what spreadsheets do to long numbers and to accounts.
func namesARow(key, from, to, amount string) bool {
	if key != "" {
		parsed, err := ledger.ParseKey(key)
		return err == nil && parsed.String() == key
	}
	isAccount := func(cell string) bool {
		account, err := ledger.ParseAccount(cell)
		return cell == "" || err == nil && account.String() == cell
	}
	return isAccount(from) && isAccount(to) && fits(amountColumn, amount)
}

// readRecords ends with a zero record at the first line that has not the form of results.
func readRecords(r io.Reader, visit func(record)) error {
	lines := csv.NewReader(r)
	lines.FieldsPerRecord, lines.ReuseRecord = 9, true
	for {
		c, err := lines.Read()
		if _, malformed := errors.AsType[*csv.ParseError](err); malformed {
			visit(record{})
			return nil
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		key, from, to, amount, status, reference := c[1], c[2], c[3], c[4], api.Status(c[5]), c[8]
		position, err := strconv.ParseUint(cmp.Or(c[6], "0"), 10, 64)
		var looks ledger.Key
		if position == 0 && turnedDown(status, c[7]) {
			sum := canon.Sum("row-looks", fmt.Appendf(nil, "%q", []string{key, from, to, amount, reference}))
			looks = ledger.Key(sum[:])
		}
		visit(record{
			payment: maphash.Comparable(recordSeed, [...]string{key, from, to, amount, reference}),
			result:  maphash.Comparable(recordSeed, [8]string(c[1:])), // a row may move to another line
			status:  status, position: position, key: key, outcome: c[7], looks: looks,
			asWritten: err == nil && slices.Contains(statuses, status) && (!turnedDown(status, c[7]) || namesARow(key, from, to, amount)),
			logged:    status == api.Committed || (status == rejected || status == Withheld) && position != 0,
		})
	}
}
