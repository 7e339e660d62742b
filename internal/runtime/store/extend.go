package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// No hash of the validator's log leads to a block above its head. So an import takes such a one as it would a peer's:
// by its votes, the anchors and its execution. See journal/importing-above-the-head.md.

// extension is the part of an import that goes on from the head.
type extension struct {
	*importer
	// chained are the hashes of the next headers, as far as they are known to lead to one that the anchors confirm.
	chained []canon.Hash
}

// extend appends blocks until no donor has the next. Wherever it is interrupted, the log is a true one.
func (im *importer) extend(ctx context.Context) error {
	x, state := &extension{importer: im}, im.from.State
	for state.Height() == im.Height() && im.from.Heights.First <= state.Height()+1 && state.Height() < im.from.Heights.Last {
		b, sealer, err := x.next(ctx)
		if err != nil {
			return err
		} else if b == nil {
			break
		}
		if err := x.take(b, sealer); err != nil {
			return err
		}
	}
	for i, other := range im.folders {
		if top := other.Height(); min(top, im.from.Heights.Last) > im.Height() {
			im.blame(im.from.Folders[i], top, fmt.Errorf("this validator's log can be replayed only up to block %d, and the sources lead no further", state.Height()))
		}
	}
	return nil
}

// next returns the block that follows the state and its roster, or nil. It asks every donor, since the order of the sources
// must not choose between two logs.
func (x *extension) next(ctx context.Context) (found *proof.Block, sealer *ledger.Roster, _ error) {
	height, failures, giver := x.from.State.Height()+1, make([]error, len(x.from.Donors)), ""
	rival := ""
	for i, donor := range x.from.Donors {
		var roster *ledger.Roster
		b, err := donor.Block(height)
		if err == nil && found != nil && b.Header == found.Header {
			continue
		} else if err == nil {
			roster, err = x.vet(ctx, donor, b)
		}
		if failures[i] = err; err == nil && found != nil {
			return nil, nil, fmt.Errorf("%s and %s have two logs from block %d on; if one was given up, save the restart order with "+
				"`tidewater anchor --from`, and otherwise name only the source that stands", giver, donor.Name, height)
		} else if err == nil {
			found, sealer, giver = b, roster, donor.Name
		} else if errors.Is(err, errOtherLog) && x.partedUnseen(donor, height, b) {
			rival = donor.Name
		}
	}
	if found == nil {
		x.blameAll(height, failures)
	} else if rival != "" {
		return nil, nil, fmt.Errorf("%s and %s have two logs at block %d, which parted earlier, and this validator now follows the first; "+
			"if that stands, name only its sources, and otherwise import the other log into an empty data_dir", giver, rival, height)
	}
	return found, sealer, cmp.Or(ctx.Err(), x.Err())
}

// partedUnseen reports whether a block that does not follow the state may be of a log that stands, and its donor lacks the one before.
// The two logs were then never compared where they part. A roster that is unknown may be that of a restart order.
func (x *extension) partedUnseen(donor Donor, height uint64, b *proof.Block) bool {
	if height == 1 || b.Header.Height != height || errorOf(donor.Block(height-1)) == nil {
		return false
	} else if sealer := x.known(b.Header.Roster); sealer != nil {
		return x.from.Trust.Confirms(&b.Sealed, sealer, x.began) == nil && b.Sealed.Verify(x.from.Scheme, sealer) == nil
	}
	return b.Seal.Statement == b.Header.Statement(proof.Commit, b.Seal.View)
}

// vet returns the roster that has sealed a block, if that may follow the state.
func (x *extension) vet(ctx context.Context, donor Donor, b *proof.Block) (*ledger.Roster, error) {
	state, trust := x.from.State, x.from.Trust
	if b.Header.Height != state.Height()+1 || b.Header.Previous != state.HeadHash() || len(x.chained) > 0 && b.Header.Hash() != x.chained[0] {
		return nil, errOtherLog
	}
	sealer, err := state.SealerOf(b)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(b.Check(), b.Verify(x.from.Scheme, sealer)); err != nil {
		return nil, err
	}
	if err := trust.Confirms(&b.Sealed, sealer, x.began); !errors.Is(err, proof.ErrUnconfirmed) {
		return sealer, err
	}
	if len(x.chained) == 0 {
		x.chained = x.chainFrom(ctx, donor, b)
	}
	if len(x.chained) == 0 {
		return nil, fmt.Errorf("it is %w, and the sources do not lead from it to the roster in this validator's anchors", proof.ErrUnconfirmed)
	}
	return sealer, nil
}

// chainFrom returns the hashes from a block's up to that of the first header which the anchors name or confirm.
// It returns nil if the donors end before that.
func (x *extension) chainFrom(ctx context.Context, first Donor, b *proof.Block) (hashes []canon.Hash) {
	trust, donors := x.from.Trust, append([]Donor{first}, x.from.Donors...)
	for ctx.Err() == nil {
		hash, height := b.Header.Hash(), b.Header.Height
		hashes = append(hashes, hash)
		sealer := trust.Roster.Former(b.Header.Roster)
		if hash == trust.Since.Header || sealer != nil && trust.Confirms(&b.Sealed, sealer, x.began) == nil && b.Sealed.Verify(x.from.Scheme, sealer) == nil {
			return hashes
		}
		if !slices.ContainsFunc(donors, func(donor Donor) bool {
			var err error
			b, err = donor.Block(height + 1)
			return err == nil && b.Header.Height == height+1 && b.Header.Previous == hash
		}) {
			break
		}
	}
	return nil
}

// take executes a vetted block and appends it. The Floor goes first, so that no crash keeps both it and the block.
func (x *extension) take(b *proof.Block, sealer *ledger.Roster) error {
	committed, err := x.from.State.Adopt(b)
	if err != nil {
		return fmt.Errorf("sealed block %d contradicts this validator's state: %w", b.Header.Height, err)
	} else if committed.Books.Pending.ForksFrom(x.from.Trust.Roster) {
		return fmt.Errorf("block %d logs an amendment that contradicts this validator's anchors", b.Header.Height)
	}
	var records []wal.Record
	if x.mayHaveForgotten(b, sealer) {
		records = append(records, new(wal.Lost))
	}
	if err := x.fail(x.protocol.raise(committed.Books.Roster.Protocol)); err != nil {
		return err
	}
	if err := x.Append(append(records, &wal.Sealed{Block: committed.Block})...); err != nil {
		return err
	}
	x.chained, x.done.Blocks = x.chained[min(1, len(x.chained)):], x.done.Blocks+1
	return x.write(&catchup.Keep{Committed: []chain.Committed{committed}})
}

// mayHaveForgotten reports whether a Floor must go for a block. A seal names only a quorum, so it cannot show that the validator was
// absent. The Floor outlasts only the block on which the validator was voting when it stopped.
func (s *Store) mayHaveForgotten(b *proof.Block, sealer *ledger.Roster) bool {
	live, seat := s.Live(), proof.FleetOf(sealer).Seat(ledger.ValidatorID(s.self-1))
	return live.Floor != nil && (len(live.Promises(b.Seal.Instance).Accepted) == 0 || live.Lacks(seat, &b.Seal))
}
