package stamp

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// syncEvery bounds what a loss of power takes from the trail.
const syncEvery = 5 * time.Second

// Keeper keeps the stamp and the trail of one run of a validator.
type Keeper struct {
	folder, trail string
	validator     ledger.ValidatorID

	found   []stamp
	last    step // as the start found the trail
	run     uint64
	cleared bool // by Doubt
	stamped bool
	latest  atomic.Pointer[step]
	moved   chan struct{}
}

// Open reads what earlier runs have left, and changes nothing.
func Open(folder, trail string, validator ledger.ValidatorID) (k *Keeper, err error) {
	k = &Keeper{folder: folder, trail: trail, validator: validator, moved: make(chan struct{}, 1)}
	if k.found, err = stampsIn(folder); err != nil {
		return nil, err
	}
	if k.last, err = readTrail(trail); err != nil {
		return nil, err
	}
	// The clock keeps the numbers rising if the folder and the trail are lost together.
	k.run = max(k.stampedRun()+1, k.last.run+1, uint64(time.Now().UnixNano()))
	return k, nil
}

func (k *Keeper) stampedRun() (run uint64) {
	for _, s := range k.found {
		run = max(run, s.run)
	}
	return run
}

// Doubt says why the folder may lack votes, or returns "".
func (k *Keeper) Doubt(j Journal) (doubt string, err error) {
	if doubt, err = k.copied(j); doubt == "" && err == nil {
		doubt = k.behind(j.End)
	}
	k.cleared = doubt == "" && err == nil
	return doubt, err
}

func (k *Keeper) copied(j Journal) (string, error) {
	for _, s := range k.found {
		switch actual, err := identityOf(filepath.Join(k.folder, s.name())); {
		case err != nil:
			return "", err
		case s.validator != k.validator:
			return fmt.Sprintf("validator %d has voted with it", s.validator), nil
		case !actual.is(s.identity):
			return "it is a copy", nil
		}
	}
	return k.foreign(j)
}

func (k *Keeper) behind(end Reach) string {
	if cmp.Or(cmp.Compare(k.stampedRun(), k.last.run), cmp.Compare(end.Segment, k.last.Segment), cmp.Compare(end.Offset, k.last.Offset)) < 0 {
		return k.trail + " records a later vote"
	}
	return ""
}

// Loaded stamps a folder that Doubt has cleared although no stamp vouched for it. The blocks that it takes before its first vote may be older than its files.
func (k *Keeper) Loaded() error {
	if !k.cleared || len(k.found) > 0 {
		return nil
	}
	return put(k.folder, k.validator, 0)
}

// Voting must succeed before votes leave. The write-ahead log has them, and is synced up to the given place.
// Only one goroutine may call it.
func (k *Keeper) Voting(synced Reach) error {
	if !k.stamped {
		if err := put(k.folder, k.validator, k.run); err != nil {
			return err
		}
		k.stamped = true
	}
	k.latest.Store(&step{k.run, synced})
	select {
	case k.moved <- struct{}{}:
	default:
	}
	return nil
}

// Run writes the trail until ctx ends. No vote waits for that, so its disk cannot stop the validator.
func (k *Keeper) Run(ctx context.Context, log *slog.Logger) {
	var synced time.Time
	for failing, ended := false, false; !ended; {
		select {
		case <-k.moved:
		case <-ctx.Done():
			ended = true
		}
		latest := k.latest.Load()
		if latest == nil {
			continue
		}
		sync := ended || time.Since(synced) >= syncEvery
		err := writeTrail(k.trail, *latest, sync)
		if err != nil && !failing {
			log.Warn("votes cannot be noted outside data_dir, so an older snapshot of it would pass for the present one", "error", err)
		}
		if failing = err != nil; sync {
			synced = time.Now()
		}
	}
}
