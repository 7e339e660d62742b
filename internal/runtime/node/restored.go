package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/keys"
)

// Restored says how far a copy of a validator's folder reaches by itself.
type Restored struct {
	Height   uint64    `json:"height"`
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
}

// MarkRestored records that the data folder may lack votes. A start finds that out by itself, unless the whole machine was set back.
// It also has every share of the copy read back.
func MarkRestored(setup *config.Setup, log *slog.Logger) (_ Restored, err error) {
	if _, err := os.Stat(filepath.Join(setup.DataDir, "log")); err != nil {
		return Restored{}, fmt.Errorf("%s is not a copy of a validator's folder: %w", setup.DataDir, err)
	}
	disk, err := store.Open(setup.DataDir, store.Options{Owner: &setup.ID, Log: log})
	if err != nil {
		return Restored{}, err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	if err := syncCopy(setup.DataDir); err != nil {
		return Restored{}, err
	}
	state, _, err := disk.Load(setup.Founding, keys.BLS)
	if err != nil {
		return Restored{}, fmt.Errorf("loading %s: %w", setup.DataDir, err)
	}
	reached := Restored{state.Height(), state.Books().Position, time.Unix(0, state.Time()).UTC()}
	return reached, errors.Join(disk.Append(new(wal.Lost)), disk.Flush(), disk.DoubtTomes())
}

// judgeFolder stops trusting the write-ahead log of a folder that is a copy, or old. Such a log looks intact, so after a
// blackout a quorum of them would seal a second log.
func (n *node) judgeFolder() (err error) {
	trail := filepath.Join(filepath.Dir(n.setup.RosterFile), fmt.Sprintf("voted-%d-%x", n.setup.ID, n.setup.Founding.Network[:8]))
	if n.stamps, err = stamp.Open(n.setup.DataDir, trail, n.setup.ID); err != nil || n.store.Live().Floor == nil {
		return err
	}
	journal, err := n.foundJournal()
	if err != nil {
		return err
	}
	doubt, err := n.stamps.Doubt(journal)
	if doubt != "" {
		n.log.Warn("data_dir may lack votes, so this validator will vote once others have sealed without it", "reason", doubt)
		n.store.Distrust()
		return syncCopy(n.setup.DataDir)
	}
	return err
}

func (n *node) foundJournal() (stamp.Journal, error) {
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

// syncCopy makes a restored folder durable. The programs that copy files do not, and the store syncs only what it writes.
func syncCopy(folder string) error {
	if err := durable.SyncTree(folder); err != nil {
		return fmt.Errorf("syncing the copy: %w", err)
	}
	return nil
}
