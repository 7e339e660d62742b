package payfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"

	"github.com/tidewater-ledger/tidewater/internal/runtime/sheet"
)

// A row is ambiguous if it is also a payment of another amount, with one of its commas inside a cell and an optional cell left out.
// See journal/ambiguous-rows.md.

var amountColumn = slices.Index(columns, "amount")

// wholePart is an amount up to its comma.
const wholePart = `^\p{Sc}?\pZ*(?:\d+|\d{1,3}(?:[.'\pZ]\d{3})+),`

// anyDigits compiles a pattern whose digits may be of any script.
func anyDigits(pattern string) *regexp.Regexp {
	return regexp.MustCompile(strings.ReplaceAll(pattern, `\d`, `\p{Nd}`))
}

var (
	number = anyDigits(wholePart +
		`(\d{1,3}(\.\d*)?([^\d\pZ]*([\pZ\t;]|$)|\p{Sc})|\d{3}\.\d\d[^\d.]|[\p{Pd}=]+([\pZ\t;]|$))`)
	withCode = anyDigits(wholePart + `\d{1,3}([A-Za-z]{3})\b`)
	noMoney  = anyDigits(`^\d+,\d+(%|(st|nd|rd|th)\b)`)
)

// isWritten reports whether a text is an amount as people write it, with a comma before its decimals or its last three digits. Any
// unit and words may follow, as in 12,50 net pay, and anything after a currency. A date, a UUID, a percentage or an ordinal is not
// the end of an amount.
func isWritten(text string) bool {
	if match := withCode.FindStringSubmatch(text); match != nil {
		if _, err := currency.ParseISO(match[1]); err == nil {
			return true
		}
	}
	return number.MatchString(text) && !noMoney.MatchString(text)
}

// isDigits reports whether a text has digits on both sides of any comma, and nothing else.
func isDigits(text string) bool {
	return text != "" && strings.Trim(text, "0123456789,") == "" && strings.Trim(text, ",") == text
}

func mayBeAmount(text string) bool { return isDigits(text) || isWritten(text) }

// commaCheck refuses every row whose other amount is written. Any other, as in 950,100234, needs a stray comma in a row that leaves
// out its last cell. Those pass only in a file that leaves out none, and has several, so that its last cells are plainly numbers.
// One more comma in such a file makes a row too wide, and one more in any other makes a row that is refused.
type commaCheck struct {
	stray     error // of the first row that may have a stray comma
	strayRows int
	short     bool // some row leaves out a cell
}

// check takes a table's last row, which is a payment as it stands.
func (c *commaCheck) check(table *sheet.Table) error {
	c.short = c.short || table.Short()
	joined := ""
	for other := range table.OtherReadings(amountColumn, mayBeAmount) {
		if isWritten(other.Row[amountColumn]) && isPayment(other.Row) {
			return errAmbiguous(other.Joined)
		}
		if other.AtEnd && isPayment(other.Row) {
			joined = other.Joined
		}
	}
	if joined != "" {
		if c.strayRows++; c.stray == nil {
			c.stray = table.At(errAmbiguous(joined))
		}
	}
	return nil
}

// verdict is what only the whole file shows.
func (c *commaCheck) verdict() error {
	if c.strayRows > 1 && !c.short {
		return nil
	}
	return c.stray
}

// isPayment reports whether a row has a key and accounts, once a comma in them is dropped.
func isPayment(row []string) bool {
	plain := func(i int) string { return strings.ReplaceAll(row[i], ",", "") }
	_, err := parseRow([]string{plain(0), plain(1), plain(2), "1", ""})
	return err == nil
}

func errAmbiguous(joined string) error {
	return fmt.Errorf("%.40q may be one number or two cells; if it is one, write only its digits; "+
		"if two, put the amount in quotes (or every cell, if it has them), or save the file with semicolons or tabs", joined)
}
