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
		mirror := w.readableMirror(&ticket)
		if mirror == nil || w.log.cursor.Position < minPosition {
			return Reply{}, false
		}
		return Reply{Balances: balancesOf(mirror, asked, w.log.cursor.Position)}, true
	})
}

func balancesOf(mirror *accounts.Mirror, asked []ledger.Account, position uint64) Balances {
	n := len(asked)
	b := Balances{Position: position, Amounts: make([]int64, n), Held: make([]int64, n), Frozen: make([]bool, n)}
	for i, account := range asked {
		b.Amounts[i] = -1
		if mirror.Opened(account.Index) {
			balance := mirror.Balance(account.Index)
			b.Amounts[i], b.Held[i], b.Frozen[i] = balance.Available, balance.Held, balance.Frozen
		}
	}
	return b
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

// readableMirror returns the mirror once it speaks for the present, and otherwise nil.
//
// After a silence the Writer may have been paused or cut off, and the log may be far ahead. So a read then
// waits for a nonce of its own, whose ticket it keeps, unless the log is seen to be standing still.
func (w *Writer) readableMirror(ticket *uint64) *accounts.Mirror {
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
	return w.mirror()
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
