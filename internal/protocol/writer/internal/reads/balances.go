package reads

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/nonces"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/sources"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MaxAccounts is the most accounts in one read of balances.
const MaxAccounts = 1024

// Balances asks for balances at one position, no lower than minPosition.
func (rs *Reads) Balances(request uint64, asked []ledger.Account, minPosition uint64) {
	if err := rs.checkAccounts(asked); err != nil {
		rs.refuse(request, err)
		return
	}
	asked = slices.Clone(asked)
	rs.parts.Mirror.Want()
	var ticket nonces.Ticket
	step := func() (env.Reply, bool) {
		mirror, position := rs.awaitMirror(&ticket), rs.parts.Head.Cursor().Position
		if mirror == nil || position < minPosition {
			return env.Reply{}, false
		}
		return env.Reply{Balances: balancesOf(mirror, asked, position)}, true
	}
	rs.begin(&read{request: request, step: step})
}

func balancesOf(mirror *accounts.Mirror, asked []ledger.Account, position uint64) env.Balances {
	n := len(asked)
	b := env.Balances{Position: position, Amounts: make([]int64, n), Held: make([]int64, n), Frozen: make([]bool, n)}
	for i, account := range asked {
		b.Amounts[i] = -1
		if mirror.Opened(account.Index) {
			balance := mirror.Balance(account.Index)
			b.Amounts[i], b.Held[i], b.Frozen[i] = balance.Available, balance.Held, balance.Frozen
		}
	}
	return b
}

func (rs *Reads) checkAccounts(asked []ledger.Account) error {
	if len(asked) == 0 || len(asked) > MaxAccounts {
		return fmt.Errorf("%w: a read takes 1 to %d accounts, not %d", env.ErrInvalid, MaxAccounts, len(asked))
	}
	for _, account := range asked {
		if account.Processor != rs.env.Config.Processor {
			return fmt.Errorf("%w: %v", env.ErrForeignAccount, account)
		}
	}
	return nil
}

// awaitMirror returns the mirror once it speaks for the present. Until then it works towards that, and returns nil.
//
// After a silence the Writer may have been paused or cut off, and the log may be far ahead. So a read then
// waits for a nonce of its own, whose ticket it keeps, unless the log is seen to be standing still.
func (rs *Reads) awaitMirror(ticket *nonces.Ticket) *accounts.Mirror {
	p := &rs.parts
	if !p.Head.Current() {
		return nil
	}
	mayBeBehind := rs.silent() || !p.Nonces.Reached(rs.afterSilence)
	if mayBeBehind && !rs.logStandsStill() {
		if *ticket == 0 {
			*ticket = p.Nonces.Take()
		}
		if !p.Nonces.Reached(*ticket) {
			p.Sources.RefreshClaims()
			return nil
		}
	}
	return p.Mirror.CatchUp()
}

// OnBlock notes the end of a silence. The head is about to move.
func (rs *Reads) OnBlock() {
	if rs.parts.Head.Current() && rs.silent() {
		rs.afterSilence = rs.parts.Nonces.Next()
	}
}

// Restart forgets past silences, since the head must reach the present again in any case.
func (rs *Reads) Restart() { rs.afterSilence = 0 }

func (rs *Reads) silent() bool {
	return rs.env.Now.Sub(rs.parts.Head.LearntAt()) > rs.env.LongestSilence()
}

// logStandsStill reports whether a source has said, lately and in the midst of a silence, that it has no later
// block. A liar can thus cause an old answer, which states its position, but no false one.
func (rs *Reads) logStandsStill() bool {
	h, silence := rs.parts.Head, rs.env.LongestSilence()
	return slices.ContainsFunc(rs.parts.Sources.Claims(), func(claim sources.Claim) bool {
		lately := claim.HeardAt.Sub(h.LearntAt()) > silence && rs.env.Now.Sub(claim.HeardAt) <= silence
		return lately && claim.Routes != nil && claim.Routes.Height == h.Cursor().Height
	})
}
