package client

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Options say whom a Client acts for. Genesis and Key are required.
type Options struct {
	Genesis   *ledger.Genesis
	Processor ledger.ProcessorID // or ledger.Authority
	// Key is the processor's long-term key: a *keys.Private, or one in an HSM. It signs once for each connection
	// and each turn as the writer, and never for an entry. While it fails, the client keeps trying.
	Key keys.Signer
	// NextKey, if not nil, is the key of a rotation that may or may not have been logged. The client uses
	// whichever of the two the log says.
	NextKey keys.Signer
	// Landmark, if not nil, is an earlier client's. Without it, the client must find a founding validator as genesis has it.
	Landmark *Landmark
	// Index holds the processor's logged keys; package diskindex has one that keeps them on disk. Once Open has
	// succeeded, the client owns the index and closes it. The default is in memory, takes about 80 bytes a key,
	// and is learnt from the log at every start.
	Index Index
	// MaxPending bounds the entries that are submitted and unanswered. The default is 2^20.
	MaxPending int
	// Accounts starts the mirror of the processor's accounts at once, so that the first read of a balance
	// or a profile need not wait for it. The mirror takes eight bytes of memory for each account.
	Accounts bool
	// Feed, if not nil, gets the News of every block after FeedFrom, empty ones included, in order and on
	// one goroutine. Store each News.Cursor together with what you make of it, and pass the last as
	// FeedFrom at the next start. If that cursor is of another log, the feed starts again at height 1.
	// A feed that falls far behind holds the client up; one that returns an error other than a *Rewind stops it.
	// So a feed should use Submit, which never waits. A call that does wait, such as Accept, may end with ErrFeedStuck.
	Feed     func(*News) error
	FeedFrom Cursor
	// Horizon, if not zero, lets the client forget keys that are older, which bounds its index and the time to
	// learn it. Keys must then be dated, as those of NewKey are, and one that is too old gets the status Forgotten.
	// Give every entry a deadline well within the horizon, so that its result is final while you can still ask.
	Horizon time.Duration
	// FeedMaySkip lets a feed that is further behind than the Horizon go on from there. News.Start then says so.
	FeedMaySkip bool
	// OutliveKey keeps the client from stopping with ErrWrongKey. Its entries then stay pending, so ask KeyReplaced
	// before you submit, and give every call a deadline.
	OutliveKey bool
	// AcceptAmendmentRisks lets the client submit amendments of validators. Such a one stops the log if too few of the new
	// fleet are voting, and loses old blocks if too few keep them. The log checks neither, so ask CallRoll first.
	AcceptAmendmentRisks bool
	// Logger hears of changes of state and of validators that misbehave. The default discards.
	Logger *slog.Logger
}

// Rewind is an error with which a feed that has lost data asks for the blocks after an earlier cursor again.
// The client is Learning until it is back in the present.
type Rewind struct{ To Cursor }

func (r *Rewind) Error() string { return fmt.Sprint("the feed must go back to height ", r.To.Height) }

// Result is the answer for one key. All but Key and Status describe the entry that holds the key, and are zero if none does.
type Result struct {
	Key       ledger.Key
	Position  uint64
	Time      int64  // of the log when the entry was executed, in Unix nanoseconds
	Opened    uint32 // the new account's index, if the entry is a posted Open
	Status    Status
	Outcome   ledger.Outcome
	Committee uint8 // that ordered the entry
}

// Balances are accounts as they stood at one position. The slices are in the order asked.
type Balances struct {
	Position uint64
	Amounts  []int64 // what can be spent; -1 for an account that had not been opened
	Held     []int64 // what open holds have set aside
	Frozen   []bool
	// Embargoed says of a frozen account that the authority has frozen it, so that the processor cannot undo that.
	Embargoed []bool
}

// Totals are the sums over the processor's accounts at one position.
type Totals struct {
	Position uint64
	Total    ledger.Money // what they can spend
	Held     ledger.Money // what their open holds have set aside
}

// Holds are some of the holds from or to the processor that were open at one position.
type Holds struct {
	Position uint64
	Holds    []ledger.Hold // by position
	More     bool          // whether others follow the last of them
}

// Progress is a client's view of itself.
type Progress struct {
	State      State       `json:"state"`
	Height     uint64      `json:"height"`   // of the last verified header
	Position   uint64      `json:"position"` // the last under that header
	Time       int64       `json:"time"`     // that header's, in Unix nanoseconds; see Client.LogTime
	Epoch      uint64      `json:"epoch"`
	Generation uint64      `json:"generation"` // the processor's, whoever holds it
	Accounts   uint32      `json:"accounts"`   // that the processor has
	Processors int         `json:"processors"` // on the roster, apart from the authority
	Pending    int         `json:"pending"`    // entries submitted and unanswered
	Key        keys.Public `json:"key"`        // the processor's long-term key, at that height
}

type (
	// Index remembers the logged keys. It is only a cache, which the client compares with the log before using it.
	Index = writer.Index
	// Status is Pending, Committed, Conflict or, with a horizon, Forgotten.
	Status = writer.Status
	// State is Learning, Standby or Writing.
	State = writer.State
	// News is one block's verified debits and credits, which Each visits by position, and the Cursor after it.
	News = writer.News
	// Cursor is a place in the feed. The zero value stands for genesis.
	Cursor = writer.Cursor
)

// The statuses of an entry.
const (
	Pending   = writer.Pending   // it is not known to be logged, and may yet be
	Committed = writer.Committed // it holds a final position; its Outcome says whether it was posted
	Conflict  = writer.Conflict  // its key is logged with other contents, so it never will be
	Forgotten = writer.Forgotten // its key, or one of its chain, is older than the horizon: it may have been logged, and is not submitted
)

// The states of a client.
const (
	Learning = writer.Learning // it has not reached the present, so work and reads wait
	Standby  = writer.Standby  // it follows the log, and becomes the writer when it has work
	Writing  = writer.Writing  // it is the processor's one writer
)

var (
	// ErrInvalid refuses a request that no network could serve. Nothing was submitted.
	ErrInvalid = writer.ErrInvalid
	// ErrOverloaded refuses a request because too many are unanswered. Nothing was submitted.
	ErrOverloaded = writer.ErrOverloaded
	// ErrNotFound says that a seal younger than the question holds no such key or position.
	ErrNotFound = writer.ErrNotFound
	// ErrForgotten says that a key is older than the horizon, so that it is not known whether it was logged.
	ErrForgotten = writer.ErrForgotten
	// ErrUndatedKey comes with ErrInvalid from a client with a horizon, for a key that is not a version 7 UUID.
	ErrUndatedKey = writer.ErrUndatedKey
	// ErrFutureKey comes with ErrInvalid from a client with a horizon, for a key that is dated over 10 s ahead of the log.
	ErrFutureKey = writer.ErrFutureKey
	// ErrPending says that a key has no receipt yet.
	ErrPending = errors.New("the entry is still pending")
	// ErrUnavailable says that every validator was asked for a receipt, and none gave it.
	ErrUnavailable = writer.ErrUnavailable
	// ErrUnknownAccount says that an account has not been opened.
	ErrUnknownAccount = writer.ErrUnknownAccount
	// ErrForeignAccount refuses a read of another processor's account.
	ErrForeignAccount = writer.ErrForeignAccount
	// ErrWrongKey stops a client that needs the processor's long-term key and finds that it has another. See Options.OutliveKey.
	ErrWrongKey = writer.ErrWrongKey
	// ErrFalseLog stops a client which finds that retired keys have given it a false log. What it has answered may be
	// wrong, so store its Landmark, and ask the next client again. It also stops one that cannot tell which of two logs is true.
	ErrFalseLog = writer.ErrFalseLog
	// ErrFeedStuck ends a wait, as a deadline would, because one call of Options.Feed has held the client up for 5 s.
	// Entries that were submitted stay so.
	ErrFeedStuck = errors.New("the client is waiting for Options.Feed, which must not wait for the client: use Submit there")
	// ErrClosed says that the client has stopped. If it failed, the error also wraps the cause.
	ErrClosed = errors.New("the client is closed")
)
