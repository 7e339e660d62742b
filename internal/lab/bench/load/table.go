package load

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// table streams some columns of CSV, as people and spreadsheets save it. It passes over only blank lines and comments.
type table struct {
	names   []string
	columns []int // where each name is in a line
	width   int   // of the heading
	csv     *csv.Reader
	skipped int // lines read before csv took over
	row     []string
	comment func(string) error
}

var errBareReturn = errors.New("its lines end in a carriage return alone; save it with LF or CRLF")

// newTable reads up to the heading. Without a heading, the columns are in the order of names.
func newTable(r io.Reader, names []string, comment func(string) error) (*table, error) {
	t := &table{names: names, width: len(names), row: make([]string, len(names)), comment: comment}
	for i := range names {
		t.columns = append(t.columns, i)
	}
	text := bufio.NewReaderSize(transform.NewReader(bufio.NewReaderSize(r, 1<<20), unicode.BOMOverride(transform.Nop)), 64<<10)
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
func (t *table) begin(line string, rest io.Reader) error {
	alone := cellsLike(line, strings.NewReader(line))
	alone.LazyQuotes = true
	cells, _ := alone.Read() // only an empty line fails, and has none
	columns, err := t.find(cells)
	switch {
	case err == nil:
		t.columns, t.width, t.csv = columns, len(cells), cellsLike(line, rest)
	case blank(cells) || t.isComment(cells):
		err = t.remark(cells)
	case strings.IndexAny(cells[0], "0123456789") == 0:
		t.csv = cellsLike(line, io.MultiReader(strings.NewReader(line), rest))
		return nil
	}
	if err == nil {
		t.skipped++
	}
	return err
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
func (t *table) find(heading []string) (columns []int, _ error) {
	for _, name := range t.names {
		is := func(cell string) bool { return strings.EqualFold(strings.Trim(cell, "# \t"), name) }
		i := slices.IndexFunc(heading, is)
		if i < 0 || slices.ContainsFunc(heading[i+1:], is) {
			return nil, fmt.Errorf("the heading needs one column %q, as in %s, but is %.60q", name, strings.Join(t.names, ","), strings.Join(heading, ","))
		}
		columns = append(columns, i)
	}
	return columns, nil
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// isComment tells a comment from a row that begins with a spreadsheet's error, such as #N/A, or with a column that is not read.
func (t *table) isComment(cells []string) bool {
	return strings.HasPrefix(cells[0], "#") &&
		(len(cells) < len(t.names) || blank(cells[1:]) || strings.HasPrefix(cells[0], "# ") && slices.Contains(t.columns, 0))
}

// remark takes a line that is no row, unless rows hide in it.
func (t *table) remark(cells []string) error {
	text := strings.TrimSpace(strings.Join(cells, " "))
	if strings.Contains(text, "\r") {
		return errBareReturn
	}
	return t.comment(strings.TrimPrefix(text, "#"))
}

// next returns a row's cells in the order of names, or io.EOF. The slice is reused.
func (t *table) next() ([]string, error) {
	for {
		cells, err := t.csv.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", t.skipped+malformed.StartLine, malformed.Err)
		} else if err != nil {
			return nil, err
		}
		if blank(cells) || t.isComment(cells) {
			if err := t.remark(cells); err != nil {
				return nil, t.at(err)
			}
			continue
		}
		if needed := slices.Max(t.columns) + 1; len(cells) < needed || len(cells) > t.width && !blank(cells[needed:]) {
			return nil, t.at(fmt.Errorf("%d fields, not %d", len(cells), t.width))
		}
		for i, column := range t.columns {
			t.row[i] = strings.TrimSpace(cells[column])
		}
		return t.row, nil
	}
}

// at says on which line the last row began.
func (t *table) at(err error) error {
	line, _ := t.csv.FieldPos(0)
	return fmt.Errorf("line %d: %w", t.skipped+line, err)
}
