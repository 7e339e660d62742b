package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Every command comes to a validator's folder through openFolder, which decides what is doubted. keptBy says how much of it stands.

// openFolder opens, judges and loads data_dir. Unless it fails, the caller must close the store. An operator may have a doubt of their own.
//
// An old write-ahead log looks intact, so after a blackout a quorum of them would seal a second log. A folder that is doubted
// therefore loses its votes, has all its shares read back, and begins no restart order that its next start is given.
// A file that cannot be read may be whole, so it costs the votes only for as long as that lasts.
func (n *node) openFolder(options store.Options, doubt string) (state *chain.State, err error) {
	options.Log, options.Owner, options.SegmentBytes = n.log, &n.setup.ID, int64(n.setup.SegmentKiB)<<10
	if n.store, err = store.Open(n.setup.DataDir, options); err != nil {
		return nil, adviseOnReading(err)
	}
	defer func() {
		if err != nil {
			_ = n.store.Close() // it fails for the same reason, if at all
		}
	}()
	found, err := n.findDoubt()
	if err != nil {
		return nil, fmt.Errorf("finding out whether %s is an old copy: %w", n.setup.DataDir, err)
	} else if found != "" && doubt == "" {
		n.log.Warn("data_dir may lack votes, so this validator will vote once others have sealed without it", "reason", found)
	}
	if doubt = cmp.Or(doubt, found); doubt != "" {
		n.store.Distrust()
		unreachable := func(path string) bool { return disk.Unreachable(disk.OS, path) }
		if err := durable.SyncTree(n.setup.DataDir, unreachable); err != nil { // the programs that copy files do not
			return nil, fmt.Errorf("syncing the copy: %w", err)
		}
		n.unread = nil
	} else if n.unread != nil {
		n.log.Warn("nothing vouches for the votes in data_dir, so this validator will vote once it can read that file, or others have sealed without it", "error", n.unread)
		n.store.Postpone(func() bool { _, unread, err := n.readGuards(); return unread != nil || err != nil })
	}
	if state, _, err = n.store.Load(n.setup.Founding, keys.BLS); err != nil {
		return nil, fmt.Errorf("loading %s: %w", n.setup.DataDir, adviseOnReading(err))
	}
	if doubt == "" {
		err = n.stamps.Loaded()
	} else if err = errors.Join(n.store.Append(new(wal.Lost)), n.store.Flush(), n.store.DoubtTomes()); err == nil {
		err = n.stamps.Disown()
	}
	if err != nil {
		return nil, fmt.Errorf("stamping %s: %w", n.setup.DataDir, err)
	}
	return state, nil
}

func (n *node) trailBeside(rosterFile string) string {
	return filepath.Join(filepath.Dir(rosterFile), fmt.Sprintf("voted-%d-%x", n.setup.ID, n.setup.Founding.Network[:8]))
}

// readGuards reads the files that guard against a second vote, and says why one cannot be read. An anchor may be all that shows
// an amendment or an order which the folder lacks.
func (n *node) readGuards() (stamps *stamp.Keeper, unread, err error) {
	former := n.trailBeside(cmp.Or(n.setup.FormerRosterFile(), config.RosterFileOf(n.setup.Key)))
	if stamps, err = stamp.Open(n.setup.DataDir, n.trailBeside(n.setup.RosterFile), n.setup.ID, former); err != nil {
		return nil, nil, err
	}
	unread = stamps.Unread()
	for _, path := range []string{n.ownAnchor(), n.setup.RosterFile} {
		if _, err := os.ReadFile(path); disk.Unreadable(err) && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			unread = err
		}
	}
	return stamps, unread, nil
}

// findDoubt comes before Load, which begins a new segment.
func (n *node) findDoubt() (_ string, err error) {
	if n.stamps, n.unread, err = n.readGuards(); err != nil {
		return "", err
	}
	journal, err := n.foundJournal()
	if err != nil {
		return "", err
	}
	return n.stamps.Doubt(journal)
}

func (n *node) foundJournal() (stamp.Journal, error) {
	if n.store.Live().Floor == nil {
		return stamp.Journal{Forgetful: true, Empty: n.store.Height() == 0 && !n.store.MayHideBlocks()}, nil
	}
	newest, err := n.store.Newest()
	j := stamp.Journal{
		End: stamp.Reach{Segment: newest.Number, Offset: newest.Size}, Labelled: newest.Labelled, Voted: newest.Voted, Skew: n.setup.Timing.Skew,
	}
	if n.store.Height() > 0 {
		j.Newest = newest.Path
	}
	if last, err := n.store.Block(n.store.Height()); err == nil {
		j.Sealed = time.Unix(0, last.Header.Time)
	}
	return j, err
}

// settleFolder ends a start's judgement. From then on the machine counts as the validator's own.
//
// A backup from before a restart order is just like the folder that first began it, and lacks the order's mark. So an order is begun
// only on a machine on which the validator has run since before its proposal. Any other gets the order's mark, which only an operator takes off.
func (n *node) settleFolder() error {
	if n.stamps.Unread() != nil && n.unread != nil { // a later start may be able to tell
		n.staleOrder = true
		return nil
	}
	arrived, elsewhere := n.readArrival()
	if !n.stamps.Unbroken() {
		arrived = arrival{date: time.Now().Unix(), unsure: arrived.unsure}
		n.noteArrival(arrived)
	} else if elsewhere {
		n.noteArrival(arrived)
	}
	if given := n.options.Order; given != nil && (!n.stamps.Unbroken() || arrived.missed(given.Trust.Roster)) {
		if err := given.Begun.Set(); err != nil {
			n.log.Warn("nothing notes that --restart may be older than this disk", "error", err)
			n.staleOrder = true
			return nil
		}
		arrived.marked = given.Trust.Roster.Hash.String()
		n.noteArrival(arrived)
	}
	if err := n.stamps.Settle(n.log); err != nil {
		return fmt.Errorf("stamping %s: %w", n.setup.DataDir, err)
	}
	if err := n.setup.RememberRosterFile(); err != nil {
		n.log.Warn("a command that is not given roster_file will not find it", "error", err)
	}
	return nil
}

// lastHeader returns that of the highest block that can be read, or nil.
func (n *node) lastHeader() (*proof.Header, error) {
	for height := n.store.Height(); height > 0; {
		b, err := n.store.Block(height)
		if err == nil {
			return &b.Header, nil
		}
		holes := n.store.Holes()
		i := slices.IndexFunc(holes, func(hole catchup.Span) bool { return hole.First <= height && height <= hole.Last })
		if i < 0 {
			return nil, err
		}
		height = holes[i].First - 1
	}
	return nil, nil
}

// givenUpHeader returns the end of a stretch of blocks that a roster's orders have given up, or nil. That need not be the last stretch,
// since a checkpoint of the new log may have been restored above it.
func (n *node) givenUpHeader(roster *ledger.Roster) (*proof.Header, error) {
	if roster.Incarnation() == roster.Network {
		return nil, nil
	}
	last, err := n.lastHeader()
	if err != nil || last == nil {
		return nil, err
	}
	ends := []*proof.Header{last}
	for _, hole := range n.store.Holes() {
		if b, err := n.store.Block(hole.First - 1); err == nil { // otherwise the backfill finds it astray, if it can ever be read
			ends = append(ends, &b.Header)
		}
	}
	for _, end := range ends {
		if _, found := end.GivenUp(roster); found {
			return end, nil
		}
	}
	return nil, nil
}

// keptBy returns the height up to which a roster's orders keep a log that they have cut short. That is zero unless
// the log has the very header that the first of those names.
func (n *node) keptBy(roster *ledger.Roster, last *proof.Header) uint64 {
	var first ledger.Restart
	for ordered := range roster.Orders() {
		if sealer := roster.Former(last.Roster); sealer != nil && sealer.DescendsFrom(ordered) {
			break
		}
		first = ordered.Order()
	}
	hash, _ := n.store.HeaderHash(first.Height)
	if b, err := n.store.Block(first.Height); err == nil {
		hash = b.Header.Hash()
	}
	if hash != first.Header {
		return 0
	}
	return first.Height
}
