package ledger

import (
	"errors"
	"fmt"
)

// Protocol is a version of the log's rules and formats. A roster has one, so an amendment switches it, at the first block of
// an epoch. Code that differs between versions asks the roster in force, or a header's Version. No version is ever
// dropped, since audits replay from genesis and receipts are for ever.
type Protocol uint8

// The versions that this program knows. docs/formats.md says how they differ.
const (
	// FirstProtocol is that with which a network is founded.
	FirstProtocol Protocol = 3
	// ShortHeaders leaves out of a header the two fields that only an epoch's ends need.
	ShortHeaders Protocol = 4

	LatestProtocol = ShortHeaders
)

// ErrOutdated says that the network has switched to a version that this program does not know.
var ErrOutdated = errors.New("this program is too old")

// Known returns an error unless this program can follow the version.
func (p Protocol) Known() error {
	switch {
	case p < FirstProtocol:
		return fmt.Errorf("version %d of the protocol is older than any that this program reads", p)
	case p > LatestProtocol:
		return fmt.Errorf("%w for version %d of the protocol, and knows only up to version %d: install a newer one", ErrOutdated, p, LatestProtocol)
	}
	return nil
}

// switchProtocol applies an amendment's version to a roster that is being made. It must not ask whether that is known:
// old programs and new log the amendment alike, and only then do the old ones stop.
func (r *Roster) switchProtocol(to Protocol) error {
	if to != 0 && to <= r.Protocol {
		return fmt.Errorf("the protocol is at version %d already, and can only go up", r.Protocol)
	}
	r.Protocol = max(r.Protocol, to)
	return nil
}

// SwitchBeyond returns the amendments up to the first that took the protocol beyond a version, or nil if none has.
// A program of that version can read all of those, whatever later ones look like.
func (r *Roster) SwitchBeyond(known Protocol) []*Amendment {
	if r.Protocol <= known {
		return nil
	}
	for i, a := range r.Amendments {
		if a.Protocol > known {
			return r.Amendments[:i+1]
		}
	}
	return nil
}
