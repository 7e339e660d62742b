package payfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/currency"

	"github.com/tidewater-ledger/tidewater/internal/runtime/sheet"
)

// A row is ambiguous if it is also a payment of another amount, with one of its commas inside a cell and an optional cell left out.
// See journal/ambiguous-rows.md.

var amountColumn = slices.Index(columns, "amount")

// anyDigits compiles a pattern whose digits may be of any script.
func anyDigits(pattern string) *regexp.Regexp {
	return regexp.MustCompile(strings.ReplaceAll(pattern, `\d`, `\p{Nd}`))
}

var (
	// wholePart is an amount up to its comma. Its groups are a currency's sign, or the letters that may be a currency's name.
	wholePart = anyDigits(`^['=]?[+\p{Pd}−]?(?:(\pL{0,3}\p{Sc})\pZ*[+\p{Pd}−]?|(\pL+)\.?(?:\pZ[+\p{Pd}−])?)?\pZ*` +
		`(?:\d+|\d{1,3}(?:[.'’\pZ]\d{3})+),`)
	// unseen has the marks of direction and the like, which spreadsheets put around amounts in some languages.
	unseen = regexp.MustCompile(`\p{Cf}`)
	// lastPart begins what follows the comma of an amount: a digit, or the dash or equals sign that stands for no decimals.
	lastPart = anyDigits(`^(\d|\p{Pd}|=(\PL|$|[A-Z]{3}([^\w(]|$)))`)
	// identifier is what programs write as a reference, though it begins with a digit.
	identifier = anyDigits(`^(` + strings.Join([]string{
		`[0-9]{4,}$`,             // commaCheck judges it by the rest of the file
		`(19|20|２０)\d\d[-/.年]\d`, // a year, and a month or a serial number
		`[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}`,
		`[[:xdigit:]]{24}`,
		`[0-7][0-9A-HJKMNP-TV-Z]{25}$`, // a ULID
	}, "|") + `)`)
)

// currencies has the codes and the short names, such as kr, in capitals. A single letter is too common in references.
var currencies = sync.OnceValue(func() map[string]bool {
	names := map[string]bool{"FR": true, "SFR": true, "EURO": true, "EUROS": true}
	for all := currency.Query(); all.Next(); {
		names[all.Unit().String()] = true
		if short := fmt.Sprint(currency.NarrowSymbol(all.Unit())); utf8.RuneCountInString(short) > 1 {
			names[strings.ToUpper(short)] = true
		}
	}
	delete(names, "RF") // it begins a creditor reference of ISO 11649
	return names
})

// isWritten reports whether a text begins with an amount that has a comma. Any number of decimals and any text may follow, as in
// 1,2345 BTC or 12,05/2027.
func isWritten(text string) bool {
	whole := wholePart.FindStringSubmatch(unseen.ReplaceAllString(text, ""))
	if whole == nil || whole[2] != "" && !currencies()[strings.ToUpper(whole[2])] {
		return false
	}
	_, rest, _ := strings.Cut(text, ",")
	hasCurrency := whole[1]+whole[2] != ""
	return lastPart.MatchString(unseen.ReplaceAllString(rest, "")) && (hasCurrency || !identifier.MatchString(rest))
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
