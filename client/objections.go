package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// An objection is a refusal that rests on the state of the log: its time, its protocol or its roster. This client may be behind, and
// a copy of the entry may be logged already. So an objection stands only once the log has been asked for the entry's key.

const (
	// skew is how far the log's clock may be from a right one.
	skew = 2 * time.Second
	// objectionPatience is how long the log is asked, however early the caller's deadline.
	objectionPatience = time.Second
)

// endOfTime is a time at which no key is premature.
var endOfTime = time.Unix(0, math.MaxInt64).Add(-time.Hour)

// Objection is the ErrInvalid of an entry whose key has no date, or one that is ahead.
type Objection struct {
	Index  int
	Reason error
}

func (o *Objection) Error() string {
	return fmt.Sprintf("%v: entry %d: %v", ErrInvalid, o.Index, o.Reason)
}

func (o *Objection) Unwrap() []error { return []error{ErrInvalid, o.Reason} }

// Refusal returns the error, if any, with which CommitBy would refuse entries for what they are, and submits nothing. It is for
// a caller that commits them in parts, or prepares first. It is nil for a retry of what is logged.
func (c *Client) Refusal(ctx context.Context, deadline time.Time, entries ...ledger.Entry) error {
	if err := c.checkDated(entries); err != nil {
		return err
	}
	if err := c.object(ctx, deadline, entries); isRefusal(err) {
		return err
	}
	return nil
}

func isRefusal(err error) bool {
	return errors.Is(err, ErrInvalid) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrSwitchNeeded)
}

// CheckDates returns the error, if any, that new entries get for the dates in their keys. For any that may be retries, use Refusal.
// Until the log's clock is known, no date is too late.
func (c *Client) CheckDates(entries ...ledger.Entry) error {
	now, known := c.LogTime()
	if !known {
		now = endOfTime
	}
	return c.checkDates(entries, now)
}

func (c *Client) checkDates(entries []ledger.Entry, now time.Time) error {
	if c.options.Horizon == 0 {
		return nil
	}
	return writer.CheckDates(c.options.Index, entries, now.Add(skew))
}

// checkDated refuses a key that the client could not look up, since it has no date.
func (c *Client) checkDated(entries []ledger.Entry) error {
	for i := range entries {
		if errors.Is(c.checkDates(entries[i:i+1], endOfTime), ErrUndatedKey) {
			return &Objection{i, ErrUndatedKey}
		}
	}
	return nil
}

// objection returns the first entry from an index on that has one, going by what the client has seen so far.
func (c *Client) objection(entries []ledger.Entry, from int) (index int, err error) {
	now, known := c.LogTime()
	if !known {
		now = time.Now()
	}
	for i := from; i < len(entries); i++ {
		switch e := &entries[i]; {
		case c.checkDates(entries[i:i+1], now) != nil:
			return i, &Objection{i, ErrFutureKey}
		case hasText(e) && c.hasNoReader(e):
			return i, fmt.Errorf("%w: entry %d has a memo for a processor that has no memo key; leave it out, or send it raw", ErrInvalid, i)
		}
	}
	return len(entries), nil
}

// object returns an objection that stands, which is ErrInvalid or ErrSwitchNeeded. Any other error says why it is not known whether one does.
func (c *Client) object(ctx context.Context, deadline time.Time, entries []ledger.Entry) error {
	i, objection := c.objection(entries, 0)
	if (objection != nil || c.switchNeeded(entries) != nil) && !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(time.Until(deadline), objectionPatience))
		defer cancel()
	}
	for objection != nil {
		first, err := c.Lookup(ctx, entries[i].Key)
		if first.Status == Committed || errors.Is(err, ErrForgotten) { // it is answered without being sent
			i, objection = c.objection(entries, i+1)
			continue
		}
		unasked := err != nil && !errors.Is(err, ErrNotFound)
		if unasked && errors.Is(objection, ErrFutureKey) { // a pending result would say that the key was taken
			return fmt.Errorf("%w: the client must catch up before it can judge the date of entry %d: %w", ErrOverloaded, i, err)
		} else if unasked {
			return err
		}
		asked := i
		if i, objection = c.objection(entries, i); i == asked && err == nil {
			return ErrPending
		} else if i == asked {
			return objection
		}
	}
	return c.objectToProtocol(ctx, entries)
}

// objectAtOnce is object for a caller that cannot wait.
func (c *Client) objectAtOnce(entries []ledger.Entry) error {
	_, near := c.nearPresent()
	i, objection := c.objection(entries, 0)
	if objection == nil {
		i, objection = 0, c.switchNeeded(entries)
	}
	if objection != nil && !near {
		return fmt.Errorf("%w: the client must catch up before it can take entry %d", ErrOverloaded, i)
	}
	return objection
}
