package sheet

import (
	"bytes"
	"slices"
)

// Cell is one of a strict table's last row.
type Cell struct {
	// Name is the index of its column's name, or -1 if that has none.
	Name int
	Text string
}

// HasCommas reports whether commas separate the cells.
func (t *Table) HasCommas() bool { return t.csv.Comma == ',' }

// Short reports whether the last row of a strict table leaves out cells at its end.
func (t *Table) Short() bool { return len(t.cells) < t.width }

// Beside returns the cell that is so many columns to the right of a name's, if the heading has such a column.
func (t *Table) Beside(name, columns int) (_ Cell, exists bool) {
	at := t.columns[name] + columns
	if at < 0 || at >= t.width {
		return Cell{}, false
	}
	return Cell{slices.Index(t.columns, at), cellAt(t.cells, at)}, true
}

// QuotedBeside reports whether a cell that Beside has found is in quotes.
func (t *Table) QuotedBeside(name, columns int) bool {
	column := t.columns[name] + columns
	if column >= len(t.cells) || !bytes.Contains(t.raw, []byte(`"`)) {
		return false
	}
	first, _ := t.csv.FieldPos(0)
	line, at := t.csv.FieldPos(column)
	text := bytes.Split(t.raw, []byte("\n"))
	text = text[slices.IndexFunc(text, func(line []byte) bool { return len(bytes.TrimSuffix(line, []byte("\r"))) > 0 }):]
	return bytes.HasPrefix(text[line-first][min(at-1, len(text[line-first])):], []byte(`"`))
}
