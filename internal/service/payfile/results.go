package payfile

import (
	"cmp"
	"strconv"
	"strings"
	"unicode"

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
	// BeforeUnknown says that the gateway could not tell that, so any of them may have been.
	BeforeUnknown bool `json:"posted_before_unknown,omitzero"`
	// Others has the rest, by their outcome or else their status.
	Others map[string]int `json:"others"`
}

// Summary counts the rows as Pay has left them.
func (f *File) Summary() Summary {
	s := Summary{Rows: len(f.Rows), Others: map[string]int{}}
	for i := range f.Rows {
		r := &f.Rows[i]
		if r.Status == Withheld {
			s.Others[string(Withheld)]++
		} else if !r.Posted() {
			s.Others[cmp.Or(r.Outcome, string(cmp.Or(r.Status, unsent)))]++
		} else if s.Posted++; f.began == nil {
			s.BeforeUnknown = true
		} else if r.Position <= *f.began {
			s.PostedBefore++
		}
	}
	return s
}
