// Package client is a processor's way to the ledger.
package client

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/writer"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Options say whom a Client acts for. Genesis and Key are required.
type Options struct {
	Genesis   *ledger.Genesis
	Processor ledger.ProcessorID // or ledger.Authority
	Key       *keys.Private      // the processor's long-term key
	// IndexDir holds the index of logged keys. If it is empty the index is in memory, and is learnt
	// from the log at every start.
	IndexDir string
	// Bundling is the least time between two bundles that are not full. The default is 20 ms.
	Bundling time.Duration
	// MaxPending bounds the entries that are submitted and unanswered. The default is 2^20.
	MaxPending int
	// Trusted, if not nil, is a validator whose word alone settles a balance.
	Trusted *ledger.ValidatorID
	// Feed, if not nil, gets the News of every block after FeedFrom, empty ones included, in order and on
	// one goroutine. Store each News.Cursor together with what you make of it, and pass the last as
	// FeedFrom at the next start. If that cursor is of another log, the feed starts again at height 1.
	// A feed that falls far behind holds the client up; one that returns an error stops it.
	Feed     func(*News) error
	FeedFrom Cursor
	// Logger hears of changes of state and of validators that misbehave. The default discards.
	Logger *slog.Logger
}

type (
	// Result is the answer for one key.
	Result = writer.Result
	// Status says how far an entry has come.
	Status = writer.Status
	// Balances are accounts as they stood at one position.
	Balances = writer.Balances
	// Progress is a client's view of itself.
	Progress = writer.Progress
	// State is what a client can do at present.
	State = writer.State
	// News is one block's verified debits and credits.
	News = writer.News
	// Cursor is a place in the feed. The zero value stands for genesis.
	Cursor = writer.Cursor
)

// The statuses and states.
const (
	Pending   = writer.Pending
	Committed = writer.Committed
	Conflict  = writer.Conflict

	Learning = writer.Learning
	Standby  = writer.Standby
	Writing  = writer.Writing
)

// Errors.
var (
	ErrInvalid     = writer.ErrInvalid
	ErrOverloaded  = writer.ErrOverloaded
	ErrNotFound    = writer.ErrNotFound
	ErrUnavailable = writer.ErrUnavailable
	ErrClosed      = errors.New("the client is closed")
	// ErrUnknownAccount is from Balance.
	ErrUnknownAccount = errors.New("the account has not been opened")
)

// Client is safe for concurrent use.
type Client struct{}

// Open starts a client and returns at once; work given to it waits until it has learnt the log.
func Open(options Options) (*Client, error) { panic("todo") }

// Close stops the client. Unanswered entries get a Pending result.
func (c *Client) Close() error { panic("todo") }

// Done is closed when the client has stopped; Close then says why.
func (c *Client) Done() <-chan struct{} { panic("todo") }

// Progress describes the client.
func (c *Client) Progress() Progress { panic("todo") }

// Acquire takes the generation without waiting for work, and returns once the client is Writing.
func (c *Client) Acquire(ctx context.Context) error { panic("todo") }

// Submit accepts all of the entries or none, and returns at once without keeping the slice. It calls
// answer once for each entry, on the client's own goroutine, so answer must not block.
func (c *Client) Submit(entries []ledger.Entry, answer func(index int, result Result)) error {
	panic("todo")
}

// Commit submits entries of any kind and waits for their results, in order. If ctx ends first, it
// returns ctx's error along with the results, of which the unanswered are Pending.
func (c *Client) Commit(ctx context.Context, entries ...ledger.Entry) ([]Result, error) {
	panic("todo")
}

// Transfer commits one transfer.
func (c *Client) Transfer(ctx context.Context, key ledger.Key, from, to ledger.Account, amount int64) (Result, error) {
	panic("todo")
}

// OpenAccount opens the processor's next account, whose index is Result.Opened.
func (c *Client) OpenAccount(ctx context.Context, key ledger.Key, profile []byte) (Result, error) {
	panic("todo")
}

// Rotate replaces the processor's long-term key. Store next safely first.
func (c *Client) Rotate(ctx context.Context, key ledger.Key, next *keys.Private) (Result, error) {
	panic("todo")
}

// Issue creates money in an account. Only the authority may.
func (c *Client) Issue(ctx context.Context, key ledger.Key, to ledger.Account, amount int64) (Result, error) {
	panic("todo")
}

// Redeem destroys money in the authority's own account.
func (c *Client) Redeem(ctx context.Context, key ledger.Key, amount int64) (Result, error) {
	panic("todo")
}

// Amend logs an approved change of the roster.
func (c *Client) Amend(ctx context.Context, key ledger.Key, amendment *ledger.Amendment) (Result, error) {
	panic("todo")
}

// Roster returns the roster in force at the last verified header.
func (c *Client) Roster() *ledger.Roster { panic("todo") }

// Lookup returns a key's Committed or Pending result, or ErrNotFound.
func (c *Client) Lookup(ctx context.Context, key ledger.Key) (Result, error) { panic("todo") }

// Receipt returns the verified receipt of a key, or ErrNotFound, or ErrPending.
func (c *Client) Receipt(ctx context.Context, key ledger.Key) (*proof.Receipt, error) { panic("todo") }

// ErrPending says that a key has no receipt yet.
var ErrPending = errors.New("the entry is still pending")

// ReceiptAt returns the verified receipt of a position, or ErrNotFound.
func (c *Client) ReceiptAt(ctx context.Context, position uint64) (*proof.Receipt, error) {
	panic("todo")
}

// Balances reads up to 1024 accounts at one position, waiting for the log to reach minPosition.
func (c *Client) Balances(ctx context.Context, minPosition uint64, accounts ...ledger.Account) (Balances, error) {
	panic("todo")
}

// Balance reads one account.
func (c *Client) Balance(ctx context.Context, account ledger.Account) (amount int64, position uint64, err error) {
	panic("todo")
}
