package follow

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// comparePatience is for how many units a question of a comparison goes on at least.
const comparePatience = 10

var errNoPath = errors.New("these hashes do not lead to the header's history")

// comparison finds out what the log has at a place that following is about to pass over. It asks for the path from there to a
// later header's History, which validators keep although they prune the blocks. Where there is none, it asks for the header itself.
type comparison struct {
	Fetch
	witness *Witness
	place   chain.Place
	later   []*proof.Sealed // that are still to be tried, after the one in hand
	last    bool            // the header itself is being asked for
	agrees  bool            // the log has the place
	rival   *proof.Sealed   // another header there, under a seal that proves nothing any more
	until   time.Time
}

// compareWith is given the header from which following would begin, and the latest.
func (w *Witness) compareWith(p chain.Place, from, latest *proof.Sealed) *comparison {
	c := &comparison{witness: w, place: p}
	if latest.Header.Version >= ledger.Protocol6 {
		c.later = slices.DeleteFunc([]*proof.Sealed{from, latest}, func(s *proof.Sealed) bool {
			return s.Header.Height <= p.Height || s.Header.History.IsZero()
		})
	}
	c.askNext()
	return c
}

func (c *comparison) askNext() {
	w := c.witness
	c.End()
	c.Fetch, c.until = Fetch{Patience: 2 * w.env.Unit}, w.env.Now.Add(comparePatience*w.env.Unit)
	if c.last = len(c.later) == 0; c.last {
		c.Question, c.Accept = w.question(c.place.Height), Expect(c.acceptHeader)
		return
	}
	later := c.later[0]
	path := hashtree.Path(c.place.Height, later.Header.Height)
	c.later = c.later[1:]
	c.Question = func(request uint64) wire.Message { return &wire.GetHashes{Request: request, Nodes: path} }
	c.Accept = Expect(func(answer *wire.Hashes) error {
		hash, proved := answer.Of(path).Ancestor(c.place.Height, &later.Header)
		if !proved {
			return errNoPath
		}
		if c.agrees = hash == c.place.Header; !c.agrees && w.proves(later) {
			w.stop(c.place, later)
		}
		return nil
	})
}

func (c *comparison) acceptHeader(answer *wire.Updates) error {
	if len(answer.Updates) != 1 || answer.Updates[0].Header.Height != c.place.Height {
		return ErrWrongAnswer
	}
	if s := &answer.Updates[0].Sealed; !c.witness.OnHearsay(s) {
		c.rival = s
		return ErrWrongAnswer
	}
	return nil
}

// step returns true once the log's header is known, or most validators have said that they have neither its hash nor its block.
// Silence shows nothing.
func (c *comparison) step() (done bool) {
	w, fleet := c.witness, len(c.witness.head.newest.Fleet)
	_, answered := w.fetcher.Step(&c.Fetch)
	if !answered && c.rival != nil && len(c.lied) > ledger.Faults(fleet) && w.fetcher.KnowsWhoAnswers() {
		w.stop(c.place, c.rival)
	}
	failed := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.gone, c.lied))))
	if ended := answered || len(failed) >= ledger.Quorum(fleet) && w.env.Await(c.until); !ended || c.last || c.agrees || w.env.Stopped() {
		return ended
	}
	c.askNext()
	return c.step()
}
