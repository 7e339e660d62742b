package catchup

import (
	"cmp"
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
	var salvage Salvage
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
				salvage = NewSalvage(r.disk, r.books.Roster, id, hash)
				if own, err := r.disk.Page(asked, int(count)); err == nil {
					copies[r.config.Self] = own
				}
			}
			copies[from] = remains.Profiles
			b.pages.Charge(int(count) * ledger.MaxProfile)
			if page := salvage.Join(copies, r.config.Self, from); page != nil {
				r.effects.Keep.Pages = append(r.effects.Keep.Pages, page)
				return fetch.Verdict{Done: true}, nil
			}
			return v, fetch.ErrUseless
		},
	}
}

// Salvage is a page that is to be joined from copies which need not be whole.
type Salvage struct {
	id   wire.PageID
	hash canon.Hash
	// leftOut has the numbers that restart orders have left out of its book, as far as the disk has the blocks that those kept.
	leftOut []Span
}

// NewSalvage takes the page's sealed hash.
func NewSalvage(disk Disk, roster *ledger.Roster, id wire.PageID, hash canon.Hash) Salvage {
	s := Salvage{id: id, hash: hash}
	for ordered := range roster.Orders() {
		count := ordered.AccountsLeftOut(ledger.BookOwner(int(id.Book)))
		if kept, err := disk.Block(ordered.Order().Height); err == nil && count > 0 && int(id.Book) < len(kept.Tips) {
			first := uint64(kept.Tips[id.Book].Accounts)
			s.leftOut = append(s.leftOut, Span{first, first + count - 1})
		}
	}
	return s
}

// Join returns the page or nil. It tries what most copies have, and then some holders' alone. All are equally long, and the last holder has one.
func (s Salvage) Join(copies map[ledger.ValidatorID][][]byte, alone ...ledger.ValidatorID) *wire.Page {
	count := uint32(len(copies[alone[len(alone)-1]]))
	page := cmp.Or(s.withoutLost(commonest(copies, count, false)), s.withoutLost(commonest(copies, count, true)))
	for _, holder := range alone {
		page = cmp.Or(page, s.withoutLost(copies[holder]))
	}
	return page
}

// withoutLost returns the page or nil. A copy may also have the profiles of accounts that lost blocks had opened, and the books
// count those numbers too once an order has left them out. They lie in those spans, or else after all the true ones.
func (s Salvage) withoutLost(profiles [][]byte) *wire.Page {
	kept := make([][]byte, len(profiles))
	var hash canon.Hash
	for i, profile := range profiles {
		number := uint64(s.id.First()) + uint64(i)
		if len(profile) == 0 || len(Within(Span{number, number}, s.leftOut)) > 0 {
			continue
		}
		if kept[i], hash = profile, ledger.ExtendProfiles(hash, uint32(number), profile); hash == s.hash {
			return &wire.Page{ID: s.id, Profiles: kept}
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
