package writer

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MaxAccounts is the most accounts in one read of balances.
const MaxAccounts = 1024

// Balances asks for balances of the processor's own accounts, at one position. That is no lower than
// minPosition, nor than any position that was reported before this call, nor than any that was committed
// before the Writer started. The answer comes from the mirror, so no validator is asked.
func (w *Writer) Balances(request uint64, asked []ledger.Account, minPosition uint64) {
	if err := w.checkAccounts(asked); err != nil {
		w.out.Replies = append(w.out.Replies, Reply{Request: request, Err: err})
		return
	}
	asked = slices.Clone(asked)
	w.wantMirror()
	var ticket uint64
	w.begin(request, func(*read) (Reply, bool) {
		mirror := w.readableMirror(asked, &ticket)
		if mirror == nil || w.log.cursor.Position < minPosition {
			return Reply{}, false
		}
		balances := Balances{Position: w.log.cursor.Position, Amounts: make([]int64, len(asked))}
		for i, account := range asked {
			balances.Amounts[i] = -1
			if mirror.Opened(account.Index) {
				balances.Amounts[i] = mirror.Balance(account.Index)
			}
		}
		return Reply{Balances: balances}, true
	})
}

func (w *Writer) checkAccounts(asked []ledger.Account) error {
	if len(asked) == 0 || len(asked) > MaxAccounts {
		return fmt.Errorf("%w: a read takes 1 to %d accounts, not %d", ErrInvalid, MaxAccounts, len(asked))
	}
	for _, account := range asked {
		if account.Processor != w.config.Processor {
			return fmt.Errorf("%w: %v", ErrForeignAccount, account)
		}
	}
	return nil
}

// readableMirror returns the mirror once it can speak for the accounts, and otherwise nil.
//
// After a silence the Writer may have been paused or cut off, and the log may be far ahead. So a read then
// waits for a nonce of its own, whose ticket it keeps, unless the log is seen to be standing still.
func (w *Writer) readableMirror(asked []ledger.Account, ticket *uint64) *accounts.Mirror {
	if !w.log.current {
		return nil
	}
	if w.mayBeBehind() && !w.logStandsStill() {
		if *ticket == 0 {
			*ticket = w.fresh.ticket()
		}
		if !w.fresh.reached(*ticket) {
			w.askSourcesForHeights()
			return nil
		}
	}
	mirror := w.mirror()
	if mirror == nil || slices.ContainsFunc(asked, func(a ledger.Account) bool { return !mirror.Knows(a.Index) }) {
		return nil
	}
	return mirror
}

// mayBeBehind reports whether there has been a silence since the last nonce that was sealed had been made.
func (w *Writer) mayBeBehind() bool {
	return w.now.Sub(w.log.learntAt) > w.longestSilence() || !w.fresh.reached(w.log.silenceTicket)
}

// logStandsStill reports whether a source has said, lately and in the midst of a silence, that it has no later
// block. A liar can thus cause an old answer, which states its position, but no false one.
func (w *Writer) logStandsStill() bool {
	silence := w.longestSilence()
	return slices.ContainsFunc(w.following.sources, func(s *source) bool {
		lately := s.routesAt.Sub(w.log.learntAt) > silence && w.now.Sub(s.routesAt) <= silence
		return lately && s.routes != nil && s.routes.Height == w.log.cursor.Height
	})
}

// askSourcesForHeights opens the streams again, since each begins with the source's height.
func (w *Writer) askSourcesForHeights() {
	for _, s := range w.following.sources {
		if s.heard {
			w.followAgain(s)
		}
	}
	w.after(w.unit)
}
