package payfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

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

// rowName tells apart the rows of one file that have no key and are otherwise alike.
type rowName struct {
	payment uint64
	nth     int
}

// namer names the records of one file in turn.
type namer map[uint64]int

func (n namer) name(r *record) rowName {
	if !r.keyless {
		return rowName{payment: r.payment}
	}
	n[r.payment]++
	return rowName{r.payment, n[r.payment]}
}

// withhold marks the rows that earlier results show as turned down before the log's last restart order. A result without
// a position may be from any time.
func (f *File) withhold() error {
	if f.began == nil || *f.began < ledger.PositionStep {
		return nil
	}
	names, err := resultFiles(f.Earlier)
	latest := map[rowName]record{}
	for _, refusals := range []bool{true, false} { // in two passes, since the rows that were paid may be millions
		for _, name := range names {
			err = cmp.Or(err, readLatest(name, refusals, latest))
		}
	}
	if err != nil {
		return fmt.Errorf("the log has been restarted, so earlier results must be read before anything is submitted: %w", err)
	}
	i, rows := -1, namer{} // the heading comes first
	return readRecords(bytes.NewReader(f.Results()), func(r record) {
		v, known := latest[rows.name(&r)]
		if i >= 0 && known && turnedDown(v.status, v.outcome) && v.position/ledger.PositionStep < *f.began/ledger.PositionStep {
			f.Rows[i].Status, f.Rows[i].Position, f.Rows[i].Outcome = Withheld, v.position, cmp.Or(v.outcome, string(v.status))
			f.answered.Add(1)
		}
		i++
	})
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

// readLatest notes a file's refusals, or else its later results of the rows that have one.
func readLatest(name string, refusals bool, latest map[rowName]record) error {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	rows := namer{}
	return readRecords(bufio.NewReaderSize(file, 1<<20), func(r record) {
		row, down := rows.name(&r), turnedDown(r.status, r.outcome)
		if last, has := latest[row]; down == refusals && (down && !has || has && (down || r.logged) && r.position > last.position) {
			r.status, r.outcome = api.Status(strings.Clone(string(r.status))), strings.Clone(r.outcome)
			latest[row] = r
		}
	})
}
