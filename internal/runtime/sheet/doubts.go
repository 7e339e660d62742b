package sheet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file finds the rows that are sound CSV, but may not say what their writer meant.

// doubts is what earlier rows and the file's end say about a row.
type doubts struct {
	end    byte  // the file's last character, if that is ASCII
	cut    error // what is wrong if no line follows
	usual  int   // the first row's width
	ragged bool  // rows leave cells out, so their width does not show one cell too many
	split  error // what is wrong if they do
}

// endOf takes UTF-8, or UTF-16 in either order.
func endOf(text []byte) byte {
	if text = bytes.TrimSuffix(text, []byte{0}); len(text) == 0 {
		return 0
	}
	return text[len(text)-1]
}

var (
	account = regexp.MustCompile(`(?i)^(\d+:\d+|XT\d{17,})$`)
	// fixedLength is a UUID or an IBAN, of which a part is never valid.
	fixedLength = regexp.MustCompile(`(?i)^([0-9a-f]{8}-|XT)`)
	// numberTail is what follows the comma in 1,200 and 12,50 € and 1,200.00 and 12,-.
	numberTail = regexp.MustCompile(`^(\d{1,3}(\.\d*)?|\p{Pd}+)(\p{Sc}|[A-Z]{3})?$`)
)

func withoutSpace(text string) string { return strings.Join(strings.Fields(text), "") }

// hidesRow tells rows between two stray quotes, such as ditto marks, from a cell of several lines, such as an address.
// Every table has an account in each row.
func (t *Table) hidesRow(cell string) bool {
	if !strings.ContainsAny(cell, "\r\n") || strings.Count(cell, string(t.csv.Comma)) < t.required-1 {
		return false
	}
	pieces := strings.FieldsFunc(cell, func(r rune) bool { return strings.ContainsRune(",;\t\r\n\"", r) })
	return slices.ContainsFunc(pieces, func(piece string) bool { return account.MatchString(withoutSpace(piece)) })
}

// checkDoubts takes a row that has every required cell.
func (t *Table) checkDoubts(cells []string) error {
	if !t.strict() {
		return nil
	}
	if len(cells) > t.width { // its cells may have moved over, as after an amount of 1,200
		return t.At(fmt.Errorf("%d fields, not %d; a cell that has a %q needs quotes", len(cells), t.width, t.csv.Comma))
	}
	if len(cells) < t.width && slices.ContainsFunc(cells, t.hidesCells) {
		return t.At(errors.New(`two stray " would make several cells into one; remove them`))
	}
	if t.mayBeCut(cells) {
		t.cut = t.At(errors.New("the file ends inside this row, so it may be cut off; if it is whole, add a line break at its end"))
	}
	t.usual = cmp.Or(t.usual, len(cells))
	t.ragged = t.ragged || len(cells) != t.usual || !blank(t.heading[len(cells):])
	if t.split == nil {
		t.split = t.splitNumber(cells)
	}
	if t.ragged {
		return t.split
	}
	return nil
}

// hidesCells reports whether a cell is what lies between two ditto marks on one line.
func (t *Table) hidesCells(cell string) bool {
	cell, separator := strings.Trim(cell, " "), string(t.csv.Comma)
	return strings.HasPrefix(cell, separator) && strings.HasSuffix(cell, separator)
}

// mayBeCut reports whether a row, if it is the last, may have lost a cell or the end of a number. Many programs do not end their
// last line, so that alone is no fault.
func (t *Table) mayBeCut(cells []string) bool {
	if t.end == '\n' || t.end == '\r' {
		return false
	}
	last := len(cells) - 1
	return len(cells) < t.width ||
		t.end != '"' && slices.Contains(t.columns[:t.required], last) && !fixedLength.MatchString(withoutSpace(cells[last]))
}

// splitNumber returns an error if two cells may be one number with a comma in it, in a row that leaves out a cell at its end.
func (t *Table) splitNumber(cells []string) error {
	required := t.columns[:t.required]
	if t.csv.Comma != ',' || len(cells) <= slices.Max(required)+1 {
		return nil
	}
	for _, i := range required {
		if head := withoutSpace(cells[i]); head != "" && strings.Trim(head, "0123456789") == "" && numberTail.MatchString(withoutSpace(cells[i+1])) {
			return t.At(fmt.Errorf("%.40q may be one number or two cells, since some rows leave cells out; "+
				"write numbers in digits only, and give every row all %d cells", head+","+cells[i+1], t.width))
		}
	}
	return nil
}
