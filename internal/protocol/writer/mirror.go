package writer

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxLoads is how many chunks, and how many spans of updates, are fetched at once.
	maxLoads = 4
	// firstSpan is the length of the first spans. Later ones follow what validators fit into an answer.
	firstSpan = 16
	// maxKept bounds the live updates that wait for the mirror to reach them.
	maxKept = 32
	// After so many validators have been asked for one thing, a newer checkpoint is tried if there is one.
	maxLoadAsks = 12
)

var errWrongAnswer = errors.New("it is not what was asked for")

// mirroring keeps an accounts.Mirror at the Writer's own cursor.
//
// Nothing of it is stored. It starts from the latest sealed checkpoint, so it needs only the blocks that
// every validator keeps, however old the log is. While it is behind, it fetches the processor's past updates
// beside the live stream, and payments go on meanwhile.
type mirroring struct {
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
	errands    []*errand
	reported   bool
}

// span is a span of updates that is being fetched, or that waits for those before it.
type span struct {
	accounts.Span
	updates []*proof.Update
}

// errand is a fetch that the Writer makes for itself.
type errand struct {
	fetch
	read
}

// wantMirror starts keeping the mirror, which needs the payments that others make to the processor.
func (w *Writer) wantMirror() {
	had := w.wantsCredits()
	w.mirroring.wanted = true
	if !had {
		for _, s := range w.following.sources {
			s.creditsFrom = w.now.Add(2 * w.unit)
			w.follow(s)
		}
	}
}

func (w *Writer) wantsCredits() bool { return w.config.Feed != nil || w.mirroring.wanted }

// mirrorUpdate takes the live update that follows the cursor.
func (w *Writer) mirrorUpdate(n News) {
	m, u := &w.mirroring, n.Update
	if !m.wanted {
		return
	}
	if lacksCredits(w.log.cursor, n.Cursor, u) { // it was asked for before the mirror was wanted
		m.kept = nil
		return
	}
	if m.load == nil && u.Header.Height == 1 { // the whole log is about to pass by anyway
		w.beginLoad(proof.Checkpoint{})
	}
	w.advanceMirror() // by the update before: this one waits until its answers have left
	if len(m.kept) == maxKept {
		m.kept = slices.Delete(m.kept, 0, 1)
	}
	m.kept = append(m.kept, u)
}

// lacksCredits reports whether an update was cut without the payments that its block made to the processor.
func lacksCredits(before, after Cursor, u *proof.Update) bool {
	return len(u.Credits) == 0 && after.Tip.Credits != before.Tip.Credits
}

// mirror returns the mirror if it is whole and stands at the cursor, and otherwise nil.
func (w *Writer) mirror() *accounts.Mirror {
	w.advanceMirror()
	l := w.mirroring.load
	if l == nil || l.mirror == nil || !l.mirror.Whole() || l.mirror.Header() != w.log.cursor.Header {
		return nil
	}
	return l.mirror
}

func (w *Writer) beginLoad(checkpoint proof.Checkpoint) {
	l := &load{checkpoint: checkpoint, spanLength: firstSpan}
	w.mirroring.load = l
	if checkpoint.Height == 0 {
		l.mirror = accounts.FromGenesis(w.config.Founding, w.config.Processor)
		return
	}
	question := func(request uint64) wire.Message {
		return &wire.GetManifest{Request: request, Height: checkpoint.Height}
	}
	w.addErrand(l, question, expect(func(answer *wire.Manifest) error {
		mirror, err := accounts.FromCheckpoint(checkpoint, answer.Manifest, w.config.Processor)
		if err == nil {
			l.mirror, l.from, l.unasked = mirror, answer.Manifest.From, mirror.MissingChunks()
		}
		return err
	}))
}

func (w *Writer) addErrand(l *load, question func(uint64) wire.Message, accept func(wire.Message) error) {
	l.errands = append(l.errands, &errand{fetch: fetch{question: question, accept: accept, patience: 3 * w.unit}})
}

// stepMirror fetches what the mirror lacks.
func (w *Writer) stepMirror() {
	m := &w.mirroring
	if !m.wanted || !w.log.current {
		return
	}
	if len(w.out.Answers) > 0 { // a busy processor's block takes the mirror some milliseconds
		w.after(time.Millisecond)
		return
	}
	if m.load == nil || m.load.stuck() && m.load.checkpoint != w.log.checkpoint {
		w.beginLoad(w.log.checkpoint)
	}
	w.runErrands(m.load)
	w.advanceMirror()
	l := m.load
	if l == nil {
		w.after(w.unit)
		return
	}
	if l.mirror == nil {
		return
	}
	w.askForChunks(l)
	w.askForSpans(l)
	w.runErrands(l)
	if len(l.errands) == 0 && !l.reported {
		l.reported = true
		w.event("accounts_loaded", "at height %d, from checkpoint %d", l.mirror.Height(), l.checkpoint.Height)
	}
}

// stuck reports whether validators seem to have let go of the checkpoint, or of the blocks after it.
func (l *load) stuck() bool {
	return slices.ContainsFunc(l.errands, func(e *errand) bool { return e.asked > maxLoadAsks })
}

func (w *Writer) runErrands(l *load) {
	running := l.errands
	l.errands = nil // an answer may add more
	for _, e := range running {
		_, done := w.pursue(&e.fetch, &e.read)
		e.heard = nil
		if !done {
			l.errands = append(l.errands, e)
		}
	}
}

// advanceMirror applies every update that is at hand and next in turn.
func (w *Writer) advanceMirror() {
	m := &w.mirroring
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
			w.event("accounts_discarded", "%v", err)
			m.load = nil
			return
		}
	}
	m.kept = slices.DeleteFunc(m.kept, func(u *proof.Update) bool { return u.Header.Height <= l.mirror.Height() })
}

func (w *Writer) askForChunks(l *load) {
	for l.chunks < maxLoads && len(l.unasked) > 0 {
		index := l.unasked[0]
		l.unasked, l.chunks = l.unasked[1:], l.chunks+1
		question := func(request uint64) wire.Message {
			return &wire.GetChunk{Request: request, From: l.from, Index: uint32(index)}
		}
		w.addErrand(l, question, expect(func(answer *wire.Chunk) error {
			err := l.mirror.AddChunk(index, answer.Data)
			if err == nil {
				l.chunks--
			}
			return err
		}))
	}
}

// askForSpans covers the gap between the mirror and the live updates that are kept.
func (w *Writer) askForSpans(l *load) {
	after, end := l.mirror.Height(), w.log.cursor.Height-uint64(len(w.mirroring.kept))
	if len(l.spans) > 0 {
		last := l.spans[len(l.spans)-1]
		after = last.After + uint64(last.Count)
	}
	for len(l.spans) < maxLoads && after < end {
		count := min(end-after, uint64(l.spanLength))
		l.spans = append(l.spans, w.askForSpan(l, after, int(count)))
		after += count
	}
}

func (w *Writer) askForSpan(l *load, after uint64, count int) *span {
	s := &span{Span: accounts.Span{Processor: w.config.Processor, After: after, Count: count}}
	question := func(request uint64) wire.Message { return s.Request(request) }
	w.addErrand(l, question, expect(func(answer *wire.Updates) error {
		updates, err := s.Verify(w.config.Scheme, w.log.newest, answer.Updates)
		if err != nil {
			return err
		}
		s.updates = updates
		if len(updates) == count {
			l.spanLength = min(2*l.spanLength, accounts.MaxSpan)
			return nil
		}
		s.Count, l.spanLength = len(updates), len(updates)
		rest := w.askForSpan(l, after+uint64(s.Count), count-s.Count)
		l.spans = slices.Insert(l.spans, slices.Index(l.spans, s)+1, rest)
		return nil
	}))
	return s
}
