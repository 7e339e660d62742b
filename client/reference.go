package client

import (
	"errors"
	"strings"
)

// CheckReference refuses what the ledger would take, but the databases of payees and auditors cannot store. Submit calls it.
func CheckReference(reference string) error {
	if StorableReference(reference) != reference {
		return errors.New("a reference cannot have the character NUL (U+0000), which databases refuse in text")
	}
	return nil
}

// StorableReference has a question mark for each NUL, which another processor's own software may have put in a reference.
func StorableReference(reference string) string { return strings.ReplaceAll(reference, "\x00", "?") }
