package stamp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// syncEvery bounds what a loss of power takes from the trail.
const syncEvery = 5 * time.Second

// untrailedName is a file in the folder which says that there may be no trail, as when its last start could write none.
const untrailedName = "no-trail"

// Keeper keeps the stamp and the trail of one run of a validator.
type Keeper struct {
	folder, trail string
	validator     ledger.ValidatorID

	// As the start found them.
	found     []stamp
	last      step
	trailed   bool  // a trail has been read
	torn      error // of one that is damaged
	unread    error // of one that is there, or of a stamp
	untrailed bool

	run     uint64
	verdict verdict
	stamped bool
	latest  atomic.Pointer[step]
	moved   chan struct{}
}

type verdict int

const (
	undecided verdict = iota
	blank             // the folder is new
	cleared           // its Floor stands
	disowned
)

// Open reads what earlier runs have left, and changes nothing. Those may have written their trail in other places.
func Open(folder, trail string, validator ledger.ValidatorID, formerTrails ...string) (k *Keeper, err error) {
	k = &Keeper{folder: folder, trail: trail, validator: validator, moved: make(chan struct{}, 1)}
	if k.found, err = stampsIn(folder); err != nil {
		return nil, err
	}
	for _, path := range append(formerTrails, trail) {
		switch last, err := readTrail(path); {
		case err == nil:
			k.last, k.trailed = slices.MaxFunc([]step{k.last, last}, step.compare), true
		case !disk.Unreadable(err):
			return nil, err
		case errors.Is(err, errDamaged):
			k.torn = fmt.Errorf("%s: %w", path, err)
		case !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR):
			k.unread = err
		}
	}
	for _, s := range k.found { // one that a later run could not delete does not matter
		if _, err := identityOf(filepath.Join(folder, s.name())); disk.Unreadable(err) && s.run == k.stampedRun() {
			k.unread = err
		}
	}
	_, err = os.Lstat(filepath.Join(folder, untrailedName))
	k.untrailed = err == nil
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

// Unread returns why the stamp or a trail could not be read, or nil. No vote may rest on the folder then, whatever Doubt says.
func (k *Keeper) Unread() error { return k.unread }

// Doubt says why the folder may lack votes, or returns "".
func (k *Keeper) Doubt(j Journal) (doubt string, err error) {
	if j.Empty && len(k.found) == 0 {
		k.verdict = blank
		return "", nil
	}
	if doubt, err = k.copied(j); doubt == "" && err == nil {
		doubt = k.behind(j)
	}
	if doubt == "" && err == nil && k.unread == nil && !j.Forgetful {
		k.verdict = cleared
	}
	return doubt, err
}

func (k *Keeper) copied(j Journal) (string, error) {
	for _, s := range k.found {
		switch actual, err := identityOf(filepath.Join(k.folder, s.name())); {
		case s.validator != k.validator:
			return fmt.Sprintf("validator %d has voted with it", s.validator), nil
		case s.identity == identity{} && (err == nil || s.run == k.stampedRun()):
			return "it is marked as restored", nil
		case disk.Unreadable(err) && (k.unread != nil || s.run < k.stampedRun()):
		case err != nil:
			return "", err
		case !actual.is(s.identity):
			return "it is a copy", nil
		}
	}
	return k.foreign(j)
}

func (k *Keeper) behind(j Journal) string {
	own := step{k.stampedRun(), j.End}
	if j.Forgetful {
		own.Reach = k.last.Reach
	}
	switch {
	case own.compare(k.last) < 0:
		return k.trail + " records a later vote"
	case k.torn != nil:
		return k.torn.Error()
	case !k.trailed && !k.untrailed && k.unread == nil && own.run > 0:
		return k.trail + " is missing"
	}
	return ""
}

// Disown has every later Doubt doubt the folder, until a start has settled it. The write-ahead log must durably have lost its Floor.
func (k *Keeper) Disown() error {
	k.verdict = disowned
	return putAs(k.folder, k.validator, k.run, func(string) (identity, error) { return identity{}, nil })
}

// Loaded stamps a folder that is new, or that Doubt has cleared although no stamp vouched for it. The blocks that it takes before
// its first vote may be older than its files.
func (k *Keeper) Loaded() error {
	switch {
	case k.verdict == blank:
		return put(k.folder, k.validator, k.run)
	case k.verdict == cleared && len(k.found) == 0:
		return put(k.folder, k.validator, 0)
	}
	return nil
}

// Unbroken reports whether the validator has run here before, and nothing shows that the machine has been lost or set back since.
// Only then does the absence of a file outside the folder prove anything.
func (k *Keeper) Unbroken() bool {
	return k.verdict != disowned && k.torn == nil && (k.trailed || k.untrailed)
}

// Settle makes the next start find the machine unbroken. It is for a start, once that has acted on Unbroken.
func (k *Keeper) Settle(log *slog.Logger) error {
	first := k.last
	if k.verdict == disowned {
		if err := put(k.folder, k.validator, k.run); err != nil {
			return err
		}
		first = step{run: k.run}
	}
	if held, err := readTrail(k.trail); err != nil || held != k.last {
		if err := durable.WriteFile(k.trail, first.line(), 0o644); err != nil {
			log.Warn(untrailedWarning, "error", err)
			_ = noteUntrailed(k.folder) // without it, the next start only doubts more
			return nil
		}
	}
	if !k.untrailed {
		return nil
	}
	return errors.Join(os.Remove(filepath.Join(k.folder, untrailedName)), durable.SyncDir(k.folder))
}

func noteUntrailed(folder string) error {
	const text = "The next start will not take it amiss if there is no file voted-... beside roster_file.\n"
	return durable.WriteFile(filepath.Join(folder, untrailedName), []byte(text), 0o644)
}

const untrailedWarning = "votes cannot be noted outside data_dir, so an older snapshot of it would pass for the present one"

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
			log.Warn(untrailedWarning, "error", err)
		}
		if failing = err != nil; sync {
			synced = time.Now()
		}
	}
}
