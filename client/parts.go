package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Client acts for one processor. Its own methods submit entries, and find them again by their keys. Each other job belongs to a part,
// whose methods can be called on the Client too. Code that needs only one job can take only that part.
// All are safe for concurrent use, and only Open makes them.
type Client struct {
	*session
	*Orders
	*Reader
	*Archive
	*Judge
	*Keyring
	*Fleet

	inbox inbox
	feed  chan delivery
	// revoking has the ledger.Key under which each ledger.User is revoked. Repeats share it, since every entry takes room in the log's list.
	revoking sync.Map
	counted  counted
	roomUsed atomic.Int64 // of ledger.FirstRevocations, in that list
}

// Orders has a shorthand for each kind of entry. Client.Commit also takes the optional fields: a Reference, a Deadline, and Linked to make a chain.
type Orders struct {
	commitOne func(context.Context, ledger.Entry) (Result, error)
}

// Reader reads the present: the processor's accounts and holds, and who takes part.
type Reader struct{ *session }

// Archive reads the log by position: receipts, entries and times.
type Archive struct {
	*session
	blocks    blocks
	questions questions
	past      past
	gone      *verdicts // of which it uses only the payments that no validator has
}

// Judge tells true returns from false ones.
type Judge struct {
	*session
	archive  *Archive
	verdicts verdicts
	senders  senders
}

// Keyring has the processor's memo keys, knows those of others, and opens memos.
type Keyring struct {
	*session
	reader    *Reader
	held      heldKeys
	soundings chan sounding // holds the last, unless another is being taken
	strangers sync.Map      // has a *rate.Limiter for each sender that has named a key which is not logged

	// The session's mu guards the rest, since it changes together with the progress.

	taggers []keys.Tagger
	signers []keys.Signer // every long-term key that the client was given
	// memoChanges include all up to the position memoThrough.
	memoChanges ledger.MemoChanges
	memoThrough uint64
	memoCounts  []memoCount
	memoIndex   *memoIndex // of memoChanges as they were when it was last needed
}

// Fleet asks validators how they are.
type Fleet struct {
	*session
	inbox    *inbox
	roll     atomic.Pointer[roll]
	rollTurn chan struct{} // holds a token while the roll is called
	monitor  atomic.Pointer[Monitor]
}

// clientOf joins the parts around a session.
func clientOf(s *session) *Client {
	c := &Client{session: s, feed: make(chan delivery, feedBacklog), Reader: &Reader{s}}
	c.inbox.most, c.inbox.filled, c.inbox.heaped = s.options.MaxPending, make(chan struct{}, 1), make(chan struct{}, 1)
	c.Orders = &Orders{commitOne: c.commitOne}
	c.Archive = &Archive{session: s}
	c.Judge = &Judge{session: s, archive: c.Archive}
	c.blocks.maxPending, c.gone = s.options.MaxPending, &c.verdicts
	c.Keyring = &Keyring{
		session: s, reader: c.Reader, held: heldKeys{keys: slices.Clone(s.options.MemoKeys)}, soundings: make(chan sounding, 1),
		taggers: slices.Clone(s.options.Taggers), signers: []keys.Signer{s.options.Key},
	}
	c.soundings <- sounding{}
	c.Fleet = &Fleet{session: s, inbox: &c.inbox, rollTurn: make(chan struct{}, 1)}
	return c
}
