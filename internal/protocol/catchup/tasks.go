package catchup

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// taskBlocks is the most blocks in one task. Checking them holds up the protocol for a millisecond or two each.
const taskBlocks = 8

var errWrongKind = errors.New("an answer of the wrong kind")

// host is a replica, as its fetchers see it.
type host struct{ replica *Replica }

func (h host) Ask(peer ledger.ValidatorID, build func(uint64) wire.Message) uint64 {
	return h.replica.ask(peer, build)
}

func (h host) Wake(at time.Time) { h.replica.wake(at) }

func (h host) Lied(peer ledger.ValidatorID, why error) {
	h.replica.note("false_source", "validator %d: %v", peer, why)
}

// newFetcher completes a fetcher's Window, Tries and Scouts. Its sources are the latest fleet that the replica knows.
func (r *Replica) newFetcher(c fetch.Config) *fetch.Fetcher {
	c.Host, c.Link, c.Random, c.Roster, c.Self = host{r}, r.config.Link, r.random, r.books.Roster, r.config.Self
	if noted := r.config.Noted; noted != nil && noted.DescendsFrom(c.Roster) {
		c.Roster = noted
	}
	c.Timeout, c.Pause = r.config.Timing.Seal, r.config.Timing.Fetch
	return fetch.New(c)
}

// blocksTask fetches a span of blocks, in order. Each answer's are shown to preview together, and then take verifies and uses each.
func blocksTask(span Span, preview func([]*proof.Block) error, take func(ledger.ValidatorID, *proof.Block) error) *fetch.Task {
	most := span.Last - span.First + 1
	return &fetch.Task{
		Request: func(number uint64) wire.Message {
			return &wire.GetBlocks{Request: number, From: span.First, Count: uint32(span.Last - span.First + 1)}
		},
		Accept: func(from ledger.ValidatorID, m wire.Message) (v fetch.Verdict, err error) {
			answer, ok := m.(*wire.Blocks)
			if !ok {
				return v, errWrongKind
			}
			blocks := answer.Blocks[:min(uint64(len(answer.Blocks)), most)]
			if err := preview(blocks); err != nil {
				return v, err
			}
			for _, b := range blocks {
				if height := b.Header.Height; height > span.First {
					return v, fmt.Errorf("block %d in place of block %d", height, span.First)
				} else if height < span.First {
					continue // a late answer, to an earlier form of the request
				}
				if err := take(from, b); err != nil {
					return v, err
				}
				span.First++
				if v.Bytes, v.Done = v.Bytes+BlockSize(b), span.First > span.Last; v.Done {
					break
				}
			}
			if v.Bytes == 0 {
				return v, fetch.ErrUseless
			}
			return v, nil
		},
	}
}
