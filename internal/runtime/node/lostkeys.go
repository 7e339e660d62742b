package node

import (
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// lostKeys is what introductions have said of processors' keys that blocks beyond this log have replaced. It is for the proposer of a
// restart order. Each comes with a true seal, which does not prove it. It is safe for concurrent use.
type lostKeys struct {
	mu   sync.Mutex
	said map[ledger.ProcessorID]lostKey
	// told has the last changes of memo keys that each processor has seen. A rotation makes one, so others can tell of it too.
	told map[ledger.ProcessorID]ledger.MemoChanges
}

type lostKey struct {
	key    keys.Public
	height uint64 // of the seal
}

// isNews reports whether a log has yet to reach the seal, and has never given the processor that key.
func (k lostKey) isNews(h *head, p ledger.ProcessorID) bool {
	book := h.books.Of(p)
	return k.height > h.height && k.key != keys.Public{} && (book == nil || book.Key != k.key && !slices.Contains(book.Retired, k.key))
}

// hear takes an introduction. Its amendments may begin at any roster that the log has, or that other seals have shown, which may be nil.
func (l *lostKeys) hear(scheme keys.Scheme, h *head, shown *ledger.Roster, m *wire.Status, holder mesh.Holder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, k := holder.Processor, lostKey{holder.Key, m.Head.Header.Height}
	if before := l.said[p]; !k.isNews(h, p) || before.isNews(h, p) && before.height >= k.height {
		return
	}
	sealer := sealerOf(scheme, h.books.Pending, m)
	if sealer == nil && shown != nil {
		sealer = sealerOf(scheme, shown, m)
	}
	if sealer == nil || !sealer.DescendsFrom(h.books.Roster) || p.Book() > len(sealer.Processors) {
		return
	}
	if l.said == nil {
		l.said = map[ledger.ProcessorID]lostKey{}
	}
	l.said[p] = k
}

// beyond returns the keys that a log still lacks.
func (l *lostKeys) beyond(h *head) map[ledger.ProcessorID]keys.Public {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := map[ledger.ProcessorID]keys.Public{}
	for p, k := range l.said {
		if k.isNews(h, p) {
			lost[p] = k.key
		}
	}
	return lost
}

func (n *node) hearMemoKeys(from wire.Peer, m *wire.MemoKeys) {
	if s := n.status.Load(); s == nil || s.Current || len(m.Changes) > wire.MostToldChanges {
		return
	}
	l := &n.lostKeys
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.told == nil {
		l.told = map[ledger.ProcessorID]ledger.MemoChanges{}
	}
	l.told[ledger.ProcessorID(from.ID)] = m.Changes
}

// memoKeysBeyond returns the last memo keys that processors are said to have been given, and that a log lacks.
func (l *lostKeys) memoKeysBeyond(h *head) map[ledger.ProcessorID][]keys.MemoPublic {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost, passed := map[ledger.ProcessorID][]keys.MemoPublic{}, map[ledger.MemoChange]bool{}
	for _, change := range h.books.MemoChanges {
		passed[change] = true
	}
	for _, teller := range slices.Sorted(maps.Keys(l.told)) {
		replaced := map[ledger.ProcessorID]bool{}
		for _, change := range slices.Backward(l.told[teller]) {
			if p := change.Processor; !replaced[p] && !passed[change] {
				lost[p], passed[change] = append(lost[p], change.Key), true
			}
			replaced[change.Processor] = true
		}
	}
	return lost
}
