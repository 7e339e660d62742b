package payfile

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// unsent is the status of a row that this run has not submitted. An earlier one may have.
const unsent api.Status = "unsent"

// Results returns a CSV that has each row and its result.
func (f *File) Results() []byte {
	const usualRow = 128 // bytes
	text := append(make([]byte, 0, usualRow*len(f.Rows)), "line,key,from,to,amount,status,position,outcome,reference\n"...)
	for i := range f.Rows {
		r, key, from, to, position := &f.Rows[i], "", "", "", ""
		if !r.keyless {
			key = r.Key.String()
		}
		if !r.fromRouted {
			from = r.From.String()
		}
		if !r.toRouted {
			to = r.To.String()
		}
		if r.Position != 0 {
			position = strconv.FormatUint(r.Position, 10)
		}
		for _, cell := range [...]string{
			strconv.Itoa(r.Line), key, from, to, strconv.FormatInt(r.Amount, 10),
			string(cmp.Or(r.Status, unsent)), position, strings.Map(plain, r.Outcome),
		} {
			text = append(append(text, cell...), ',')
		}
		text = append(escape.AppendCell(text, r.Reference), '\n')
	}
	return text
}

// Save writes the results, and returns where. It keeps earlier ones if they may say what the gateway has forgotten.
func (f *File) Save(name string) (string, error) {
	if _, err := os.Stat(name); err == nil && slices.ContainsFunc(f.Rows, func(r Row) bool { return r.Status == api.Forgotten }) {
		name += ".later.csv"
	}
	return name, durable.WriteFile(name, f.Results(), 0o600)
}

// plain keeps a payee's own code for a reason from being anything but a word.
func plain(r rune) rune {
	if unicode.IsLetter(r) || unicode.IsDigit(r) {
		return r
	}
	return '_'
}

// Summary counts the rows of a file.
type Summary struct {
	Rows   int `json:"rows"`
	Posted int `json:"posted"`
	// PostedBefore is how many of those were in the log when the run began.
	PostedBefore int `json:"posted_before,omitzero"`
	// Others has the rest, by their outcome or else their status.
	Others map[string]int `json:"others"`
}

// Summary takes the position that the log had when the run began.
func (f *File) Summary(began uint64) Summary {
	s := Summary{Rows: len(f.Rows), Others: map[string]int{}}
	for i := range f.Rows {
		r := &f.Rows[i]
		if !r.Posted() {
			s.Others[cmp.Or(r.Outcome, string(cmp.Or(r.Status, unsent)))]++
		} else if s.Posted++; r.Position <= began {
			s.PostedBefore++
		}
	}
	return s
}
