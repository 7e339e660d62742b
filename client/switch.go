package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// ErrSwitchNeeded refuses all but amendments in a network whose protocol is before ledger.FirstPayingProtocol, and an entry of a kind that
// a later protocol has added. Nothing was submitted. It is not final: submit the same again after the switch.
// Commit still gives a retry of what is logged its first result.
var ErrSwitchNeeded = errors.New("this release cannot log such an entry under the network's protocol")

func needsSwitch(e *ledger.Entry, protocol ledger.Protocol) bool {
	return e.Kind != ledger.Amend && e.Kind != ledger.Upgrade && protocol < max(ledger.FirstPayingProtocol, e.Kind.Since())
}

// switchNeeded returns ErrSwitchNeeded, with its remedy, if the roster that the client has seen so far allows not all of the entries.
func (c *Client) switchNeeded(entries []ledger.Entry) error {
	protocol := c.Roster().Protocol
	for i := range entries {
		if needsSwitch(&entries[i], protocol) {
			return fmt.Errorf("%w, which is %d; its operators must switch it with tidewater amend propose --protocol %d, as docs/operate/upgrading.md says",
				ErrSwitchNeeded, protocol, ledger.LatestProtocol)
		}
	}
	return nil
}

// objectToProtocol is object for ErrSwitchNeeded.
func (c *Client) objectToProtocol(ctx context.Context, entries []ledger.Entry) error {
	for asked := -1; c.switchNeeded(entries) != nil; {
		known, err := c.Known(ctx, keysOf(entries)...)
		if err != nil && !errors.Is(err, ErrPending) { // one that is learning knows none, and the look-up waits for it
			return err
		}
		first := firstToSend(entries, known, c.Roster().Protocol)
		if first < 0 {
			break
		} else if first == asked && err == nil {
			return c.switchNeeded(entries)
		}
		asked = first
		if _, err := c.Lookup(ctx, entries[first].Key); err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrForgotten) {
			return err
		}
	}
	return nil
}

// firstToSend returns the index of the first entry or chain that needs a switch, and that no logged key answers. It is -1 if there is none.
func firstToSend(entries []ledger.Entry, known map[ledger.Key]Result, protocol ledger.Protocol) int {
	start := 0
	for end := range entries {
		last := &entries[end]
		if last.Linked {
			continue
		}
		answers := func(key ledger.Key) bool {
			// A forgotten key is no answer: it may be forwarded to a client that has a longer horizon.
			return known[key].Status == Committed && (last.Condition == nil || key != last.Condition.Shared)
		}
		if needsSwitch(last, protocol) && !slices.ContainsFunc(keysOf(entries[start:end+1]), answers) {
			return start
		}
		start = end + 1
	}
	return -1
}

// keysOf returns the keys of some entries and of their conditions.
func keysOf(entries []ledger.Entry) (all []ledger.Key) {
	for i := range entries {
		if all = append(all, entries[i].Key); entries[i].Condition != nil {
			all = append(all, entries[i].Condition.Free...)
		}
	}
	return all
}
