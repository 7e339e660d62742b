package follow

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MemoKeys fetches the changes of all processors' memo keys whenever a verified tip has a digest that it does not know.
type MemoKeys struct {
	fetcher *Fetcher

	changes ledger.MemoChanges
	digests []ledger.MemoDigest // by count, from zero
	through uint64
	fetch   *Fetch
	asked   ledger.MemoDigest // by that fetch
}

// NewMemoKeys returns a MemoKeys that knows of no change.
func NewMemoKeys(f *Fetcher) *MemoKeys {
	return &MemoKeys{fetcher: f, digests: []ledger.MemoDigest{{}}}
}

// Known returns verified changes, which include all up to a position.
func (m *MemoKeys) Known() (changes ledger.MemoChanges, through uint64) { return m.changes, m.through }

// Requests yields the request that is under way.
func (m *MemoKeys) Requests(yield func(*Request) bool) {
	if m.fetch != nil {
		yield(&m.fetch.Request)
	}
}

// Step works towards knowing the changes up to each of some cursors.
func (m *MemoKeys) Step(cursors ...env.Cursor) {
	if m.fetch != nil {
		if _, done := m.fetcher.Step(m.fetch); done {
			m.fetch = nil
		}
	}
	var wanted ledger.MemoDigest
	for i := range cursors {
		switch d := cursors[i].Tip.MemoKeys; {
		case cursors[i].Tip == ledger.Tip{}: // from before the processor joined, so it says nothing
		case int(d.Count) < len(m.digests) && m.digests[d.Count] == d:
			m.through = max(m.through, cursors[i].Position)
		case d.Count > wanted.Count:
			wanted = d
		}
	}
	if m.fetch != nil && m.fetch.Stuck() && wanted != m.asked { // its cursor has been given up
		m.fetch = nil
	}
	if m.fetch == nil && wanted.Count > 0 {
		m.asked = wanted
		m.fetch = &Fetch{
			Question: func(request uint64) wire.Message { return &wire.GetMemoKeys{Request: request, Count: wanted.Count} },
			Accept:   Expect(func(answer *wire.MemoKeys) error { return m.accept(answer.Changes, wanted) }),
			Patience: m.fetcher.env.Unit,
		}
		m.fetcher.Step(m.fetch)
	}
}

func (m *MemoKeys) accept(changes ledger.MemoChanges, sealed ledger.MemoDigest) error {
	digests := make([]ledger.MemoDigest, len(changes)+1)
	for i, change := range changes {
		digests[i+1] = digests[i].With(change)
	}
	if digests[len(changes)] != sealed {
		return ErrWrongAnswer
	}
	m.changes, m.digests = changes, digests
	return nil
}
