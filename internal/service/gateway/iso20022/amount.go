package iso20022

import (
	"errors"
	"fmt"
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

// splitDecimal returns the digits before and after a number's point. There may be none.
func splitDecimal(text string) (whole, fraction string, valid bool) {
	const digits = "0123456789"
	whole, fraction, _ = strings.Cut(strings.TrimPrefix(text, "+"), ".")
	return whole, fraction, strings.Trim(whole, digits) == "" && strings.Trim(fraction, digits) == ""
}

// parse turns a decimal into minor units. It never rounds.
func (c Currency) parse(text string) (int64, error) {
	whole, fraction, valid := splitDecimal(strings.TrimSpace(text))
	if !valid {
		return 0, fmt.Errorf("%.40q is not a decimal number", text)
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > c.Digits {
		return 0, fmt.Errorf("%.40q has more than the %d decimal digits of %s", text, c.Digits, c.Code)
	}
	units, err := strconv.ParseInt(whole+fraction+strings.Repeat("0", c.Digits-len(fraction)), 10, 64)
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
