package ledger

import (
	"errors"
	"fmt"
)

// Protocol is a version of the log's formats and rules. A roster has one, and so has each header that the roster seals: code that
// differs between versions compares Roster.Protocol, or a header's Version, with one of the constants below.
// No version is ever dropped, since audits replay from genesis and receipts are kept for good.
type Protocol uint8

// The protocols that this program knows. docs/reference/formats.md says how they differ.
const (
	Protocol3 Protocol = 3
	Protocol4 Protocol = 4
	Protocol5 Protocol = 5
	Protocol6 Protocol = 6
	Protocol7 Protocol = 7

	FirstProtocol  = Protocol3
	LatestProtocol = Protocol7
	// FirstPayingProtocol is the first under which clients submit more than amendments. Validators execute all of an earlier one's rules.
	FirstPayingProtocol = Protocol5
)

// ErrOutdated marks a network, a folder or a receipt of a protocol that this program does not know yet.
var ErrOutdated = errors.New("this program is too old")

// UnknownProtocol is ErrOutdated for one protocol.
type UnknownProtocol Protocol

func (p UnknownProtocol) Error() string {
	return fmt.Sprintf("%v for protocol %d, and knows none after %d: install a newer release", ErrOutdated, Protocol(p), LatestProtocol)
}

func (UnknownProtocol) Unwrap() error { return ErrOutdated }

// Check returns an error unless this program knows the protocol.
func (p Protocol) Check() error {
	switch {
	case p < FirstProtocol:
		return fmt.Errorf("format version %d, but this program reads version %d and later", p, FirstProtocol)
	case p > LatestProtocol:
		return UnknownProtocol(p)
	}
	return nil
}

// checkProtocol refuses an amendment that would not raise the protocol, or that has fields of a later one than the roster's.
//
// It must not ask whether the next protocol is known. Old programs and new log a switch alike, by the rules before it, and
// only then do the old ones stop.
func (r *Roster) checkProtocol(a *Amendment) error {
	switch {
	case a.Protocol != 0 && a.Protocol <= r.Protocol:
		return fmt.Errorf("the network has protocol %d already, and can only go to a later one", r.Protocol)
	case len(a.NewOperators) > 0 && r.Protocol < Protocol4:
		return fmt.Errorf("operators can join only under protocol %d or later: switch to that first", Protocol4)
	case len(a.Limits) > 0 && r.Protocol < Protocol6:
		return fmt.Errorf("limits can be set only under protocol %d or later: switch to that first", Protocol6)
	case !a.LeftOut.IsZero() && !a.IsOrder():
		return errors.New("only a restart order leaves anything out")
	}
	return nil
}
