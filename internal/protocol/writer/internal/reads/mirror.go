package reads

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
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

// mirror keeps a copy of the processor's own accounts at the Writer's head.
//
// Nothing of it is stored. It starts from the latest sealed checkpoint, so it needs only the blocks that every
// validator keeps, however old the log is. While it is behind, it fetches the processor's past updates beside the
// live stream, and payments go on meanwhile.
type mirror struct {
	env     *env.Env
	head    *follow.Head
	sources *follow.Sources
	fetcher *follow.Fetcher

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
	fetches    []*follow.Fetch
	reported   bool
}

// span is a span of updates that is being fetched, or that waits for those before it.
type span struct {
	accounts.Span
	updates []*proof.Update
}

// newMirror returns a mirror, which does nothing until it is wanted.
func newMirror(e *env.Env, h *follow.Head, s *follow.Sources, f *follow.Fetcher) *mirror {
	return &mirror{env: e, head: h, sources: s, fetcher: f, wanted: e.Config.Accounts}
}

// want starts keeping the mirror, which needs the payments that others make to the processor.
func (m *mirror) want() {
	m.wanted = true
	m.sources.WantCredits()
}

// restart forgets the mirror, since the head has gone back.
func (m *mirror) restart() { m.load, m.kept = nil, nil }

// catchUp applies the updates that are at hand. It returns the mirror if that is then whole and stands at the head,
// and otherwise nil.
func (m *mirror) catchUp() *accounts.Mirror {
	m.advance()
	l := m.load
	if l == nil || l.mirror == nil || !l.mirror.Whole() || l.mirror.Header() != m.head.Cursor().Header {
		return nil
	}
	return l.mirror
}

// requests yields the requests that are under way.
func (m *mirror) requests(yield func(*follow.Request) bool) {
	if m.load == nil {
		return
	}
	for _, x := range m.load.fetches {
		if !yield(&x.Request) {
			return
		}
	}
}

// onBlock takes the live block that the head is about to move to.
func (m *mirror) onBlock(n env.News) {
	if !m.wanted {
		return
	}
	if follow.LacksCredits(*m.head.Cursor(), n) { // it was asked for before the mirror was wanted
		m.kept = nil
		return
	}
	if m.load == nil && n.Cursor.Height == 1 { // the whole log is about to pass by anyway
		m.beginLoad(proof.Checkpoint{})
	}
	m.advance() // by the update before: this one waits until its answers have left
	if len(m.kept) == maxKept {
		m.kept = slices.Delete(m.kept, 0, 1)
	}
	m.kept = append(m.kept, n.Update)
}

func (m *mirror) beginLoad(checkpoint proof.Checkpoint) {
	l := &load{checkpoint: checkpoint, spanLength: firstSpan}
	m.load = l
	if checkpoint.Height == 0 {
		l.mirror = accounts.FromGenesis(m.env.Config.Founding, m.env.Config.Processor)
		return
	}
	question := func(request uint64) wire.Message {
		return &wire.GetManifest{Request: request, Height: checkpoint.Height}
	}
	m.addFetch(l, question, func(answer wire.Message) error {
		err := follow.ErrWrongAnswer
		switch answer := answer.(type) {
		case *wire.Manifest:
			l.mirror, err = accounts.FromCheckpoint(checkpoint, answer.Manifest, m.env.Config.Processor)
		case *wire.Part:
			l.mirror, err = accounts.FromPart(checkpoint, answer.Part, m.env.Config.Processor)
		}
		if err == nil {
			l.from, l.unasked = l.mirror.Height(), l.mirror.MissingChunks()
		}
		return err
	})
}

func (m *mirror) addFetch(l *load, question func(uint64) wire.Message, accept func(wire.Message) error) {
	l.fetches = append(l.fetches, &follow.Fetch{Question: question, Accept: accept, Patience: 3 * m.env.Unit})
}

// step fetches what the mirror lacks.
func (m *mirror) step() {
	if !m.wanted || !m.head.Current() {
		return
	}
	if len(m.env.Out.Answers) > 0 { // a busy processor's block takes the mirror some milliseconds
		m.env.WakeAfter(time.Millisecond)
		return
	}
	if m.load == nil || m.load.stuck(len(m.head.Newest().Fleet)) && m.load.checkpoint != m.head.Header().Checkpoint {
		m.beginLoad(m.head.Header().Checkpoint)
	}
	m.stepFetches(m.load)
	m.advance()
	l := m.load
	if l == nil {
		m.env.WakeAfter(m.env.Unit)
		return
	}
	if l.mirror == nil {
		return
	}
	m.askForChunks(l)
	m.askForSpans(l)
	m.stepFetches(l)
	if len(l.fetches) == 0 && !l.reported {
		l.reported = true
		m.env.Event("accounts_loaded", "at height %d, from checkpoint %d", l.mirror.Height(), l.checkpoint.Height)
	}
}

// stuck reports whether validators seem to have let go of the checkpoint, or of the blocks after it.
func (l *load) stuck(fleet int) bool {
	return slices.ContainsFunc(l.fetches, func(x *follow.Fetch) bool { return x.Stuck() || x.Disowned(fleet) })
}

func (m *mirror) stepFetches(l *load) {
	running := l.fetches
	l.fetches = nil // an answer may add more
	for _, x := range running {
		_, done := m.fetcher.Step(x)
		if !done {
			l.fetches = append(l.fetches, x)
		}
	}
}

// advance applies every update that is at hand and next in turn.
func (m *mirror) advance() {
	l := m.load
	if l == nil || l.mirror == nil {
		return
	}
	var next []*proof.Update
	for len(l.spans) > 0 && l.spans[0].updates != nil {
		next = append(next, l.spans[0].updates...)
		l.spans = slices.Delete(l.spans, 0, 1)
	}
	for _, u := range append(next, m.kept...) {
		if u.Header.Height != l.mirror.Height()+1 {
			continue
		}
		if err := l.mirror.Apply(u); err != nil { // keys that have left the roster have signed a false past
			m.env.Event("accounts_discarded", "%v", err)
			m.load = nil
			return
		}
	}
	m.kept = slices.DeleteFunc(m.kept, func(u *proof.Update) bool { return u.Header.Height <= l.mirror.Height() })
}

func (m *mirror) askForChunks(l *load) {
	for l.chunks < maxLoads && len(l.unasked) > 0 {
		index := l.unasked[0]
		l.unasked, l.chunks = l.unasked[1:], l.chunks+1
		question := func(request uint64) wire.Message {
			return &wire.GetChunk{Request: request, From: l.from, Index: uint32(index)}
		}
		m.addFetch(l, question, follow.Expect(func(answer *wire.Chunk) error {
			err := l.mirror.AddChunk(index, answer.Data)
			if err == nil {
				l.chunks--
			}
			return err
		}))
	}
}

// askForSpans covers the gap between the mirror and the live updates that are kept.
func (m *mirror) askForSpans(l *load) {
	after, end := l.mirror.Height(), m.head.Cursor().Height-uint64(len(m.kept))
	if len(l.spans) > 0 {
		last := l.spans[len(l.spans)-1]
		after = last.After + uint64(last.Count)
	}
	for len(l.spans) < maxLoads && after < end {
		count := min(end-after, uint64(l.spanLength))
		l.spans = append(l.spans, m.askForSpan(l, after, int(count)))
		after += count
	}
}

func (m *mirror) askForSpan(l *load, after uint64, count int) *span {
	s := &span{Span: accounts.Span{Processor: m.env.Config.Processor, After: after, Count: count}}
	question := func(request uint64) wire.Message { return s.Request(request) }
	m.addFetch(l, question, follow.Expect(func(answer *wire.Updates) error {
		updates, err := s.Verify(m.env.Config.Scheme, m.head.Newest(), answer.Updates)
		if err != nil {
			return err
		}
		s.updates = updates
		if len(updates) == count {
			l.spanLength = min(2*l.spanLength, accounts.MaxSpan)
			return nil
		}
		s.Count, l.spanLength = len(updates), len(updates)
		rest := m.askForSpan(l, after+uint64(s.Count), count-s.Count)
		l.spans = slices.Insert(l.spans, slices.Index(l.spans, s)+1, rest)
		return nil
	}))
	return s
}
