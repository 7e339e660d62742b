package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxLandings is how many manifests a bridge remembers. Peers hold two at a time.
const maxLandings = 4

// bridge takes a descent past a block that nobody gives. A header names a manifest, which names every block of its scan, so
// those are chained to the head without the blocks between. Where none does, it goes by sightings.
type bridge struct {
	fetcher   *fetcher  // nil until needed
	wanted    bool      // the next step looks for a manifest that it lacks
	landings  []landing // newest first
	sightings sightings
}

func (b *bridge) idle() bool { return idle(b.fetcher) && !b.wanted && b.sightings.wanted == Span{} }

// landing is what a manifest that is chained to the head says of blocks.
type landing struct {
	proof.Checkpoint
	from    uint64
	headers []canon.Hash // from there to Height
}

// below returns the highest block of a hole, other than its last, whose hash is known. If there is none, it looks for
// another manifest, which the next descent can use.
func (b *bridge) below(hole Span) (height uint64, hash canon.Hash, ok bool) {
	for _, l := range b.landings {
		if height = min(l.Height, hole.Last-1); height >= max(l.from, hole.First) {
			return height, l.headers[height-l.from], true
		}
	}
	b.wanted = b.wanted || hole.First < hole.Last
	return 0, hash, false
}

func (b *bridge) step(r *Replica, now time.Time, pace int) {
	if b.idle() && len(b.sightings.seen) == 0 {
		return
	} else if b.fetcher == nil {
		b.fetcher, b.sightings.tasks = newFetcher(r, 1, backfillTries), nil
	}
	if b.wanted && idle(b.fetcher) {
		b.wanted = false
		if c := b.lacks(r); c.Height > 0 {
			b.fetch(r, c)
		}
	}
	if b.sightings.step(r, now, b.fetcher); !idle(b.fetcher) {
		b.fetcher.step(now, pace)
	}
}

// lacks returns the head's checkpoint or else the one before it, if it has no landing for that.
func (b *bridge) lacks(r *Replica) (none proof.Checkpoint) {
	find := func(c proof.Checkpoint) int {
		return slices.IndexFunc(b.landings, func(l landing) bool { return l.Checkpoint == c })
	}
	latest := r.head.Header.Checkpoint
	i := find(latest)
	if i < 0 {
		return latest
	}
	// A disk can have blocks of a false log below a true checkpoint, until a descent comes to them.
	l := b.landings[i]
	last, err := r.disk.Block(l.Height)
	if err != nil || last.Header.Hash() != l.headers[l.Height-l.from] || find(last.Header.Checkpoint) >= 0 {
		return none
	}
	return last.Header.Checkpoint
}

func (b *bridge) fetch(r *Replica, c proof.Checkpoint) {
	b.fetcher.add(&task{
		request: func(number uint64) wire.Message { return &wire.GetManifest{Request: number, Height: c.Height} },
		accept: func(m wire.Message) (bool, error) {
			answer, ok := m.(*wire.Manifest)
			if !ok || answer.Manifest.Checkpoint() != c {
				return false, errors.New("not the sealed manifest")
			}
			from, headers := answer.Manifest.From, answer.Manifest.Headers
			if from > c.Height || c.Height-from >= uint64(len(headers)) { // only a false log names such a one
				return false, errors.New("the manifest does not name its blocks")
			}
			b.landings = append(b.landings, landing{c, from, headers})
			slices.SortFunc(b.landings, func(x, y landing) int { return cmp.Compare(y.Height, x.Height) })
			b.landings = b.landings[:min(len(b.landings), maxLandings)]
			return true, nil
		},
	})
}
