package ledger

import (
	"fmt"
	"strings"
)

// Currency says what a network's minor units are: a code of ISO 4217, and how many digits follow the decimal point,
// as in EUR:2. It is in genesis, so that no two processors can read one amount in two ways.
type Currency string

// MaxCurrencyDigits is as many decimal digits as ISO 20022 can write.
const MaxCurrencyDigits = 5

// Check reports whether c has the right form.
func (c Currency) Check() error {
	lettered := len(c) == len("EUR:2") && strings.Trim(c.Letters(), "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
	if !lettered || c[3] != ':' || c.Digits() > MaxCurrencyDigits {
		return fmt.Errorf("%.20q is not a currency's code and up to %d decimal digits, such as EUR:2", string(c), MaxCurrencyDigits)
	}
	return nil
}

// Letters returns the code of a currency that passes Check.
func (c Currency) Letters() string { return string(c[:3]) }

// Digits returns how many decimal digits a currency that passes Check has.
func (c Currency) Digits() int { return int(c[4] - '0') }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Currency) UnmarshalText(text []byte) error {
	*c = Currency(text)
	return c.Check()
}
