// Package mirror keeps a copy of the processor's own accounts at the Writer's head.
//
// Nothing of it is stored. It starts from the latest sealed checkpoint, so it needs only the blocks that every
// validator keeps, however old the log is. While it is behind, it fetches the processor's past updates beside the
// live stream, and payments go on meanwhile.
package mirror

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/head"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/sources"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxLoads is how many chunks, and how many spans of updates, are fetched at once.
	maxLoads = 4
	// firstSpan is the length of the first spans. Later ones follow what validators fit into an answer.
	firstSpan = 16
	// maxKept bounds the live updates that wait for the mirror to reach them.
	maxKept = 32
)

// Keeper keeps an accounts.Mirror at the head.
type Keeper struct {
	env     *env.Env
	head    *head.Head
	sources *sources.Sources
	fetcher *fetch.Fetcher

	wanted bool
	load   *load // nil until there is something to start from
	// kept has the latest live updates that the mirror has not reached. They are consecutive and complete.
	kept []*proof.Update
}

// load is one attempt to bring a mirror to the present.
type load struct {
	checkpoint proof.Checkpoint // zero for genesis
	mirror     *accounts.Mirror // nil until the manifest has come
	from       uint64           // the manifest's, by which chunks are asked for
	unasked    []int            // chunks
	chunks     int              // being fetched
	spans      []*span          // consecutive, from the mirror's height on
	spanLength int
	fetches    []*fetch.Fetch
	reported   bool
}

// span is a span of updates that is being fetched, or that waits for those before it.
type span struct {
	accounts.Span
	updates []*proof.Update
}

// New returns a Keeper, which does nothing until the mirror is wanted.
func New(e *env.Env, h *head.Head, s *sources.Sources, f *fetch.Fetcher) *Keeper {
	return &Keeper{env: e, head: h, sources: s, fetcher: f, wanted: e.Config.Accounts}
}

// Want starts keeping the mirror, which needs the payments that others make to the processor.
func (k *Keeper) Want() {
	k.wanted = true
	k.sources.WantCredits()
}

// Restart forgets the mirror, since the head has gone back.
func (k *Keeper) Restart() { k.load, k.kept = nil, nil }

// CatchUp applies the updates that are at hand. It returns the mirror if that is then whole and stands at the head,
// and otherwise nil.
func (k *Keeper) CatchUp() *accounts.Mirror {
	k.advance()
	l := k.load
	if l == nil || l.mirror == nil || !l.mirror.Whole() || l.mirror.Header() != k.head.Cursor().Header {
		return nil
	}
	return l.mirror
}

// Requests yields the requests that are under way.
func (k *Keeper) Requests(yield func(*fetch.Request) bool) {
	if k.load == nil {
		return
	}
	for _, x := range k.load.fetches {
		if !yield(&x.Request) {
			return
		}
	}
}

// OnBlock takes the live block that the head is about to move to.
func (k *Keeper) OnBlock(n env.News) {
	if !k.wanted {
		return
	}
	if sources.LacksCredits(*k.head.Cursor(), n) { // it was asked for before the mirror was wanted
		k.kept = nil
		return
	}
	if k.load == nil && n.Cursor.Height == 1 { // the whole log is about to pass by anyway
		k.beginLoad(proof.Checkpoint{})
	}
	k.advance() // by the update before: this one waits until its answers have left
	if len(k.kept) == maxKept {
		k.kept = slices.Delete(k.kept, 0, 1)
	}
	k.kept = append(k.kept, n.Update)
}

func (k *Keeper) beginLoad(checkpoint proof.Checkpoint) {
	l := &load{checkpoint: checkpoint, spanLength: firstSpan}
	k.load = l
	if checkpoint.Height == 0 {
		l.mirror = accounts.FromGenesis(k.env.Config.Founding, k.env.Config.Processor)
		return
	}
	question := func(request uint64) wire.Message {
		return &wire.GetManifest{Request: request, Height: checkpoint.Height}
	}
	k.addFetch(l, question, fetch.Expect(func(answer *wire.Manifest) error {
		mirror, err := accounts.FromCheckpoint(checkpoint, answer.Manifest, k.env.Config.Processor)
		if err == nil {
			l.mirror, l.from, l.unasked = mirror, answer.Manifest.From, mirror.MissingChunks()
		}
		return err
	}))
}

func (k *Keeper) addFetch(l *load, question func(uint64) wire.Message, accept func(wire.Message) error) {
	l.fetches = append(l.fetches, &fetch.Fetch{Question: question, Accept: accept, Patience: 3 * k.env.Unit})
}

// Step fetches what the mirror lacks.
func (k *Keeper) Step() {
	if !k.wanted || !k.head.Current() {
		return
	}
	if len(k.env.Out.Answers) > 0 { // a busy processor's block takes the mirror some milliseconds
		k.env.WakeAfter(time.Millisecond)
		return
	}
	if k.load == nil || k.load.stuck() && k.load.checkpoint != k.head.Header().Checkpoint {
		k.beginLoad(k.head.Header().Checkpoint)
	}
	k.stepFetches(k.load)
	k.advance()
	l := k.load
	if l == nil {
		k.env.WakeAfter(k.env.Unit)
		return
	}
	if l.mirror == nil {
		return
	}
	k.askForChunks(l)
	k.askForSpans(l)
	k.stepFetches(l)
	if len(l.fetches) == 0 && !l.reported {
		l.reported = true
		k.env.Event("accounts_loaded", "at height %d, from checkpoint %d", l.mirror.Height(), l.checkpoint.Height)
	}
}

// stuck reports whether validators seem to have let go of the checkpoint, or of the blocks after it.
func (l *load) stuck() bool {
	return slices.ContainsFunc(l.fetches, (*fetch.Fetch).Stuck)
}

func (k *Keeper) stepFetches(l *load) {
	running := l.fetches
	l.fetches = nil // an answer may add more
	for _, x := range running {
		_, done := k.fetcher.Step(x)
		if !done {
			l.fetches = append(l.fetches, x)
		}
	}
}

// advance applies every update that is at hand and next in turn.
func (k *Keeper) advance() {
	l := k.load
	if l == nil || l.mirror == nil {
		return
	}
	var next []*proof.Update
	for len(l.spans) > 0 && l.spans[0].updates != nil {
		next = append(next, l.spans[0].updates...)
		l.spans = slices.Delete(l.spans, 0, 1)
	}
	for _, u := range append(next, k.kept...) {
		if u.Header.Height != l.mirror.Height()+1 {
			continue
		}
		if err := l.mirror.Apply(u); err != nil { // keys that have left the roster have signed a false past
			k.env.Event("accounts_discarded", "%v", err)
			k.load = nil
			return
		}
	}
	k.kept = slices.DeleteFunc(k.kept, func(u *proof.Update) bool { return u.Header.Height <= l.mirror.Height() })
}

func (k *Keeper) askForChunks(l *load) {
	for l.chunks < maxLoads && len(l.unasked) > 0 {
		index := l.unasked[0]
		l.unasked, l.chunks = l.unasked[1:], l.chunks+1
		question := func(request uint64) wire.Message {
			return &wire.GetChunk{Request: request, From: l.from, Index: uint32(index)}
		}
		k.addFetch(l, question, fetch.Expect(func(answer *wire.Chunk) error {
			err := l.mirror.AddChunk(index, answer.Data)
			if err == nil {
				l.chunks--
			}
			return err
		}))
	}
}

// askForSpans covers the gap between the mirror and the live updates that are kept.
func (k *Keeper) askForSpans(l *load) {
	after, end := l.mirror.Height(), k.head.Cursor().Height-uint64(len(k.kept))
	if len(l.spans) > 0 {
		last := l.spans[len(l.spans)-1]
		after = last.After + uint64(last.Count)
	}
	for len(l.spans) < maxLoads && after < end {
		count := min(end-after, uint64(l.spanLength))
		l.spans = append(l.spans, k.askForSpan(l, after, int(count)))
		after += count
	}
}

func (k *Keeper) askForSpan(l *load, after uint64, count int) *span {
	s := &span{Span: accounts.Span{Processor: k.env.Config.Processor, After: after, Count: count}}
	question := func(request uint64) wire.Message { return s.Request(request) }
	k.addFetch(l, question, fetch.Expect(func(answer *wire.Updates) error {
		updates, err := s.Verify(k.env.Config.Scheme, k.head.Newest(), answer.Updates)
		if err != nil {
			return err
		}
		s.updates = updates
		if len(updates) == count {
			l.spanLength = min(2*l.spanLength, accounts.MaxSpan)
			return nil
		}
		s.Count, l.spanLength = len(updates), len(updates)
		rest := k.askForSpan(l, after+uint64(s.Count), count-s.Count)
		l.spans = slices.Insert(l.spans, slices.Index(l.spans, s)+1, rest)
		return nil
	}))
	return s
}
