package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Donor is somewhere to take blocks from. Nothing of it is believed.
type Donor struct {
	Name string
	// Block is asked for heights in any order. Its error wraps catchup.ErrGone or catchup.ErrFuture if it does not have one.
	Block func(height uint64) (*proof.Block, error)
}

// Import says what to fill a store's holes and extend its log from.
type Import struct {
	// State is the one that Load returned. The import takes it further.
	State *chain.State
	// Trust is what the validator's anchors and its log give.
	Trust   proof.Trust
	Scheme  keys.Scheme
	Heights catchup.Span
	// Folders are other validators'. They are only read, and give whole blocks, shares, hashes and profiles.
	Folders []string
	Donors  []Donor
	// Trusted lets a block of a protocol before 6 in on its seal, if no hash leads to it. That saves the blocks below a lost one. It is off
	// because a seal may be of another log, and is for sources that the operator knows. See journal/testing-old-blocks-by-hashes.md.
	Trusted bool
}

// Imported is what came of an Import.
type Imported struct {
	Blocks uint64
	// Pages counts those of profiles that have become whole.
	Pages int
	// Height is that of the last block afterwards.
	Height uint64
	// Missing are the holes that are left among the heights.
	Missing []catchup.Span
	// Faults has the first reason, for each donor, why it could not give one of those that it may have.
	Faults []error
}

// Import fills holes with the blocks that hashes tie to the head, extends the log, and then mends the profiles. Call it after Load.
func (s *Store) Import(ctx context.Context, from Import) (Imported, error) {
	im := &importer{Store: s, from: from, began: time.Now(), ordered: from.State.Roster(), faults: map[string]error{}, astray: map[string]bool{}}
	defer im.close()
	if err := im.openFolders(); err != nil {
		return Imported{}, err
	}
	err := im.readBack(ctx)
	if err == nil {
		err = im.fillAll(ctx)
	}
	if err == nil {
		err = im.extend(ctx)
	}
	if err == nil {
		err = im.fillPages(ctx)
	}
	err = cmp.Or(err, s.Flush(), s.fail(s.tree.sync()))
	im.done.Height, im.done.Missing = s.Height(), catchup.Within(from.Heights, s.Holes())
	return im.done, err
}

// readBack turns damage among the heights into holes. Until then only an index says that a block is held.
func (im *importer) readBack(ctx context.Context) error {
	stream := logStream{catalog: im.blocks}
	defer stream.close()
	for height, g := im.blocks.nextHeld(im.from.Heights.First); g != nil && height <= im.from.Heights.Last; height, g = im.blocks.nextHeld(height + 1) {
		stream.reach(height)
		if _, err := im.Block(height); undecided(err) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
	}
	return nil
}

// fillAll goes over the holes again whenever that has taught it a roster, since damage may have set the state back to before some.
func (im *importer) fillAll(ctx context.Context) (err error) {
	for {
		logged, ordered := im.from.State.Roster(), im.ordered
		for _, hole := range slices.Backward(catchup.Within(im.from.Heights, im.Holes())) {
			err = cmp.Or(err, im.fill(ctx, hole))
		}
		if err := cmp.Or(err, im.keep()); err != nil {
			return err
		}
		if err := im.replay(im.from.State); err != nil || im.from.State.Roster().Hash == logged.Hash && im.ordered == ordered {
			return err
		}
		im.faults, im.done.Faults = map[string]error{}, nil
	}
}

type importer struct {
	*Store
	from    Import
	began   time.Time      // by which seals are judged, however long the import takes
	ordered *ledger.Roster // of the latest restart order that a block has shown, or an earlier one
	folders []*Store
	faults  map[string]error
	astray  map[string]bool // donors that are not trusted, since they contradict the blocks that are held
	batch   []*proof.Block
	bytes   int
	done    Imported
}

// inspect learns another folder's blocks, shares and hashes. It takes no lock, and changes nothing there.
func (s *Store) inspect(path string, founding *ledger.Roster) (_ *Store, err error) {
	root := folder{fs: s.tree.dir.fs, path: path}
	if _, err := root.fs.FS.Stat(root.join("log")); err != nil {
		return nil, fmt.Errorf("it is not a validator's data_dir: %w", err)
	}
	other := newStore(Options{})
	if err := cmp.Or(other.network.open(root, "network"), other.open(&other.holdings.health, root, "volumes"), other.openAnnex(&other.holdings.health, root)); err != nil {
		return nil, err
	}
	if marked := other.network.value.Load(); marked != 0 && marked != markOf(founding) {
		return nil, fmt.Errorf("%w another network", ErrMisplaced)
	}
	if other.blocks, err = openCatalog(root, other.log); err == nil && other.blocks.newest != nil {
		_, err = other.blocks.learnByScan(other.blocks.newest, nil)
	}
	if err != nil {
		return nil, err
	}
	if file, err := root.fs.Open(root.join(treeName)); err == nil {
		other.tree.file = file
	} else if !disk.Unreadable(err) {
		return nil, err
	}
	return other, nil
}

// openFolders takes their hashes, and makes donors of their blocks and then of their shares.
func (im *importer) openFolders() error {
	disks, sources := []shares.Disk{im.Store}, []hashtree.Source{im.ownHashes()}
	for _, path := range im.from.Folders {
		other, err := im.inspect(path, im.from.Trust.Roster)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		im.folders, disks, sources = append(im.folders, other), append(disks, other), append(sources, other.tree.children)
		im.from.Donors = append(slices.Clip(im.from.Donors), Donor{path, func(height uint64) (*proof.Block, error) {
			b, err := other.Block(height)
			if err != nil && other.MayHideBlocks() {
				return nil, catchup.ErrUnread
			}
			return b, err
		}})
	}
	if code, ok := shares.CodeOf(im.from.Trust.Roster.Genesis); ok {
		salvage := code.NewSalvage(disks)
		for i, path := range im.from.Folders {
			block := func(height uint64) (*proof.Block, error) { return salvage.Block(1+i, height) }
			im.from.Donors = append(im.from.Donors, Donor{"the shares of " + path, block})
		}
	}
	all := func(hashtree.Node) bool { return true }
	return im.fail(im.tree.mend(im.tree.openings(all), all, sources...))
}

func (im *importer) close() {
	for _, other := range im.folders {
		other.tree.close()
	}
}

// fill goes down a hole, since each block names the one before.
func (im *importer) fill(ctx context.Context, hole catchup.Span) error {
	var above *proof.Header
	if b, err := im.Block(hole.Last + 1); err == nil {
		if hash, proved := im.HeaderHash(hole.Last); !proved || hash == b.Header.Previous {
			above = &b.Header
		}
	}
	for height := hole.Last; height >= hole.First; height-- {
		if err := cmp.Or(ctx.Err(), im.Err()); err != nil {
			return err
		}
		var b *proof.Block
		if b, above = im.find(height, above); b == nil {
			continue
		}
		im.batch, im.bytes = append(im.batch, b), im.bytes+catchup.BlockSize(b)
		if im.bytes >= syncBytes {
			if err := im.keep(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (im *importer) keep() error {
	k := &catchup.Keep{Blocks: im.batch}
	im.batch, im.bytes, im.done.Blocks = nil, 0, im.done.Blocks+uint64(len(k.Blocks))
	return cmp.Or(im.fail(im.protocol.keeping(k)), im.write(k))
}

// find returns the true block at a height, or nil. It may find the true header even so. Above is the next header, or nil if that is not at hand.
func (im *importer) find(height uint64, above *proof.Header) (_ *proof.Block, header *proof.Header) {
	failures := make([]error, len(im.from.Donors))
	for i, donor := range im.from.Donors {
		b, err := donor.Block(height)
		if err == nil {
			err = im.admit(donor, height, b, above)
		}
		if failures[i] = err; err == nil {
			return b, &b.Header
		} else if errors.Is(err, errUnknownRoster) {
			header = &b.Header
		}
	}
	im.blameAll(height, failures)
	return nil, header
}

// blameAll takes each donor's reason for not giving a block.
func (im *importer) blameAll(height uint64, failures []error) {
	for i, donor := range im.from.Donors {
		im.blame(donor.Name, height, failures[i])
	}
}

func (im *importer) blame(donor string, height uint64, failure error) {
	if undecided(failure) && im.faults[donor] == nil {
		im.faults[donor] = failure
		im.done.Faults = append(im.done.Faults, fmt.Errorf("%s: block %d: %w", donor, height, failure))
	}
}

var (
	errOtherLog = errors.New("it is not the block that this validator's log has there")
	errUnproved = errors.New("no hash leads to it from this validator's log, since later blocks are missing")
	// errUnknownRoster is for a true header only.
	errUnknownRoster = errors.New("this validator does not know the roster that sealed it, so give it a recent anchor with `tidewater anchor`")
)

func (im *importer) admit(donor Donor, height uint64, b *proof.Block, above *proof.Header) error {
	var want, votes canon.Hash
	if above != nil {
		want, votes = above.Previous, above.ParentVotes
	} else if err := cmp.Or(im.keep(), im.fail(im.tree.offer(hashtree.Named(b)))); err != nil { // the blocks may prove more hashes
		return err
	} else if want, _ = im.HeaderHash(height); want.IsZero() {
		if err := im.trust(donor, height, b); err != nil {
			return err
		}
		want = b.Header.Hash()
	}
	if b.Header.Hash() != want {
		return errOtherLog
	}
	sealer := im.sealerOf(b)
	if sealer == nil { // only the roster shows whether the block must have an Order
		return errUnknownRoster
	}
	if err := cmp.Or(b.Check(), b.CheckOrder(sealer)); err != nil || b.Votes().Hash() == votes {
		return err
	}
	return b.Verify(im.from.Scheme, sealer)
}

// sealerOf returns the roster that a true header names, or nil. It learns that of a restart order from the order's first block.
func (im *importer) sealerOf(b *proof.Block) *ledger.Roster {
	if sealer := im.known(b.Header.Roster); sealer != nil || len(b.Order) == 0 {
		return sealer
	}
	sealer := im.known(b.Order[0].Previous)
	for i := 0; i < len(b.Order) && sealer != nil; i++ {
		sealer, _ = sealer.Amend(im.from.Scheme, b.Order[i]) // nil if it is false
	}
	if sealer == nil || sealer.Hash != b.Header.Roster {
		return nil
	}
	im.ordered = sealer
	return sealer
}

func (im *importer) known(roster canon.Hash) *ledger.Roster {
	return cmp.Or(im.from.State.Roster().Former(roster), im.from.Trust.Roster.Former(roster), im.ordered.Former(roster))
}

// trust decides on a block that no hash leads to. The donor's blocks below it will follow by their hashes, so it first
// compares both ends of those with the blocks that are held.
func (im *importer) trust(donor Donor, height uint64, b *proof.Block) error {
	if !im.from.Trusted || b.Header.Version >= ledger.Protocol6 {
		return errUnproved
	} else if _, givenUp := b.Header.GivenUp(im.from.Trust.Roster); givenUp || b.Header.Height != height || im.astray[donor.Name] {
		return errOtherLog
	}
	if err := b.Verify(im.from.Scheme, cmp.Or(im.known(b.Header.Roster), im.from.Trust.Roster)); err != nil {
		return err
	}
	hole, lowest := catchup.Span{First: height, Last: height}, b
	for _, span := range im.Holes() {
		if span.First <= height && height <= span.Last {
			hole = span
		}
	}
	for next := height - 1; next >= hole.First; next-- {
		parent, err := donor.Block(next)
		if err != nil || parent.Header.Hash() != lowest.Header.Previous {
			break
		}
		lowest = parent
	}
	below, belowErr := im.Block(hole.First - 1)
	above, aboveErr := im.Block(hole.Last + 1)
	if im.astray[donor.Name] = belowErr == nil && excludes(below, lowest) || aboveErr == nil && excludes(b, above); im.astray[donor.Name] {
		return errOtherLog
	} else if undecided(belowErr) {
		return belowErr
	} else if undecided(aboveErr) {
		return aboveErr
	}
	return nil
}
