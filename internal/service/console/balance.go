package console

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// updatesHedge is hedge for updates, which a validator has to cut from many blocks.
	updatesHedge = 4 * hedge
	// catchUp is how long the look-up of a balance goes on towards the present.
	catchUp = time.Second
)

// tally is what one account can spend after one block. Unlike a whole accounts.Mirror, it is right from its
// first block on, so a look-up may stop anywhere.
type tally struct {
	account  ledger.Account
	amount   int64 // -1 until the account is opened
	height   uint64
	header   canon.Hash
	position uint64
}

// tallies keeps balances from going back, and lets each look-up of an account go on from the last.
type tallies struct {
	mu     sync.Mutex
	shown  uint64 // the highest position of any balance that was given
	latest map[ledger.Account]tally
}

const keptTallies = 1024

func (ts *tallies) recall(account ledger.Account) (_ tally, shown uint64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.latest[account], ts.shown
}

func (ts *tallies) keep(t tally, shown bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.latest == nil || len(ts.latest) >= keptTallies {
		ts.latest = map[ledger.Account]tally{}
	}
	if t.position > 0 && t.height > ts.latest[t.account].height {
		ts.latest[t.account] = t
	}
	if shown {
		ts.shown = max(ts.shown, t.position)
	}
}

// balance starts from an account's sealed chunk in the latest checkpoint, or from genesis, and adds its
// processor's updates. It stops at the given height or, on a busy log, wherever it has come to after catchUp,
// but never short of an earlier answer.
// The amount is -1 for an account that had not been opened at that position.
func (r *reader) balance(ctx context.Context, roster *ledger.Roster, height uint64, account ledger.Account) (amount int64, position uint64, err error) {
	block, sealer, err := r.lastBlock(ctx, roster, height)
	if err != nil {
		return 0, 0, err
	} else if roster.After(len(sealer.Amendments)).Hash != sealer.Hash {
		roster = sealer
	}
	t, height := r.fromGenesis(account), block.Header.Height
	last, shown := r.tallies.recall(account)
	if checkpoint := block.Header.Checkpoint; last.height > checkpoint.Height {
		t = last
	} else if checkpoint.Height > 0 {
		t, err = r.fromCheckpoint(ctx, roster, checkpoint, account)
	}
	// A checkpoint is older than the header that names it, so there is at least one update, with a position.
	for began := time.Now(); err == nil && t.height < height && (t.position < shown || time.Since(began) < catchUp); {
		err = r.advance(ctx, roster, &t, int(min(height-t.height, accounts.MaxSpan)))
	}
	if err == nil && t.position < shown {
		err = fmt.Errorf("the console has shown a balance at position %d, but its status ports reach only %d; ask again", shown, t.position)
	}
	r.tallies.keep(t, err == nil)
	return t.amount, t.position, err
}

func (r *reader) fromGenesis(account ledger.Account) tally {
	t := tally{account: account, amount: -1, header: r.founding.Network}
	if ledger.NewBooks(r.founding).Exists(account) {
		t.amount = accounts.FromGenesis(r.founding, account.Processor).Balance(account.Index).Available
	}
	return t
}

func (r *reader) fromCheckpoint(ctx context.Context, roster *ledger.Roster, sealed proof.Checkpoint, account ledger.Account) (tally, error) {
	var manifest *chain.Manifest
	err := r.ask(ctx, r.inquire(roster), hedge,
		func(request uint64) wire.Message { return &wire.GetManifest{Request: request, Height: sealed.Height} },
		func(_ ledger.ValidatorID, m wire.Message) bool {
			if a, ok := m.(*wire.Manifest); ok && a.Manifest.Checkpoint() == sealed {
				manifest = a.Manifest
			}
			return manifest != nil
		})
	if err != nil {
		return tally{}, err
	}
	// The chunk to go by is the account's own or, if it was opened too late for one, its book's last.
	t, index := tally{account: account, amount: -1, height: manifest.From}, -1
	for i, info := range manifest.Chunks {
		if int(info.Book) == account.Processor.Book() && !info.Holds && info.Start <= account.Index {
			t.height, index = info.Height, i
		}
	}
	t.header = manifest.Headers[t.height-manifest.From]
	if index < 0 {
		return t, nil
	}
	err = r.ask(ctx, r.inquire(roster), hedge,
		func(request uint64) wire.Message {
			return &wire.GetChunk{Request: request, From: manifest.From, Index: uint32(index)}
		},
		func(_ ledger.ValidatorID, m wire.Message) bool {
			a, ok := m.(*wire.Chunk)
			if !ok || !manifest.Holds(index, a.Data) {
				return false
			}
			if offset := 8 * int(account.Index-manifest.Chunks[index].Start); offset < len(a.Data) {
				t.amount = ledger.Available(int64(binary.BigEndian.Uint64(a.Data[offset:])))
			}
			return true
		})
	return t, err
}

// advance adds as many of the next blocks as one validator gives.
func (r *reader) advance(ctx context.Context, roster *ledger.Roster, t *tally, count int) error {
	span := accounts.Span{Processor: t.account.Processor, After: t.height, Count: count}
	q := r.inquire(roster)
	return r.ask(ctx, q, updatesHedge,
		func(request uint64) wire.Message { return span.Request(request) },
		func(_ ledger.ValidatorID, m wire.Message) bool {
			a, ok := m.(*wire.Updates)
			if !ok {
				return false
			}
			updates, err := span.Verify(keys.BLS, roster, a.Updates)
			if err != nil || updates[0].Header.Previous != t.header {
				return false
			}
			last := &updates[len(updates)-1].Sealed
			if !r.believes(q, last, chain.RosterOf(roster, &last.Header)) {
				return false
			}
			for _, u := range updates {
				t.add(u)
			}
			return true
		})
}

func (t *tally) add(u *proof.Update) {
	t.height, t.header, t.position = u.Header.Height, u.Header.Hash(), u.Header.Position
	if t.amount < 0 && t.account.Index < u.Tip.Accounts { // an entry has opened it, or a restart order has left it out
		t.amount = 0
	}
	u.EachWithCredits(func(l *ledger.Logged) {
		l.Changes(func(account ledger.Account, amount int64) {
			if account == t.account {
				t.amount += amount
			}
		})
	})
}
