package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A stretch is the log from genesis or a checkpoint to some later place. Its audit takes the seal's word for the state at its
// start. Join takes that trust away again: the stretch before must have come to the same checkpoint by execution.

// Start is the checkpoint from which a stretch was audited.
type Start struct {
	Position uint64 `json:"position"`
	Height   uint64 `json:"height"`
}

// CheckStretch refuses options that do not go with From, To or Files.Result. Run begins with it.
func (o *Options) CheckStretch() error {
	switch {
	case o.From != "" && o.Files.Raw != "":
		return errors.New("a raw log begins at genesis, so it cannot be exported from a checkpoint")
	case o.To != "" && o.Until != nil:
		return errors.New("an audit ends at a checkpoint or at a position, not both")
	case o.Files.Result != "" && (o.Follow || draftOf(o.Files.Result) == ""):
		return errors.New("a result must be a plain file, of an audit that does not follow")
	}
	return nil
}

func (a *auditor) openStretch() (err error) {
	if a.Files.Result != "" && a.Key == nil {
		return errors.New("a result needs a key to sign it")
	}
	if a.from, err = readCheckpoint(a.From); err != nil {
		return err
	}
	if a.to, err = readCheckpoint(a.To); err != nil {
		return err
	} else if a.to != nil {
		a.Until = &a.to.Position
	}
	if a.from != nil && a.ends(a.from.Height, a.from.Position) {
		return fmt.Errorf("%s is at position %d, so nothing lies between it and the end of the audit", a.From, a.from.Position)
	}
	return nil
}

// ends reports whether a block is the last that Until or To asks for, or a later one. Empty blocks may come before a checkpoint.
func (a *auditor) ends(height, position uint64) bool {
	return a.Until != nil && position >= *a.Until && (a.to == nil || height >= a.to.Height || position > *a.Until)
}

// opening returns the money that was outstanding where the audit began.
func (a *auditor) opening() ledger.Money {
	if a.from != nil {
		return a.from.Outstanding
	}
	return ledger.NewBooks(a.founding).Outstanding
}

// unstarted reports whether the state is still that of genesis, though the audit starts at a checkpoint.
func (a *auditor) unstarted() bool { return a.from != nil && a.state.Height() == 0 }

// startStretch restores the checkpoint, once the log has shown that it is sealed.
func (a *auditor) startStretch(ctx context.Context) error {
	m := &a.from.Manifest
	if err := a.checkSealed(ctx); err != nil {
		return err
	}
	r, err := chain.Restore(a.founding, a.Scheme, m)
	if err != nil {
		return err
	}
	prepareBalances(r.Balances())
	err = a.from.addChunks(r)
	for height := m.From; height <= m.Height && err == nil; height++ {
		err = a.takeBlock(ctx, height, r.AddBlock)
	}
	if err != nil {
		return err
	}
	state := r.State()
	if n := a.Net; n != nil && (n.From > 0 || !n.Since.IsZero()) && n.From <= m.Position && !n.Since.After(time.Unix(0, state.Time())) {
		return fmt.Errorf("the range for net positions begins before the checkpoint, which is at position %d", m.Position)
	}
	if a.state, a.report.Position = state, m.Position; m.Position > 0 {
		a.report.LogHash = canon.Hash{} // the block that holds that position may be long before the checkpoint
	}
	for _, h := range state.OpenHolds() {
		a.report.Held.Add(h.Amount)
	}
	a.announceRoster()
	return nil
}

func (a *auditor) checkSealed(ctx context.Context) error {
	m := &a.from.Manifest
	latest, err := a.founding.Follow(a.Scheme, m.Amendments)
	if err != nil {
		return fmt.Errorf("its amendments are not this network's: %w", err)
	}
	var sealed proof.Checkpoint
	err = a.takeBlock(ctx, m.Height+1, func(b *proof.Block) error {
		sealer := chain.RosterOf(latest, &b.Header)
		if len(b.Order) > 0 { // the checkpoint's own block is the last that a restart order keeps
			inForce := cmp.Or(latest.Former(b.Order[0].Previous), latest)
			ordered, err := inForce.Follow(a.Scheme, slices.Concat(inForce.Amendments, b.Order))
			if err != nil {
				return err
			}
			sealer = ordered
		}
		sealed = b.Header.Checkpoint
		return b.Verify(a.Scheme, sealer)
	})
	if err == nil && sealed != m.Checkpoint() {
		return fmt.Errorf("it is not the checkpoint that block %d seals", m.Height+1)
	}
	return err
}

// takeBlock gets a block from the first source, which may turn to other copies until one is taken.
func (a *auditor) takeBlock(ctx context.Context, height uint64, take func(*proof.Block) error) error {
	for source := a.Sources[0]; ; {
		b, err := source.Block(ctx, height)
		switch {
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: %s has no block %d", ErrUnavailable, source, height)
		case err != nil && !errors.Is(err, canon.ErrMalformed):
			return err
		case err == nil && b.Header.Height != height:
			err = fmt.Errorf("block %d stands in its place", b.Header.Height)
		case err == nil:
			err = take(b)
		}
		if err == nil {
			return nil
		}
		if err = fmt.Errorf("block %d of %s: %w", height, source.Origin(), err); !source.Reject(source.Origin()) {
			return err
		}
		a.report.Warnings = append(a.report.Warnings, err.Error())
	}
}

// checkEnd is checkPresent, but leaves that to Join if a later stretch may lead on to the present roster.
func (a *auditor) checkEnd(ctx context.Context) error {
	if a.to != nil && a.to.Headers[len(a.to.Headers)-1] != a.state.HeadHash() {
		return fmt.Errorf("%s is not a checkpoint of the log that was read", a.To)
	}
	if a.to == nil || a.Files.Result == "" || a.LogHash != nil {
		return a.checkPresent(ctx)
	}
	last := a.state.Head()
	if a.Trust.Confirms(last, chain.RosterOf(a.state.Roster(), &last.Header), a.now()) == nil {
		return a.checkPresent(ctx)
	}
	a.adrift = true
	a.report.Warnings = append(a.report.Warnings, "a former roster sealed this stretch: only a join with the later ones shows that it is of the true log")
	return nil
}
