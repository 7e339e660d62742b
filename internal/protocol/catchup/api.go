package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// DefaultMaxPace is what a good disk writes while it still syncs the write-ahead log promptly.
const DefaultMaxPace = 512 << 20

// Config is a validator's, and what it does about the past. The zero value of each added field is a
// good default. The replica supplies the validator's Pace and Restorations.
type Config struct {
	validator.Config
	Retention Retention
	// Coded, if not nil, says how the validator's shares of coded history stand. Package shares keeps those.
	Coded func() Coded
	// Aside, if not nil, returns a block that fits from among the logs that the validator has given up, or nil. It may wait for the disk.
	Aside func(height uint64, fits func(*proof.Block) bool) *proof.Block
	// MaxPace caps fetching, in bytes a second. Old blocks cost more to check, and come slower.
	MaxPace int
	// Spare, if not nil, returns how many threads' time live work leaves for fetching, which is more than none.
	// Fetching then takes an idle machine, and yields on a crowded one. It is off unless given, since the protocol cannot see its
	// machine. Give it wherever there is one to measure, as a node does. See journal/one-budget.md.
	Spare func(now time.Time) float64
	// Collect, if not nil, is called once a state has been dropped and before the next is allocated. A
	// process passes runtime.GC, so that the next takes the same memory: fresh pages are slow to touch.
	// Restoring 150 million accounts peaked at 1,371 MiB, and at 1,944 while the old state was still held; the call's own gain was
	// not measured. It is off unless given, since the collector is the whole process's. Give it in a real node. See
	// journal/catching-up.md.
	Collect func()
	// Prepare, if not nil, is shown the balances of the next state before they are touched, and must not keep them.
	// A node asks for huge pages with it, whose gain was not measured apart. It is off unless given, since the protocol makes no
	// system calls. Give it in a real node. See journal/the-loop.md.
	Prepare func(balances [][]int64)
}

// Retention says what a validator may prune. With no archives it keeps, and backfills, every block that is not safely coded.
type Retention struct {
	// Naming Archives turns pruning on, which bounds the disk: about 26 MiB after an hour's load, against an archive's 384.
	// It is off since a validator that prunes cannot be audited from genesis, and others must keep the log.
	// Turn it on when the disk would fill, and more validators and operators than may be faulty keep everything. See
	// journal/an-hour.md and journal/bugs/bug-d2-two-archives-were-all-the-history.md.
	Archives []ledger.ValidatorID // validators that keep everything
	Copies   int                  // the fewest of them that must show that they hold a block; 2 if zero
	// Keep is the least stretch of recent log that stays whole, although it is coded or archives hold it. See KeepsWhole for zero.
	Keep time.Duration
	// Whole keeps every block, beside the shares. It gains audits and backups that ask no other validator. It is off since the disk
	// then grows with the whole log. Turn it on for an archive. See journal/coded-history.md.
	Whole bool
	// AcceptRiskOfLoss makes Copies enough, although that many archives may all be faulty.
	// Fewer validators then keep the whole log, where a third of the fleet must otherwise; the saving was not measured. It is off
	// since committed blocks are gone for good if those few lie or lose their disks. Turn it on only for a log that you can afford
	// to lose. See journal/bugs/bug-d2-two-archives-were-all-the-history.md.
	AcceptRiskOfLoss bool
}

func (r Retention) prunes() bool { return len(r.Archives) > 0 }

func (r Retention) copies() int {
	if r.Copies == 0 {
		return 2
	}
	return r.Copies
}

// Check reports why validator self could never prune safely under r.
func (r Retention) Check(self ledger.ValidatorID) error {
	switch distinct := slices.Compact(slices.Sorted(slices.Values(r.Archives))); {
	case !r.prunes() && (r.Copies != 0 || r.AcceptRiskOfLoss):
		return errors.New("retention needs archives: a validator prunes only what they hold")
	case r.Whole && r.prunes():
		return errors.New("a validator that keeps the whole log names no archives")
	case r.Keep < 0:
		return errors.New("the time to keep blocks for cannot be negative")
	case len(distinct) < len(r.Archives) || slices.Contains(r.Archives, self):
		return errors.New("the archives must be other validators, each named once")
	case r.prunes() && (r.copies() < 1 || r.copies() > len(r.Archives)):
		return fmt.Errorf("%d archives cannot hold %d copies", len(r.Archives), r.copies())
	}
	return nil
}

// Effects is the work that inputs have left for the caller. Ahead is always nil.
type Effects struct {
	validator.Effects
	// Keep goes to the disk after Save has been appended. Committed skips ahead after Keep.Restored.
	Keep Keep
}

// Status is a validator's, with what it still has to fetch.
type Status struct {
	validator.Status
	// Restoring is the height of the checkpoint that it is fetching, or zero.
	Restoring     uint64 `json:"restoring"`
	MissingChunks int    `json:"missing_chunks"`
	MissingBlocks uint64 `json:"missing_blocks"` // of those that it means to keep
	MissingPages  int    `json:"missing_profile_pages"`
	Coded         Coded  `json:"coded,omitzero"`
	// Lateness says how late blocks enter its log: 0 in good time, and 1 too late to vote on.
	Lateness float64 `json:"-"`
	// Complete means that it has looked, and holds every block, share and profile that it means to, and a way to its state.
	Complete bool `json:"complete"`
}
