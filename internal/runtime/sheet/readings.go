package sheet

import (
	"bytes"
	"iter"
	"slices"
	"strings"
)

// Reading is what a row says if one of its commas is part of a cell, and its writer has left out an optional cell.
// The row then has as many commas as a sound one, so its width shows nothing.
type Reading struct {
	Row    []string // in the order of names
	Joined string   // the cell that has the comma
	// AtEnd says that the cell which is left out is the last, as a sound row may have it.
	AtEnd bool
}

// Short reports whether the last row of a strict table leaves out cells at its end.
func (t *Table) Short() bool { return len(t.cells) < t.width }

// OtherReadings yields those of a strict table's last row in which a required cell, given by the index of its name,
// is another text that fits. That is the cell joined to a neighbour, or else the next cell.
func (t *Table) OtherReadings(name int, fits func(string) bool) iter.Seq[Reading] {
	return func(yield func(Reading) bool) {
		if t.csv.Comma != ',' || t.width == t.required {
			return
		}
		at := t.columns[name]
		before, own, next := cellAt(t.cells, at-1), cellAt(t.cells, at), cellAt(t.cells, at+1)
		others := slices.DeleteFunc([]string{before + "," + own, own + "," + next, next}, func(text string) bool { return !fits(text) })
		for comma := 0; len(others) > 0 && comma <= at && comma+1 < len(t.cells); comma++ {
			if !t.mayJoin(comma) {
				continue
			}
			joined := cellAt(t.cells, comma) + "," + cellAt(t.cells, comma+1)
			cells := slices.Concat(t.cells[:comma], []string{joined}, t.cells[comma+2:], make([]string, t.width-len(t.cells)))
			for gap := range t.width {
				if slices.Contains(t.columns[:t.required], gap) {
					continue
				}
				row := t.pick(make([]string, len(t.names)), slices.Insert(slices.Clip(cells), gap, ""))
				moved := gap > at && comma < at || strings.Contains(row[name], ",")
				if moved && slices.Contains(others, row[name]) && !yield(Reading{row, joined, gap == t.width-1}) {
					return
				}
			}
		}
	}
}

// mayJoin reports whether a cell and the next could be one. A quote shows where a cell ends, but not that an empty one is meant beside it.
func (t *Table) mayJoin(column int) bool {
	left, right := t.isQuoted(column), t.isQuoted(column+1)
	return !left && (!right || isEmpty(t.cells[column])) || !right && isEmpty(t.cells[column+1])
}

func (t *Table) isQuoted(column int) bool {
	if !bytes.Contains(t.raw, []byte(`"`)) {
		return false
	}
	first, _ := t.csv.FieldPos(0)
	line, at := t.csv.FieldPos(column)
	text := bytes.Split(t.raw, []byte("\n"))
	text = text[slices.IndexFunc(text, func(line []byte) bool { return len(bytes.TrimSuffix(line, []byte("\r"))) > 0 }):]
	return bytes.HasPrefix(text[line-first][min(at-1, len(text[line-first])):], []byte(`"`))
}
