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

const (
	day   = `(0?[1-9]|[12][0-9]|3[01])`
	month = `(0?[1-9]|1[0-2])`
	year  = `(19|20)[0-9]{2}`
)

var (
	// wholePart is an amount up to its comma, and any letters before it.
	wholePart = anyDigits(`^[+\p{Pd}−]?(?:\pL{0,3}\p{Sc}|(\pL+)\.?)?\pZ*(?:\d+|\d{1,3}(?:[.'’\pZ]\d{3})+),`)
	// lastPart is what may follow the comma of an amount, whatever comes next.
	lastPart = anyDigits(`^(\d{1,3}([^\d]|$)|\d+\pZ*\p{Sc}|\p{Pd}|=(\PL|$))`)
	// beforeWord is what may follow it if the next word is a currency's code.
	beforeWord = anyDigits(`^(?:\d+|=)\pZ*([A-Z]{3})\b`)
	// otherThing has the forms that begin like lastPart and are known to be something else.
	otherThing = regexp.MustCompile(`^(` + strings.Join([]string{
		`[0-9]+(%|(st|nd|rd|th)\b)`,
		`(` + day + `[./-]` + month + `|` + month + `[./-]` + day + `)[./-](` + year + `|[0-9]{2})\b`,
		month + `[./-]` + year + `\b`,
		day + `-?(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)-?(` + year + `|[0-9]{2})\b`,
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

// isWritten reports whether a text begins with an amount as people write it, with a comma before its decimals or its last three
// digits. Anything may follow, as in 12,50 net pay or 12,50-INV7, unless what follows the comma is known to be no money.
func isWritten(text string) bool {
	whole := wholePart.FindStringSubmatch(text)
	if whole == nil || whole[1] != "" && !currencies()[strings.ToUpper(whole[1])] {
		return false
	}
	rest := text[len(whole[0]):]
	word := beforeWord.FindStringSubmatch(rest)
	return (lastPart.MatchString(rest) || word != nil && currencies()[word[1]]) && !otherThing.MatchString(rest)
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
