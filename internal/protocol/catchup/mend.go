package catchup

import (
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Remains is set in a page's number to ask for whatever the disk has of that page, sound or not. Programs that do not know it refuse.
const Remains = 1 << 31

// maxSalvages is how many pages one sweep tries to join. Each keeps a copy from every source that it tries.
const maxSalvages = 4

// salvageTask joins a page that nobody has whole from the remains of several copies. The sealed hash says when that has worked.
func (b *backfill) salvageTask(r *Replica, id wire.PageID, count uint32, hash canon.Hash) *fetch.Task {
	asked, copies := wire.PageID{Book: id.Book, Number: id.Number | Remains}, map[ledger.ValidatorID][][]byte{}
	var leftOut []Span
	return &fetch.Task{
		Request: func(number uint64) wire.Message {
			return &wire.GetPage{Request: number, ID: asked, Count: uint16(count)}
		},
		Accept: func(from ledger.ValidatorID, m wire.Message) (v fetch.Verdict, err error) {
			remains, ok := m.(*wire.Page)
			if !ok || remains.ID != asked || len(remains.Profiles) != int(count) {
				return v, errors.New("not the page that was asked for")
			}
			if len(copies) == 0 {
				leftOut = r.accountsLeftOut(id.Book)
				if own, err := r.disk.Page(asked, int(count)); err == nil {
					copies[r.config.Self] = own
				}
			}
			copies[from] = remains.Profiles
			b.pages.Charge(int(count) * ledger.MaxProfile)
			for _, profiles := range [][][]byte{commonest(copies, count, false), commonest(copies, count, true), copies[r.config.Self], copies[from]} {
				if page := withoutLost(id, profiles, leftOut, hash); page != nil {
					r.effects.Keep.Pages = append(r.effects.Keep.Pages, page)
					return fetch.Verdict{Done: true}, nil
				}
			}
			return v, fetch.ErrUseless
		},
	}
}

// accountsLeftOut returns the numbers that restart orders have left out of a book, as far as the disk has the blocks that those kept.
func (r *Replica) accountsLeftOut(book uint16) (spans []Span) {
	for ordered := range r.books.Roster.Orders() {
		count := ordered.AccountsLeftOut(ledger.BookOwner(int(book)))
		if kept, err := r.disk.Block(ordered.Order().Height); err == nil && count > 0 && int(book) < len(kept.Tips) {
			spans = append(spans, Span{uint64(kept.Tips[book].Accounts), uint64(kept.Tips[book].Accounts) + count - 1})
		}
	}
	return spans
}

// withoutLost returns the page that has a hash, or nil. A copy may also have the profiles of accounts that lost blocks had opened, and
// the books count those numbers too once an order has left them out. They lie in those spans, or else after all the true ones.
func withoutLost(id wire.PageID, profiles [][]byte, leftOut []Span, want canon.Hash) *wire.Page {
	kept := make([][]byte, len(profiles))
	var hash canon.Hash
	for i, profile := range profiles {
		number := uint64(id.First()) + uint64(i)
		if len(profile) == 0 || len(Within(Span{number, number}, leftOut)) > 0 {
			continue
		}
		if kept[i], hash = profile, ledger.ExtendProfiles(hash, uint32(number), profile); hash == want {
			return &wire.Page{ID: id, Profiles: kept}
		}
	}
	return nil
}

// commonest returns, for each account, the profile that most copies have. A blank may be true, or a sector of zeros.
func commonest(copies map[ledger.ValidatorID][][]byte, count uint32, blanksCount bool) [][]byte {
	profiles, holders, votes := make([][]byte, count), slices.Sorted(maps.Keys(copies)), map[string]int{}
	for i := range profiles {
		clear(votes)
		for _, holder := range holders {
			if profile := copies[holder][i]; blanksCount || len(profile) > 0 {
				if votes[string(profile)]++; votes[string(profile)] > votes[string(profiles[i])] {
					profiles[i] = profile
				}
			}
		}
	}
	return profiles
}

// mendTask fetches a chunk of a checkpoint that the disk holds.
func mendTask(r *Replica, c DamagedChunk) *fetch.Task {
	return &fetch.Task{
		Request: func(number uint64) wire.Message {
			return &wire.GetChunk{Request: number, From: c.From, Index: uint32(c.Index)}
		},
		Accept: func(_ ledger.ValidatorID, m wire.Message) (v fetch.Verdict, err error) {
			answer, ok := m.(*wire.Chunk)
			if !ok || chain.ChunkHash(answer.Data) != c.Hash {
				return v, errors.New("not the sealed chunk")
			}
			r.effects.Keep.Chunks = append(r.effects.Keep.Chunks, chain.Chunk{From: c.From, Index: c.Index, Data: answer.Data})
			return fetch.Verdict{Bytes: len(answer.Data), Done: true}, nil
		},
	}
}

func hasSoundCheckpoint(disk Disk) bool {
	damaged := disk.DamagedChunks()
	return slices.ContainsFunc(disk.Checkpoints(), func(span Span) bool {
		return !slices.ContainsFunc(damaged, func(c DamagedChunk) bool { return c.From == span.First })
	})
}
