// Package sheet reads CSV as people and spreadsheets save it.
package sheet

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Table streams some columns. Below its heading, it passes over only blank lines and comments.
type Table struct {
	// Comment is told of each comment. A table that NewStrict has made has none.
	Comment func(string) error

	names    []string
	required int // of the names, from the first
	heading  []string
	columns  []int // where each name is in a line, or -1
	width    int   // of the heading
	csv      *csv.Reader
	skipped  int   // lines read before csv took over
	start    int64 // their bytes
	row      []string

	// These are of a strict table.
	text  []byte   // the whole file, in UTF-8
	raw   []byte   // the part of it that has the last row
	cells []string // that row's
	cut   error    // what is wrong if no line follows
}

var errBareReturn = errors.New("its lines end in a carriage return alone; save it with LF or CRLF")

// New reads up to the heading. Without a heading, the columns are in the order of names. Other columns are not read.
func New(r io.Reader, names []string, comment func(string) error) (*Table, error) {
	t := &Table{names: names, required: len(names), width: len(names), Comment: comment}
	for i := range names {
		t.columns = append(t.columns, i)
	}
	return t.open(transform.NewReader(bufio.NewReaderSize(r, 1<<20), unicode.BOMOverride(transform.Nop)))
}

// NewStrict is New for a table of which no cell may be missed. It needs a heading with the first so many names, and may have a
// title above that. A cell in any other column than the names' is an error, as is a row that is wider than the heading or may be damaged.
func NewStrict(text []byte, names []string, required int) (*Table, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(text, []byte("\r\r\n")) { // as when a program that ends its lines in CRLF writes in Windows' text mode
		text = bytes.ReplaceAll(text, []byte("\r\r\n"), []byte("\r\n"))
	}
	return (&Table{names: names, required: required, text: text}).open(bytes.NewReader(text))
}

func (t *Table) strict() bool { return t.Comment == nil }

func (t *Table) open(r io.Reader) (*Table, error) {
	t.row = make([]string, len(t.names))
	text := bufio.NewReaderSize(r, 64<<10)
	for t.csv == nil {
		line, err := text.ReadSlice('\n')
		switch {
		case strings.Contains(strings.TrimSpace(string(line)), "\r"):
			err = errBareReturn
		case errors.Is(err, bufio.ErrBufferFull):
			err = errors.New("it is too long for a comment or a heading")
		case len(line) == 0 && errors.Is(err, io.EOF):
			t.csv, err = csv.NewReader(text), nil
		case err == nil || errors.Is(err, io.EOF):
			err = t.begin(string(line), text)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", t.skipped+1, err)
		}
	}
	return t, nil
}

// begin takes a line that no row has come before.
func (t *Table) begin(line string, rest io.Reader) error {
	cells := split(line, line)
	columns, err := t.find(cells)
	switch {
	case err == nil:
		t.heading, t.columns, t.width, t.csv = cells, columns, len(cells), cellsLike(line, rest)
		err = t.checkTitles(line)
	case t.strict():
		if t.isTitle(cells) {
			err = nil
		}
	case blank(cells) || t.isComment(cells):
		err = t.remark(cells)
	case strings.IndexAny(cells[0], "0123456789") == 0:
		t.csv = cellsLike(line, io.MultiReader(strings.NewReader(line), rest))
		return nil
	}
	if err == nil {
		t.skipped, t.start = t.skipped+1, t.start+int64(len(line))
	}
	return err
}

// isTitle reports whether some cells are only one, or too few even for a row that lacks one.
func (t *Table) isTitle(cells []string) bool {
	return len(slices.DeleteFunc(cells, isEmpty)) < max(t.required-1, 2)
}

// checkTitles reads the lines above a strict table's heading again, since only that shows the separator.
func (t *Table) checkTitles(heading string) error {
	if !t.strict() {
		return nil
	}
	for i, line := range strings.Split(string(t.text[:t.start]), "\n") {
		if !t.isTitle(split(line, heading)) {
			return fmt.Errorf("the heading must be above every row, but line %d has one", i+1)
		}
	}
	return nil
}

// split returns the cells of one line, by the separator of another.
func split(line, like string) []string {
	alone := cellsLike(like, strings.NewReader(line))
	alone.LazyQuotes = true
	cells, _ := alone.Read() // only an empty line fails, and has none
	return cells
}

// cellsLike returns a reader with the separator that comes first in a line.
func cellsLike(line string, r io.Reader) *csv.Reader {
	cells := csv.NewReader(r)
	if i := strings.IndexAny(line, ",;\t"); i >= 0 {
		cells.Comma = rune(line[i])
	}
	cells.FieldsPerRecord, cells.ReuseRecord, cells.TrimLeadingSpace = -1, true, cells.Comma != '\t'
	return cells
}

// find returns where each name is in a heading.
func (t *Table) find(heading []string) (columns []int, _ error) {
	for n, name := range t.names {
		is := func(cell string) bool { return strings.EqualFold(strings.Trim(cell, "# \t"), name) }
		i := slices.IndexFunc(heading, is)
		if i < 0 && n < t.required || slices.ContainsFunc(heading[i+1:], is) {
			return nil, fmt.Errorf("the heading needs one column %q, as in %s, but is %.60q", name, strings.Join(t.names[:t.required], ","), strings.Join(heading, ","))
		}
		columns = append(columns, i)
	}
	return columns, nil
}

func isEmpty(cell string) bool { return strings.TrimSpace(cell) == "" }

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return !isEmpty(cell) })
}

// isComment tells a comment from a row that begins with a spreadsheet's error, such as #N/A, or with a column that is not read.
func (t *Table) isComment(cells []string) bool {
	return !t.strict() && strings.HasPrefix(cells[0], "#") &&
		(len(cells) < len(t.names) || blank(cells[1:]) || strings.HasPrefix(cells[0], "# ") && slices.Contains(t.columns, 0))
}

// remark takes a line that is no row, unless rows hide in it.
func (t *Table) remark(cells []string) error {
	text := strings.TrimSpace(strings.Join(cells, " "))
	if strings.Contains(text, "\r") {
		return errBareReturn
	}
	if t.strict() {
		return nil
	}
	return t.Comment(strings.TrimPrefix(text, "#"))
}

// Next returns a row's cells in the order of names, or io.EOF. The slice is reused.
func (t *Table) Next() ([]string, error) {
	for {
		from := t.csv.InputOffset()
		cells, err := t.csv.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", t.skipped+malformed.StartLine, malformed.Err)
		} else if err != nil {
			return nil, cmp.Or(t.cut, err)
		}
		if t.strict() {
			t.cut, t.cells, t.raw = nil, cells, t.text[t.start+from:t.start+t.csv.InputOffset()]
		}
		if slices.ContainsFunc(cells, t.hidesRow) {
			return nil, t.At(errors.New(`a " that is closed only on a later line would make rows into one cell; remove it`))
		}
		if blank(cells) || t.isComment(cells) {
			if err := t.remark(cells); err != nil {
				return nil, t.At(err)
			}
			continue
		}
		if err := t.checkUnread(cells); err != nil {
			return nil, t.At(err)
		}
		if len(cells) <= slices.Max(t.columns[:t.required]) || len(cells) > t.width && !blank(cells[slices.Max(t.columns)+1:]) {
			return nil, t.At(fmt.Errorf("%d fields, not %d", len(cells), t.width))
		}
		if err := t.checkShape(cells); err != nil {
			return nil, err
		}
		return t.pick(t.row, cells), nil
	}
}

// pick fills a row with a line's cells, in the order of names.
func (t *Table) pick(row, cells []string) []string {
	for i, column := range t.columns {
		row[i] = cellAt(cells, column)
	}
	return row
}

func cellAt(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	return strings.TrimSpace(cells[column])
}

// ErrUnread marks a cell of a strict table whose column has a name, but none that was asked for.
var ErrUnread = errors.New("would not be read")

func (t *Table) checkUnread(cells []string) error {
	for i := 0; t.strict() && i < len(cells); i++ {
		switch {
		case slices.Contains(t.columns, i) || isEmpty(cells[i]):
		case i < t.width && !isEmpty(t.heading[i]):
			return fmt.Errorf("the column %.40q %w", t.heading[i], ErrUnread)
		default:
			return fmt.Errorf("%.40q is in column %d, which has no heading; a cell that has a %q needs quotes", cells[i], i+1, t.csv.Comma)
		}
	}
	return nil
}

// Line returns the line on which the last row began.
func (t *Table) Line() int {
	line, _ := t.csv.FieldPos(0)
	return t.skipped + line
}

// At adds that to an error.
func (t *Table) At(err error) error { return fmt.Errorf("line %d: %w", t.Line(), err) }
