package store

import (
	"cmp"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

// A survey looks for unknown formats in what a start would otherwise read only after it has written. Damage and failed
// reads are left to those later readers.

// surveyBytes bounds the finished segments that a start reads whole, since Load will read them again.
const surveyBytes = 32 << 20

// survey reads the newest of the finished segments that a Load needs, and the highest block, which has the latest version.
func (c *catalog) survey(checkpoints []catchup.Span) error {
	c.mu.Lock()
	needed := slices.DeleteFunc(slices.Clone(c.segments), func(g *segment) bool {
		return !g.indexed || len(checkpoints) > 0 && g.summary.below(checkpoints[len(checkpoints)-1].First)
	})
	top, holder := c.height, c.holder(c.height)
	c.mu.Unlock()
	room := int64(surveyBytes)
	for _, g := range slices.Backward(needed) {
		info, err := c.dir.fs.Stat(c.dir.join(g.name()))
		if err != nil {
			continue
		}
		if room -= info.Size(); room < 0 {
			break
		}
		_, err = scan(c.dir, g)
		indexErr := c.dir.load(g.name()+indexSuffix, new(summary), codeEntries(new([]entry)))
		if err := cmp.Or(format.Refusal(err), format.Refusal(indexErr)); err != nil {
			return err
		}
	}
	if holder == nil {
		return nil
	}
	_, err := c.read(holder, top)
	return format.Refusal(err)
}

func (c *checkpoints) survey() error {
	for _, span := range c.list() {
		if _, err := c.manifest(span); format.Refusal(err) != nil {
			return err
		}
	}
	return cmp.Or(
		format.Refusal(c.dir.load(bookmarkName, versioned(new(chain.Bookmark)))),
		format.Refusal(c.dir.load(namingBookmarkName, versioned(new(chain.Bookmark)))),
		format.Refusal(c.dir.load(waypointName, versioned(new(waypoint)))),
	)
}
