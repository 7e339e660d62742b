package catchup

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxLandings is how many manifests are remembered. Peers hold two at a time.
const maxLandings = 4

// landings take a descent past a lost block while the log is of a protocol before 6, under which no peer is asked for hashes. A header
// names a manifest, which names every block of its scan. That is a proof, so unlike a sighting it needs one holder and no new block.
type landings struct {
	wanted bool      // a manifest is to be looked for
	known  []landing // newest first
}

// landing is what a manifest that is chained to the head says of blocks.
type landing struct {
	proof.Checkpoint
	from    uint64
	headers []canon.Hash // from there to Height
}

// highest returns the highest header of a span whose hash is known. If there is none, it looks for another manifest,
// which the next descent can use.
func (l *landings) highest(r *Replica, span Span) *proof.Mark {
	for _, known := range l.known {
		if height := min(known.Height, span.Last); height >= max(known.from, span.First) {
			return &proof.Mark{Height: height, Header: known.headers[height-known.from]}
		}
	}
	l.wanted = r.books.Roster.Protocol < ledger.Protocol6
	return nil
}

// lacks returns the head's checkpoint or else the one before it, if it has no landing for that.
func (l *landings) lacks(r *Replica) (none proof.Checkpoint) {
	find := func(c proof.Checkpoint) int {
		return slices.IndexFunc(l.known, func(known landing) bool { return known.Checkpoint == c })
	}
	i := find(r.head.Header.Checkpoint)
	if i < 0 {
		return r.head.Header.Checkpoint
	}
	// A disk can have blocks of a false log below a true checkpoint, until a descent comes to them.
	latest := l.known[i]
	last, err := r.disk.Block(latest.Height)
	if err != nil || last.Header.Hash() != latest.headers[latest.Height-latest.from] || find(last.Header.Checkpoint) >= 0 {
		return none
	}
	return last.Header.Checkpoint
}

// look asks for a manifest, if one is wanted.
func (l *landings) look(r *Replica, f *fetch.Fetcher) {
	if !l.wanted || !f.Idle() {
		return
	}
	c := l.lacks(r)
	if l.wanted = false; c.Height == 0 {
		return
	}
	f.Add(&fetch.Task{
		Request: func(number uint64) wire.Message { return &wire.GetManifest{Request: number, Height: c.Height} },
		Accept: func(_ ledger.ValidatorID, m wire.Message) (v fetch.Verdict, err error) {
			answer, ok := m.(*wire.Manifest)
			if !ok || answer.Manifest.Checkpoint() != c {
				return v, errors.New("not the sealed manifest")
			}
			from, headers := answer.Manifest.From, answer.Manifest.Headers
			if from > c.Height || c.Height-from >= uint64(len(headers)) { // only a false log names such a one
				return v, errors.New("the manifest does not name its blocks")
			}
			l.known = append(l.known, landing{c, from, headers})
			slices.SortFunc(l.known, func(a, b landing) int { return cmp.Compare(b.Height, a.Height) })
			l.known = l.known[:min(len(l.known), maxLandings)]
			return fetch.Verdict{Done: true}, nil
		},
	})
}
