package iso20022

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Currency says what the ledger's minor units are.
type Currency struct {
	Code   string // of ISO 4217, such as EUR
	Digits int    // after the decimal point
}

// The schemas' limit on an amount.
const (
	maxDigits = 18
	tooLarge  = 1e18
)

// CurrencyOf returns a network's currency.
func CurrencyOf(c ledger.Currency) Currency { return Currency{c.Letters(), c.Digits()} }

var decimalForm = regexp.MustCompile(`^\+?([0-9]*)(?:\.([0-9]*))?$`)

// parse turns a decimal into minor units. It never rounds.
func (c Currency) parse(text string) (int64, error) {
	parts := decimalForm.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return 0, fmt.Errorf("%.40q is not a decimal number", text)
	}
	fraction := strings.TrimRight(parts[2], "0")
	if len(fraction) > c.Digits {
		return 0, fmt.Errorf("%.40q has more than the %d decimal digits of %s", text, c.Digits, c.Code)
	}
	units, err := strconv.ParseInt(parts[1]+fraction+strings.Repeat("0", c.Digits-len(fraction)), 10, 64)
	if err != nil || units == 0 || units >= tooLarge {
		return 0, fmt.Errorf("%.40q is zero, or too large", text)
	}
	return units, nil
}

// ErrTooLarge says that the ledger holds an amount which the standard has no way to write.
var ErrTooLarge = errors.New("an amount has more than the 18 digits that ISO 20022 allows")

// amount is an amount as a message has it, with its sign set apart.
type amount struct {
	Currency string
	Value    string
}

func (c Currency) format(units int64) (a amount, creditOrDebit string, err error) {
	digits, negative := strings.CutPrefix(strconv.FormatInt(units, 10), "-")
	if len(digits) > maxDigits {
		return a, "", ErrTooLarge
	}
	if c.Digits > 0 {
		digits = strings.Repeat("0", max(0, c.Digits+1-len(digits))) + digits
		digits = digits[:len(digits)-c.Digits] + "." + digits[len(digits)-c.Digits:]
	}
	if negative {
		return amount{c.Code, digits}, "DBIT", nil
	}
	return amount{c.Code, digits}, "CRDT", nil
}
