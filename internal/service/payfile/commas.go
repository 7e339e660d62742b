package payfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/runtime/sheet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A comma too many shows in a row's width, unless the row also leaves out an optional cell. The comma then splits one cell, and those
// from there to the gap move by one column. If that changes a key, an account or an amount, the last of those to change has put a
// part of itself, or all, into an optional column beside it. So it is enough to ask of each such neighbour whether it may belong to the
// required column. See journal/one-rule-for-commas.md and journal/testing-the-edge.md.

// The directions from a column.
const (
	before = -1
	after  = 1
)

var (
	// numberEdge matches a cell that may be the rest of an amount, by its direction. A dash or an equals sign can stand for no decimals.
	// Spreadsheets put unseen marks of direction around amounts in some languages.
	numberEdge = map[int]*regexp.Regexp{
		before: regexp.MustCompile(`\p{Nd}[\pZ\p{Cf}]*$`),
		after:  regexp.MustCompile(`^[\pZ\p{Cf}]*(\p{Nd}|\p{Pd}|=(\PL|$|[A-Z]{3}([^\w(]|$)))`),
	}
	uuid = regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)

	// The required columns, with the amount first, as errors speak of them.
	required = []int{amountColumn, keyColumn, fromColumn, toColumn}
	nouns    = map[int]string{amountColumn: "amount", keyColumn: "key", fromColumn: "account", toColumn: "account"}
)

// checkCommas takes a table's last row, which is a payment as it stands.
func (l Layout) checkCommas(table *sheet.Table) error {
	if l.FullRows && table.Short() {
		return errors.New("it leaves out a cell, though --full-rows says that no row does; check every row, and give each all its cells")
	}
	if l.FullRows && l.Total != 0 || !table.HasCommas() {
		return nil
	}
	name, side, found := reading{table: table}.findDoubt()
	if !found || l.FullRows && name != amountColumn { // a total would not show that
		return nil
	}
	cures := "save the file with semicolons or tabs"
	if _, _, found := (reading{table, []int{name}}).findDoubt(); !found {
		cures = fmt.Sprintf("put the %s in quotes, or %s", nouns[name], cures)
	} else if _, _, found := (reading{table, required}).findDoubt(); !found {
		cures = "put the key, the accounts and the amount in quotes, or " + cures
	}
	cell, _ := table.Beside(name, 0)
	next, _ := table.Beside(name, side)
	doubt := "may be one number or two cells; if it is one, write only its digits; if two"
	flags := "--full-rows and its --total"
	if name != amountColumn {
		flags = "--full-rows"
		doubt = fmt.Sprintf("may be two cells, or a stray comma may have split or moved the %s; if one has, remove it; if not", nouns[name])
	}
	return fmt.Errorf("%.90q %s, %s; or give %s if a program wrote the file, with every cell of every row", join(cell, next, side, ","), doubt, cures, flags)
}

// reading is a table's last row, as if some more of its columns were in quotes.
type reading struct {
	table  *sheet.Table
	quoted []int
}

// findDoubt returns a required column whose neighbour on one side may belong to it.
func (r reading) findDoubt() (name, side int, found bool) {
	for _, name := range required {
		for _, side := range []int{before, after} {
			if r.mayLeaveOut(name, side) && r.mayOwnNeighbour(name, side) {
				return name, side, true
			}
		}
	}
	return 0, 0, false
}

// mayLeaveOut reports whether an optional column is beside a required one. An amount, which may have many commas, looks past the key.
func (r reading) mayLeaveOut(name, side int) bool {
	cell, exists := r.table.Beside(name, side)
	if exists && name == amountColumn && cell.Name == keyColumn {
		cell, exists = r.table.Beside(name, 2*side)
	}
	return exists && !slices.Contains(required, cell.Name)
}

// mayOwnNeighbour reports whether the cell on one side of a required column may be a part of that column's true cell, or all of it.
// Quotes show that a cell is whole, but not that it is in its column.
func (r reading) mayOwnNeighbour(name, side int) bool {
	cell, _ := r.table.Beside(name, 0)
	next, _ := r.table.Beside(name, side)
	if next.Text == "" {
		return false
	}
	if mayBeOne(cell, next, side) && !r.isQuoted(name, 0, cell) && !r.isQuoted(name, side, next) {
		return true
	}
	opposite, exists := r.table.Beside(name, -side)
	whole := strings.ReplaceAll(next.Text, ",", "") // the comma may have slipped between its quotes
	return exists && fits(name, whole) && (!slices.Contains(required, opposite.Name) || r.mayOwnNeighbour(opposite.Name, side))
}

func (r reading) isQuoted(name, columns int, cell sheet.Cell) bool {
	return slices.Contains(r.quoted, cell.Name) || r.table.QuotedBeside(name, columns)
}

// mayBeOne reports whether a required column's cell and its neighbour may be the two parts of one.
func mayBeOne(cell, next sheet.Cell, side int) bool {
	if cell.Name == amountColumn {
		return numberEdge[side].MatchString(next.Text) && !uuid.MatchString(next.Text)
	}
	return fits(cell.Name, join(cell, next, side, ""))
}

// fits reports whether a text can be a required column's cell.
func fits(name int, text string) bool {
	var err error
	switch name {
	case amountColumn:
		return strings.Trim(text, "0123456789") == ""
	case keyColumn:
		_, err = ledger.ParseKey(text)
	default:
		_, err = iso20022.ParseCell(text)
	}
	return err == nil
}

func join(cell, next sheet.Cell, side int, separator string) string {
	if side == before {
		cell, next = next, cell
	}
	return cell.Text + separator + next.Text
}
