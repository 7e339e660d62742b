package catchup

import (
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Remains is set in a page's number to ask for whatever the disk has of that page, sound or not. Programs that do not know it refuse.
const Remains = 1 << 31

// maxSalvages is how many pages one sweep tries to join. Each keeps a copy from every source that it tries.
const maxSalvages = 4

// salvageTask joins a page that nobody has whole from the remains of several copies. The sealed hash says when that has worked.
func (b *backfill) salvageTask(r *Replica, id wire.PageID, count uint32, hash canon.Hash) *task {
	asked, copies := wire.PageID{Book: id.Book, Number: id.Number | Remains}, map[ledger.ValidatorID][][]byte{}
	return &task{
		request: func(number uint64) wire.Message {
			return &wire.GetPage{Request: number, ID: asked, Count: uint16(count)}
		},
		accept: func(m wire.Message) (bool, error) {
			remains, ok := m.(*wire.Page)
			if !ok || remains.ID != asked || len(remains.Profiles) != int(count) {
				return false, errors.New("not the page that was asked for")
			}
			if len(copies) == 0 {
				if own, err := r.disk.Page(asked, int(count)); err == nil {
					copies[r.config.Self] = own
				}
			}
			copies[b.pages.answering.id] = remains.Profiles
			b.pages.cost += int(count) * ledger.MaxProfile
			for _, blanksCount := range []bool{false, true} {
				if page := (&wire.Page{ID: id, Profiles: commonest(copies, count, blanksCount)}); page.Hash() == hash {
					r.effects.Keep.Pages = append(r.effects.Keep.Pages, page)
					return true, nil
				}
			}
			return false, errUseless
		},
	}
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

// chunkTask fetches a chunk of a checkpoint that the disk holds.
func (b *backfill) chunkTask(r *Replica, c DamagedChunk) *task {
	return &task{
		request: func(number uint64) wire.Message {
			return &wire.GetChunk{Request: number, From: c.From, Index: uint32(c.Index)}
		},
		accept: func(m wire.Message) (bool, error) {
			answer, ok := m.(*wire.Chunk)
			if !ok || chain.ChunkHash(answer.Data) != c.Hash {
				return false, errors.New("not the sealed chunk")
			}
			r.effects.Keep.Chunks = append(r.effects.Keep.Chunks, chain.Chunk{From: c.From, Index: c.Index, Data: answer.Data})
			b.pages.cost += len(answer.Data)
			return true, nil
		},
	}
}

func hasSoundCheckpoint(disk Disk) bool {
	damaged := disk.DamagedChunks()
	return slices.ContainsFunc(disk.Checkpoints(), func(span Span) bool {
		return !slices.ContainsFunc(damaged, func(c DamagedChunk) bool { return c.From == span.First })
	})
}
