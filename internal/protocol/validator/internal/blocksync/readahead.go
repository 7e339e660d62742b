package blocksync

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// aheadRequests is set in the number of each request that reads ahead.
	aheadRequests = 1 << 62
	// Blocks are heavy if no more than heavyBlocks of them make askedBytes. One request at a time keeps up with lighter ones.
	heavyBlocks = 16
	// It reads up to aheadBytes beyond the queue, or two pieces, and has at most aheadWindow requests under way.
	aheadBytes, aheadWindow = 8 << 20, 4
)

// readahead fetches heavy blocks that are proved to exist, in small pieces from several neighbours at once, before the replay needs them.
// It never asks for the next block, and whatever it fails to bring is asked for by the Syncer when that is next.
type readahead struct {
	syncer  *Syncer
	fetcher *fetch.Fetcher // nil unless a replay is under way
	pieces  []*piece       // ascending and apart
	request uint64
	weight  int // the usual bytes of a fetched block
	// owing has, for each source that has not answered since it was asked for blocks, when that was first.
	owing map[ledger.ValidatorID]time.Time
	home  home
}

// piece is some consecutive blocks.
type piece struct {
	first, count uint64
	task         *fetch.Task
	blocks       []fetched // once they have come
}

// weigh takes in the size of a fetched block.
func (r *readahead) weigh(size int) {
	if r.weight == 0 {
		r.weight = size
	}
	r.weight += (size - r.weight) / 8
}

func (r *readahead) heavy() bool { return r.weight*heavyBlocks >= askedBytes }

// asking notes a request, whether its own or the Syncer's.
func (r *readahead) asking(id ledger.ValidatorID) {
	if s := r.syncer; s.eager && s.env.Now.Sub(r.owing[id]) > passOverFactor*s.env.Timing.Heartbeat {
		r.owing[id] = s.env.Now
	}
}

// stalls reports whether a source has left a request open for longer than answers take. One that trickles is thus waited for only once.
func (r *readahead) stalls(id ledger.ValidatorID) bool {
	e := r.syncer.env
	waited := e.Now.Sub(r.owing[id])
	return r.heavy() && waited > min(r.patience(), e.Timing.Heartbeat) && waited <= passOverFactor*e.Timing.Heartbeat
}

// step queues the pieces that have come, and asks for more.
func (r *readahead) step() {
	s := r.syncer
	r.pieces = slices.DeleteFunc(r.pieces, func(p *piece) bool { return p.task.Closed() && p.blocks == nil })
	for len(r.pieces) > 0 && r.pieces[0].first <= s.nextHeight() && r.pieces[0].blocks != nil && !s.full() {
		for _, f := range r.pieces[0].blocks {
			s.enqueue(f)
		}
		r.pieces = slices.Delete(r.pieces, 0, 1)
		s.env.Wake(s.env.Now)
	}
	// Where rosters are in doubt, so is the height that it knows of.
	if !s.eager || s.noted != nil || s.later != nil || s.disputed != nil {
		r.drop(func(*piece) bool { return true })
		r.fetcher, r.home = nil, home{}
		clear(r.owing)
		return
	}
	if r.heavy() && s.failures <= 1 {
		r.plan()
	}
	if r.fetcher == nil {
		return
	}
	r.home.watch(s.env, len(s.queue) == 0)
	r.fetcher.Step(s.env.Now, math.MaxInt) // the replay has the pace
	r.drop(func(p *piece) bool {
		timely, _ := r.fetcher.Awaits(p.task)
		return p.blocks == nil && (p.first < s.nextHeight() || p.first == s.nextHeight() && !timely || p.task.Closed())
	})
}

func (r *readahead) drop(unwanted func(*piece) bool) {
	r.pieces = slices.DeleteFunc(r.pieces, func(p *piece) bool {
		if !unwanted(p) {
			return false
		}
		r.fetcher.Close(p.task)
		return true
	})
}

// gap returns how many blocks, from the next on, are for the Syncer to ask for.
func (r *readahead) gap() int {
	if len(r.pieces) == 0 {
		return wire.MaxBlocks
	}
	next := r.syncer.nextHeight()
	return int(min(max(r.pieces[0].first, next)-next, wire.MaxBlocks))
}

// patience returns how long it waits for an answer, or zero if it has not asked.
func (r *readahead) patience() time.Duration {
	if r.fetcher == nil {
		return 0
	}
	return r.fetcher.Patience()
}

// plan adds pieces after the first and between the others.
func (r *readahead) plan() {
	s, span := r.syncer, uint64(max(askedBytes/r.weight, 1))
	height, bytes := s.nextHeight()+span, 0
	if len(r.pieces) > 0 {
		height = r.pieces[0].first
	} else if !s.askedAt.IsZero() {
		height = s.nextHeight() + uint64(s.count)
	}
	for i := 0; height <= s.known && (i < 2 || bytes < aheadBytes); i++ {
		if i == len(r.pieces) {
			r.pieces = append(r.pieces, r.newPiece(height, min(span, s.known+1-height)))
		} else if later := r.pieces[i].first; later > height {
			r.pieces = slices.Insert(r.pieces, i, r.newPiece(height, min(span, later-height)))
		}
		p := r.pieces[i]
		height, bytes = p.first+p.count, bytes+max(int(p.count)*r.weight, sizeOf(p.blocks))
	}
}

func (r *readahead) newPiece(first, count uint64) *piece {
	s, p := r.syncer, &piece{first: first, count: count}
	if r.fetcher == nil {
		r.fetcher = fetch.New(fetch.Config{
			Host: r, Link: s.link, Random: s.env.Random, Roster: s.state.Roster(), Self: s.env.Self,
			Timeout: s.env.Timing.Heartbeat / 2, Pause: s.env.Timing.Fetch, Explore: 2 * s.env.Timing.Heartbeat,
			Slack: 3, Window: aheadWindow, Tries: 2,
		})
		r.home = newHome(s.env, s.grids.Current)
	}
	p.task = &fetch.Task{
		Request: func(number uint64) wire.Message {
			return &wire.GetBlocks{Request: number, From: first, Count: uint32(count)}
		},
		Accept: func(from ledger.ValidatorID, m wire.Message) (fetch.Verdict, error) { return r.accept(p, from, m) },
		Size:   func() int { return int(count) * r.weight },
		Among:  r.among,
	}
	r.fetcher.Add(p.task)
	return p
}

// among tells the sources of pieces: those on this machine if they will do, and otherwise all neighbours.
func (r *readahead) among(id ledger.ValidatorID) bool {
	s := r.syncer
	fit := func(id ledger.ValidatorID) bool {
		return !s.peers.Lags(id) && !r.stalls(id) && !slices.Contains(s.spared, id)
	}
	if mates := r.home.sources(s.env.Now); slices.ContainsFunc(mates, fit) {
		return slices.Contains(mates, id) && fit(id)
	}
	return s.grids.Current.IsNear(id) && fit(id)
}

// accept believes the blocks for now. The replay verifies them, and shuns the source of a false one.
func (r *readahead) accept(p *piece, from ledger.ValidatorID, m wire.Message) (fetch.Verdict, error) {
	if answer, ok := m.(*wire.Blocks); ok {
		for i, block := range answer.Blocks[:min(uint64(len(answer.Blocks)), p.count)] {
			if block.Header.Height != p.first+uint64(i) {
				break
			}
			p.blocks = append(p.blocks, fetched{Block: block, from: from})
		}
	}
	if p.blocks == nil {
		return fetch.Verdict{}, fetch.ErrUseless
	}
	p.count = uint64(len(p.blocks)) // the rest is planned again
	return fetch.Verdict{Bytes: sizeOf(p.blocks), Done: true}, nil
}

// receive reports whether an answer is to one of its own requests, and if so takes it.
func (r *readahead) receive(from ledger.ValidatorID, request uint64, m wire.Message) bool {
	own := request&aheadRequests != 0
	delete(r.owing, from)
	if own && r.fetcher != nil {
		r.fetcher.Receive(r.syncer.env.Now, from, request, m)
	}
	return own
}

// forget drops what a liar has given.
func (r *readahead) forget(liar ledger.ValidatorID) {
	r.drop(func(p *piece) bool { return p.blocks != nil && p.blocks[0].from == liar })
}

func (r *readahead) onBreak(peer ledger.ValidatorID) {
	if r.fetcher != nil {
		r.fetcher.Unreachable(r.syncer.env.Now, peer)
	}
}

// Ask implements fetch.Host.
func (r *readahead) Ask(peer ledger.ValidatorID, build func(request uint64) wire.Message) uint64 {
	r.request = (r.request + 1) | aheadRequests
	r.asking(peer)
	r.syncer.env.Send(peer, build(r.request))
	return r.request
}

// Wake implements fetch.Host.
func (r *readahead) Wake(at time.Time) { r.syncer.env.Wake(at) }

// Lied implements fetch.Host.
func (r *readahead) Lied(peer ledger.ValidatorID, why error) { r.syncer.peers.Shun(peer, why) }
