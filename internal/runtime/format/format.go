// Package format tells stored bytes that this program does not understand from those that are damaged.
//
// Bytes with a wrong checksum are damaged, and may be deleted and fetched again. Bytes with a sound checksum are as some
// program wrote them, and may be the only copy. If they do not decode, the reader stops with Unknown. So that a refusal
// changes nothing, a start reads its folder before it writes there.
package format

import (
	"errors"
	"fmt"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Unknown is the error that a file is intact, and has a version or contents that this program does not know.
type Unknown struct {
	File   string
	Reason error
}

func (u *Unknown) Error() string {
	return fmt.Sprintf("%s is intact, but in a format that this program does not know (%v); it is left as it is: "+
		"use the program that wrote it, or a later one", u.File, u.Reason)
}

// Decode decodes bytes of a file that have passed their checksum.
func Decode(file string, data []byte, v canon.Value) error {
	if err := canon.Decode(data, v); err != nil {
		return &Unknown{File: file, Reason: err}
	}
	return nil
}

// Refusal returns the Unknown in an error, or nil if it has none.
func Refusal(err error) error {
	if unknown, ok := errors.AsType[*Unknown](err); ok {
		return unknown
	}
	return nil
}
