package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// DefaultMaxPace is what a good disk writes while it still syncs the write-ahead log promptly.
const DefaultMaxPace = 512 << 20

// Config is a validator's, and what it does about the past. The zero value of each added field is a
// good default. The replica supplies the validator's Pace.
type Config struct {
	validator.Config
	Retention Retention
	// MaxPace caps fetching, in bytes a second. Old blocks cost more to check, and come slower.
	MaxPace int
	// Busy, if not nil, returns the share of the machine's processors that has been in use since it was last called.
	Busy func() float64
	// Collect, if not nil, is called once a state has been dropped and before the next is allocated. A
	// process passes runtime.GC, so that the next takes the same memory: fresh pages are slow to touch.
	Collect func()
	// Prepare, if not nil, is shown the balances of the next state before they are touched, and must not keep them.
	Prepare func(balances [][]int64)
}

// Retention says what a validator may prune. With no archives it keeps, and backfills, the whole log.
type Retention struct {
	Archives []ledger.ValidatorID // validators that keep everything
	Copies   int                  // the fewest of them that must show that they hold a block; 2 if zero
	Keep     time.Duration        // the least stretch of recent log to keep even so
	// AcceptRiskOfLoss makes Copies enough, although that many archives may all be faulty.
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
	case !r.prunes() && (r.Copies != 0 || r.Keep != 0 || r.AcceptRiskOfLoss):
		return errors.New("retention needs archives: a validator prunes only what they hold")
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
	// Complete means that it has looked, and holds every block and profile that it means to.
	Complete bool `json:"complete"`
}
