package reads

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxAccounts is the most accounts in one read of balances.
const maxAccounts = 1024

// maxHolds is the most holds in one read.
const maxHolds = 10_000

// restPerHold spaces lists of holds, each of which passes over all that are open, so that they cannot hold up payments.
const restPerHold = 100 * time.Nanosecond

// Age says how old an answer from the mirror may be.
type Age bool

// The ages.
const (
	Recent Age = false // it speaks for the present, so there is none in a stall
	AnyAge Age = true  // it is true at its position, however long ago that was
)

// Balances asks for balances at one position, no lower than minPosition.
func (rs *Reads) Balances(request uint64, asked []ledger.Account, minPosition uint64, age Age) {
	if err := rs.checkAccounts(asked); err != nil {
		rs.refuse(request, err)
		return
	}
	asked = slices.Clone(asked)
	rs.mirror.want()
	var ticket follow.Ticket
	step := func() (env.Reply, bool) {
		mirror, position := rs.awaitMirror(&ticket, age), rs.parts.Head.Cursor().Position
		if mirror == nil || position < minPosition {
			return env.Reply{}, false
		}
		return env.Reply{Balances: balancesOf(mirror, asked, position)}, true
	}
	rs.begin(&read{request: request, step: step})
}

func balancesOf(mirror *accounts.Mirror, asked []ledger.Account, position uint64) env.Balances {
	n := len(asked)
	b := env.Balances{
		Position: position, Amounts: make([]int64, n), Held: make([]int64, n), Frozen: make([]bool, n), Embargoed: make([]bool, n),
		Closed: make([]bool, n),
	}
	for i, account := range asked {
		b.Amounts[i] = -1
		if mirror.Opened(account.Index) {
			balance := mirror.Balance(account.Index)
			b.Amounts[i], b.Held[i], b.Frozen[i] = balance.Available, balance.Held, balance.Frozen
			b.Embargoed[i], b.Closed[i] = mirror.Embargoed(account.Index), mirror.Closed(account.Index)
		}
	}
	return b
}

// Totals asks for the sums over the processor's accounts. Every header commits to them, so they need no mirror.
func (rs *Reads) Totals(request, minPosition uint64) {
	var ticket follow.Ticket
	step := func() (env.Reply, bool) {
		present, at := rs.awaitPresent(&ticket), rs.parts.Head.Cursor()
		totals := env.Totals{Position: at.Position, Total: at.Tip.Total, Held: at.Tip.Held}
		return env.Reply{Totals: totals}, present && at.Position >= minPosition
	}
	rs.begin(&read{request: request, step: step})
}

// Holds asks for the first open holds after a position: all, or those on one account.
func (rs *Reads) Holds(request uint64, on *ledger.Account, after uint64, limit int, minPosition uint64) {
	if limit < 1 || limit > maxHolds {
		rs.refuse(request, fmt.Errorf("%w: a read takes 1 to %d holds, not %d", env.ErrInvalid, maxHolds, limit))
		return
	}
	rs.mirror.want()
	var ticket follow.Ticket
	step := func() (env.Reply, bool) {
		mirror, position := rs.awaitMirror(&ticket, Recent), rs.parts.Head.Cursor().Position
		if mirror == nil || position < minPosition || !rs.env.Await(rs.nextList) {
			return env.Reply{}, false
		}
		rs.nextList = rs.env.Now.Add(time.Duration(mirror.OpenHolds()) * restPerHold)
		holds := mirror.Holds(on, after, limit+1)
		return env.Reply{Holds: env.Holds{Position: position, Holds: holds[:min(len(holds), limit)], More: len(holds) > limit}}, true
	}
	rs.begin(&read{request: request, step: step})
}

func (rs *Reads) checkAccounts(asked []ledger.Account) error {
	if len(asked) == 0 || len(asked) > maxAccounts {
		return fmt.Errorf("%w: a read takes 1 to %d accounts, not %d", env.ErrInvalid, maxAccounts, len(asked))
	}
	for _, account := range asked {
		if account.Processor != rs.env.Config.Processor {
			return fmt.Errorf("%w: %v", env.ErrForeignAccount, account)
		}
	}
	return nil
}

// awaitMirror returns the mirror once it is young enough. Until then it works towards that, and returns nil.
func (rs *Reads) awaitMirror(ticket *follow.Ticket, age Age) *accounts.Mirror {
	if !rs.parts.Head.Current() || age == Recent && !rs.awaitPresent(ticket) {
		return nil
	}
	return rs.mirror.catchUp()
}

// awaitPresent reports whether the head speaks for the present, and otherwise works towards that.
//
// A head that is not near the present may be far behind the log: the Writer may have been paused, cut off or fed
// slowly. A read then waits for a nonce of its own, whose ticket it keeps. That is so even if the log has only
// stalled, since nothing but a validator's word could tell the two apart.
func (rs *Reads) awaitPresent(ticket *follow.Ticket) bool {
	p := &rs.parts
	if !p.Head.Current() {
		return false
	}
	if !p.Present.Near() {
		if *ticket == 0 {
			*ticket = p.Nonces.Take()
		}
		if !p.Nonces.Reached(*ticket) {
			return false
		}
	}
	return true
}

// OnBlock takes the block that the head is about to move to.
func (rs *Reads) OnBlock(n env.News) { rs.mirror.onBlock(n) }

// Restart forgets the mirror, since the head has gone back.
func (rs *Reads) Restart() { rs.mirror.restart() }
