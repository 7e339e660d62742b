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
	text   []byte // the whole file, in UTF-8
	raw    []byte // the part of it that has the last row
	cut    error  // what is wrong if no line follows
	usual  int    // the first row's width
	ragged bool   // rows leave cells out, so their width does not show one cell too many
	split  error  // what is wrong if they do
}

// currency tells the end of 12,50 Swedish kronor from that of 950,40 hours overtime.
const currency = `(\p{Sc}|(?i:eur(os?)?|usd|gbp|chf|[sn][eo]k|dkk|pln|kron(a|e|er|or)|dollars?|pounds?|francs?|pesos?|z[lł]oty|rupees?)\b)`

var (
	account = regexp.MustCompile(`(?i)^(\d+:\d+|XT\d{17,})$`)
	uuid    = regexp.MustCompile(`(?i)^[0-9a-f]{8}-`)
	// fixedLength is a UUID or an IBAN, of which a part is never valid.
	fixedLength = regexp.MustCompile(uuid.String() + `|^XT`)
	// oneNumber is as people write amounts: 1,200 and 1,200.00 Swedish kronor and 12,50 € and 12,-.
	oneNumber = regexp.MustCompile(`^((\d{1,3},\d{3}|\d+,000)(\.\d*)?\D*|\d+,(\d\d?|\p{Pd}+)(\D{0,4}|\pZ+[^\d\pZ]+|(\D*[^\d\pL])?` + currency + `\D*))$`)
	// surelyOne begins so much like an amount that nothing after it matters.
	surelyOne = regexp.MustCompile(`^(\d{1,3},\d{3}\.\d\d[^\d.]|\d+,000(\pZ|$)|\d{1,3},\d{3}\pZ+[^\d\pZ]|(\d{1,3},\d{3}|\d+,\d\d)\pZ*` + currency + `)`)
	// oddNumber, such as 250000,101, is far more often two cells.
	oddNumber = regexp.MustCompile(`^\d+,\d{1,3}(\.\d*)?\D{0,4}$`)
	// textWithNumber ends in one that has a comma.
	textWithNumber = regexp.MustCompile(`\d,\d{1,3}$`)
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
	for _, column := range t.columns[:t.required] {
		switch both := t.joined(cells, column); {
		case oneNumber.MatchString(both) || surelyOne.MatchString(both):
			return t.errSplit(both)
		case t.split == nil && oddNumber.MatchString(both):
			t.split = t.errSplit(both)
		case t.split == nil && both != "" && t.endsEarlierNumber(cells, column):
			t.split = t.At(fmt.Errorf("%.40q may be one cell or two; put it, or its first part, in quotes", cells[column-1]+","+cells[column]))
		}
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
	end := t.text[len(t.text)-1]
	if end == '\n' || end == '\r' {
		return false
	}
	last := len(cells) - 1
	return len(cells) < t.width ||
		end != '"' && slices.Contains(t.columns[:t.required], last) && !fixedLength.MatchString(withoutSpace(cells[last]))
}

func isNumber(cell string) bool { return cell != "" && strings.Trim(cell, "0123456789") == "" }

// joined returns a number with the next cell, if the row would be sound too with those as one cell, and its last left out.
func (t *Table) joined(cells []string, column int) string {
	required, head := t.columns[:t.required], strings.TrimSpace(cells[column])
	if t.csv.Comma != ',' || len(cells) <= slices.Max(required)+1 || !isNumber(head) {
		return ""
	}
	for _, later := range required {
		if moved := strings.TrimSpace(cells[later+1]); later > column && !isNumber(moved) && !uuid.MatchString(moved) {
			return ""
		}
	}
	if t.isQuoted(column) || t.isQuoted(column+1) {
		return ""
	}
	return head + "," + strings.TrimSpace(cells[column+1])
}

// endsEarlierNumber reports whether a number may belong to the text before it, as in Bonus of 1,200, and the next cell in its place.
func (t *Table) endsEarlierNumber(cells []string, column int) bool {
	return column > 0 && !slices.Contains(t.columns[:t.required], column-1) && !t.isQuoted(column-1) &&
		textWithNumber.MatchString(cells[column-1]+","+cells[column]) && isNumber(strings.TrimSpace(cells[column+1]))
}

func (t *Table) isQuoted(column int) bool {
	first, _ := t.csv.FieldPos(0)
	line, at := t.csv.FieldPos(column)
	text := bytes.Split(t.raw, []byte("\n"))
	text = text[slices.IndexFunc(text, func(line []byte) bool { return len(bytes.TrimSuffix(line, []byte("\r"))) > 0 }):]
	return bytes.HasPrefix(text[line-first][min(at-1, len(text[line-first])):], []byte(`"`))
}

func (t *Table) errSplit(both string) error {
	return t.At(fmt.Errorf("%.40q may be one number or two cells; if it is one, write only its digits; "+
		"if two, put either in quotes, make the number's column the last, or save the file with semicolons", both))
}
