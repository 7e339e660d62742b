package console

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file notices that the log is no longer the one that the console has shown, as after most validators were restored from
// backups. Two verified headers prove it. So do two status ports that each contradict themselves; one may lie. The console then says
// so and answers no look-up, until it is restarted. It keeps the last verified header in a file, so a restart finds that out again.

const (
	maxWitnesses = 5
	// witnessesOfNews are heard before a browser is shown new blocks, whose loss would otherwise pass unnoticed. One is spare.
	witnessesOfNews = 3
)

// landmark is enough of a header to tell that another is not of its log, in which every header is later than the one before.
type landmark struct {
	Height   uint64    `json:"height"`
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
}

func (a landmark) contradicts(b landmark) bool {
	if a.Height > b.Height {
		a, b = b, a
	}
	if a.Height == b.Height {
		return a.Position != b.Position || !a.Time.Equal(b.Time)
	}
	return a.Position > b.Position || a.Time.After(b.Time)
}

func (a landmark) lost() error {
	return fmt.Errorf("the validators' log contradicts the one that this console has shown, which had position %d at height %d, sealed at %s; "+
		"payments may be missing, so stop the validators, and restart the console only once that is settled",
		a.Position, a.Height, a.Time.UTC().Format(time.RFC3339))
}

// witness is a status port whose blocks are compared with its earlier ones.
type witness struct {
	target int
	shown  landmark
}

// queueWitnesses lines up some of so many targets. One leaves the queue while it is heard, and for good if it recants.
func queueWitnesses(targets int) chan witness {
	queue := make(chan witness, min(targets, maxWitnesses))
	for i := range cap(queue) {
		queue <- witness{target: i * targets / cap(queue)}
	}
	return queue
}

// hearWitnesses asks one each second, so that each comes round while it still lists the block that it showed last.
func (c *Console) hearWitnesses(ctx context.Context) {
	for pause(ctx, time.Second) {
		c.hear(ctx, 1)
	}
}

// hear asks the next n witnesses side by side. A slow one is heard all the same, but is waited for only briefly.
func (c *Console) hear(ctx context.Context, n int) {
	heard, late := make(chan bool, n), time.After(followPace)
	var next []witness
	for range n {
		select {
		case w := <-c.witnesses:
			next = append(next, w)
		default:
		}
	}
	for _, w := range next {
		go func() {
			c.examine(ctx, w)
			heard <- true
		}()
	}
	for range next {
		select {
		case <-heard:
		case <-late:
			return
		}
	}
}

func (c *Console) examine(ctx context.Context, w witness) {
	if c.upholds(ctx, w.target, &w.shown) {
		c.keepShown(w)
		c.witnesses <- w
		return
	}
	c.config.Logger.Error("a validator shows another log than it did", "url", redacted(c.urls[w.target]), "height", w.shown.Height, "position", w.shown.Position)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recanted = append(c.recanted, w.shown)
}

// upholds reports false if a status port contradicts what it has shown, and otherwise moves that on.
func (c *Console) upholds(ctx context.Context, target int, shown *landmark) bool {
	var blocks []node.Block
	if c.getJSON(ctx, target, fmt.Sprint("/blocks?after=", max(shown.Height, 1)-1), &blocks) == nil && len(blocks) == 0 {
		_ = c.getJSON(ctx, target, "/blocks?after=0", &blocks) // it has gone back, which one with an old disk may
	}
	for _, b := range blocks {
		if seen := (landmark{b.Height, b.Position, b.Time}); shown.Height > 0 && shown.contradicts(seen) {
			return false
		} else if seen.Height > shown.Height {
			*shown = seen
		}
	}
	return true
}

// contradiction returns an error once the log is known to have been replaced.
func (c *Console) contradiction() error {
	if c.reader != nil {
		if last, lost := c.reader.lastShown(); lost {
			return fmt.Errorf("%w, without its file %s", landmarkOf(&last).lost(), filepath.Base(c.sealFile()))
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.recanted) < min(2, len(c.urls)) {
		return nil
	} else if c.config.ShownFile != "" {
		return fmt.Errorf("%w, without its file %s", c.recanted[0].lost(), filepath.Base(c.config.ShownFile))
	}
	return c.recanted[0].lost()
}

func landmarkOf(h *proof.Header) landmark {
	return landmark{h.Height, h.Position, time.Unix(0, h.Time)}
}

// note compares a believed header with the last. The caller holds mu.
func (r *reader) note(s *proof.Sealed) {
	if r.last.Height > 0 && chain.PlaceOf(&r.last).Excludes(&s.Header) {
		r.lost = true
	}
	if !r.lost && s.Header.Height > r.last.Height {
		if r.last = s.Header; r.seals != nil {
			if err := r.seals.KeepSeal(s); err != nil {
				r.unsaved(err)
			}
		}
	}
}

// sealFile is where a console with an auditor's key keeps the last seal that it has believed.
func (c *Console) sealFile() string { return c.config.RosterFile + ".seal" }

// recall takes up the header that an earlier run believed last.
func (c *Console) recall() (err error) {
	if c.reader.seals, err = logcache.OpenSeal(c.sealFile(), c.founding.Network); err != nil {
		return err
	}
	reminders := rate.Sometimes{Interval: time.Minute}
	c.reader.unsaved = func(err error) {
		reminders.Do(func() { c.config.Logger.Warn("after a crash, a second log might pass unnoticed", "error", err) })
	}
	if last := c.reader.seals.LastSeal(); last != nil {
		c.reader.last = last.Header
	}
	return nil
}

func (r *reader) lastShown() (last proof.Header, lost bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last, r.lost
}

// recheck reads the last believed header again, since no later one shows whether it descends from that.
func (c *Console) recheck(ctx context.Context) {
	if last, _ := c.reader.lastShown(); last.Height > 0 {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		roster, _ := c.present()
		_, _, _ = c.reader.block(ctx, roster, last.Height) // it may have been pruned
	}
}
