package sheet

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file finds the rows that are sound CSV, but have been cut off, or have lost their shape to a stray quote or separator.

var (
	account = regexp.MustCompile(`(?i)^(\d+:\d+|XT\d{17,})$`)
	// fixedLength is a UUID or an IBAN, of which a part is never valid.
	fixedLength = regexp.MustCompile(`(?i)^([0-9a-f]{8}-|XT)`)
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

// checkShape takes a row that has every required cell.
func (t *Table) checkShape(cells []string) error {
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
	end := t.text[len(t.text)-1]
	if end == '\n' || end == '\r' {
		return false
	}
	last := len(cells) - 1
	return len(cells) < t.width ||
		end != '"' && slices.Contains(t.columns[:t.required], last) && !fixedLength.MatchString(withoutSpace(cells[last]))
}
