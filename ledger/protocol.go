package ledger

import (
	"errors"
	"fmt"
)

// Protocol is a version of the log's formats and rules. A roster has one, and so has each header that the roster seals: code that
// differs between versions compares Roster.Protocol, or a header's Version, with one of the constants below.
// No version is ever dropped, since audits replay from genesis and receipts are kept for good.
type Protocol uint8

// The protocols that this program knows. docs/formats.md says how they differ.
const (
	Protocol3 Protocol = 3
	Protocol4 Protocol = 4

	FirstProtocol  = Protocol3
	LatestProtocol = Protocol4
)

// ErrOutdated marks a network, a folder or a receipt of a protocol that this program does not know yet.
var ErrOutdated = errors.New("this program is too old")

// Check returns an error unless this program knows the protocol.
func (p Protocol) Check() error {
	switch {
	case p < FirstProtocol:
		return fmt.Errorf("format version %d, but this program reads version %d and later", p, FirstProtocol)
	case p > LatestProtocol:
		return fmt.Errorf("%w for protocol %d, and knows none after %d: install a newer release", ErrOutdated, p, LatestProtocol)
	}
	return nil
}
