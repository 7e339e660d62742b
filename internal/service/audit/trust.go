package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A thief of former keys can make a log that replays as well as the true one. This file ties the log to a trusted roster.

// anchorFile, in the state's folder, has the trust that earlier runs had reached.
const anchorFile = "anchor.json"

func (a *auditor) openTrust() (err error) {
	if a.Trust.Roster == nil {
		a.Trust = proof.TrustGenesis(a.founding)
	}
	if a.State != "" {
		a.keeper = anchors.Keeper{Path: filepath.Join(a.State, anchorFile), Log: slog.Default()}
		if a.Trust, err = anchors.Load(a.Trust, a.keeper.Log, a.keeper.Path); err != nil {
			return err
		}
	}
	if a.opened = time.Now(); a.LogHash != nil {
		return nil
	}
	return a.Trust.Check(a.opened)
}

// now is the time by which seals are judged. Files were in hand at the start, however long they take to read.
func (a *auditor) now() time.Time {
	if a.network == nil {
		return a.opened
	}
	return time.Now()
}

// renewTrust takes a header that a roster has sealed.
func (a *auditor) renewTrust(h *proof.Header, sealer *ledger.Roster) error {
	if a.LogHash != nil {
		return nil
	}
	a.Trust = a.Trust.Renew(h, sealer, a.now())
	a.keeper.Keep(a.Trust)
	return a.Trust.Check(a.now())
}

// checkPresent makes sure that the last block belongs to the log of the latest roster. If an earlier one sealed it, that
// takes the chain of headers from there to the first block that the latest has sealed.
func (a *auditor) checkPresent(ctx context.Context) error {
	last := a.state.Head()
	switch {
	case a.LogHash != nil:
		return a.report.checkHash(*a.LogHash)
	case last == nil && a.network == nil:
		return nil
	case a.network == nil:
		return a.checkFiles(ctx, last)
	}
	ahead, err := a.compareHeads()
	if ahead == nil {
		return err
	}
	source := newRemote(a.network)
	for {
		first, suspect, err := a.chainTo(ctx, source, ahead.roster, ahead.height)
		switch {
		case err != nil:
			return fmt.Errorf("a former roster sealed it, and the blocks that lead from there to the present one are needed: %w", err)
		case suspect == "" && first == a.state.HeadHash():
			return nil
		case suspect == "" || !source.Reject(suspect):
			return a.retiredKeys(ahead)
		}
	}
}

func (r *Report) checkHash(given canon.Hash) error {
	if r.LogHash == (canon.Hash{}) {
		return fmt.Errorf("the stretch has no entry, so no log hash can confirm it; start from a checkpoint before position %d", r.Position)
	}
	if given != r.LogHash {
		return fmt.Errorf("the log up to position %d has the hash %s, which contradicts the one that was given; %s", r.Position, r.LogHash, discard)
	}
	return nil
}

// checkFiles is checkPresent with nobody to ask. A file that goes on beyond the last block may lead to the trusted roster.
func (a *auditor) checkFiles(ctx context.Context, last *proof.Sealed) error {
	verdict := a.Trust.Confirms(last, chain.RosterOf(a.state.Roster(), &last.Header), a.opened)
	if verdict == nil || a.Listed != nil && a.Listed(&last.Header) {
		return nil
	} else if !errors.Is(verdict, proof.ErrUnconfirmed) {
		return fmt.Errorf("%w: block %d: %w; %s", ErrTwoLogs, last.Header.Height, verdict, discard)
	}
	for _, source := range a.reading {
		first, suspect, err := a.chainTo(ctx, source, a.Trust.Roster, Unknown-1)
		if err == nil && suspect == "" && first == a.state.HeadHash() {
			return nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return fmt.Errorf("block %d is %w; run `tidewater anchor --headers`, give --log-hash from an audit of the present fleet with --until %d, "+
		"or compare the two with --validator",
		last.Header.Height, verdict, a.report.Position)
}

// chainTo reads on until a block is sealed by a roster, or is the anchor's handover to it, at the latest at a height.
// It returns the hash that this chain has in place of the audit's last header.
// If the blocks are no such chain, it names who served the one that broke it.
func (a *auditor) chainTo(ctx context.Context, source Source, to *ledger.Roster, limit uint64) (first canon.Hash, suspect string, err error) {
	var before canon.Hash
	for height := a.state.Height() + 1; height <= limit; height++ {
		b, err := source.Block(ctx, height)
		if err != nil {
			return first, "", err
		}
		h := &b.Header
		if height == a.state.Height()+1 {
			first = h.Previous
		} else if h.Previous != before {
			break
		}
		if before = h.Hash(); h.Height != height || b.Verify(a.Scheme, chain.RosterOf(to, h)) != nil {
			break
		} else if h.Roster == to.Hash || before == a.Trust.Since.Header && h.NextRoster == to.Hash {
			return first, "", nil
		}
	}
	return first, source.Origin(), nil
}
