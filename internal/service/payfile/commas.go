package payfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/runtime/sheet"
)

// A comma too many shows in a row's width, unless the row also leaves out an optional cell. If the two are on one side of the amount,
// that keeps its place. Otherwise it is split, or moves by one column, so some of its digits are in the next cell towards the one that is
// left out. No account can move with it, since neither a key nor an amount reads as one. So it is enough to look at that one
// neighbour, on each side that has an optional column before any account. See journal/one-rule-for-commas.md.

// The directions from the amount.
const (
	before = -1
	after  = 1
)

var (
	// numberEdge matches a cell that may be the rest of a number, by its direction. A dash or an equals sign can stand for no decimals.
	// Spreadsheets put unseen marks of direction around amounts in some languages.
	numberEdge = map[int]*regexp.Regexp{
		before: regexp.MustCompile(`\p{Nd}[\pZ\p{Cf}]*$`),
		after:  regexp.MustCompile(`^[\pZ\p{Cf}]*(\p{Nd}|\p{Pd}|=(\PL|$|[A-Z]{3}([^\w(]|$)))`),
	}
	uuid = regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)
)

// checkCommas takes a table's last row, which is a payment as it stands.
func (l Layout) checkCommas(table *sheet.Table) error {
	if l.FullRows && table.Short() {
		return errors.New("it leaves out a cell, though --full-rows says that no row does; check every row, and give each all its cells")
	}
	if l.FullRows || !table.HasCommas() {
		return nil
	}
	for _, side := range []int{before, after} {
		if mayLeaveOut(table, side) {
			if err := checkNeighbour(table, side); err != nil {
				return err
			}
		}
	}
	return nil
}

func isAccount(c sheet.Cell) bool { return c.Name == fromColumn || c.Name == toColumn }

// mayLeaveOut reports whether one side of the amount has an optional column before any account.
func mayLeaveOut(table *sheet.Table, side int) bool {
	cell, exists := table.Beside(amountColumn, side)
	if exists && cell.Name == keyColumn {
		cell, exists = table.Beside(amountColumn, 2*side)
	}
	return exists && !isAccount(cell)
}

// checkNeighbour refuses a row if the cell on one side of the amount may be a part of the true amount, or all of it.
func checkNeighbour(table *sheet.Table, side int) error {
	next, _ := table.Beside(amountColumn, side)
	if !numberEdge[side].MatchString(next.Text) || uuid.MatchString(next.Text) {
		return nil
	}
	amount, _ := table.Beside(amountColumn, 0)
	opposite, exists := table.Beside(amountColumn, -side)
	// Quotes show that a cell is whole, but not that it is in its column. Only a number can have taken the amount's place.
	mayHaveMoved := strings.Trim(next.Text, "0123456789") == ""
	quotesSettle := !mayHaveMoved || !exists || isAccount(opposite)
	if amount.Quoted && quotesSettle || next.Quoted && !mayHaveMoved {
		return nil
	}
	pair, cures := amount.Text+","+next.Text, "save the file with semicolons or tabs"
	if side == before {
		pair = next.Text + "," + amount.Text
	}
	if quotesSettle {
		cures = "put the amount in quotes, or " + cures
	}
	return fmt.Errorf("%.90q may be one number or two cells; if it is one, write only its digits; if two, %s; "+
		"or give --full-rows if a program wrote the file, with every cell of every row", pair, cures)
}
