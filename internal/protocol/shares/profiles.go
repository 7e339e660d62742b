package shares

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A network may be founded with its profiles coded, so that no disk ever holds them all. They are then a second chain of
// volumes, whose runs are pages and whose heights are those of catchup.FoundingPage. A second keeper scrubs and repairs them.
// It drops nothing, and codes only what every validator has lost.

// ofProfiles is set in the number by which such a volume is asked for.
const ofProfiles = 1 << 63

// ForProfiles reports whether a request is for a volume of profiles.
func ForProfiles(m *wire.GetShard) bool { return m.Volume&ofProfiles != 0 }

// ProfileDisk is the Disk of a keeper of profiles.
type ProfileDisk struct {
	Shelf
	noAnnex
	Pages uint64 // as catchup.FoundingPages counts them
	// Whole returns the founding page of a height, if the validator has it whole.
	Whole func(height uint64) (*wire.Page, error)
}

func (d ProfileDisk) appendRun(data []byte, height, _ uint64) ([]byte, error) {
	page, err := d.Whole(height)
	if err != nil {
		return nil, err
	}
	return canon.Append(data, page), nil
}

// PageAt is the inverse of catchup.FoundingPage.
func PageAt(g *ledger.Genesis, height uint64) (_ wire.PageID, ok bool) {
	for p := range g.Processors {
		pages := catchup.FoundingPages(g.Processors[p : p+1])
		if height <= pages {
			return wire.PageID{Book: uint16(ledger.ProcessorID(p).Book()), Number: uint32(height - 1)}, height > 0
		}
		height -= pages
	}
	return wire.PageID{}, false
}

// Block implements Disk.
func (ProfileDisk) Block(uint64) (*proof.Block, error) { return nil, catchup.ErrGone }

// Holes implements Disk.
func (d ProfileDisk) Holes() []catchup.Span { return []catchup.Span{{First: 1, Last: d.Pages}} }

// Checkpoints implements Disk.
func (ProfileDisk) Checkpoints() []catchup.Span { return nil }

// Safe implements Disk.
func (d ProfileDisk) Safe() uint64 { return d.Pages }

// SetSafe implements Disk.
func (ProfileDisk) SetSafe(uint64) error { return nil }

// Drop implements Disk.
func (ProfileDisk) Drop(catchup.Span) error { return nil }

// noAnnex implements Annex for profiles. They are never whole, so there is nothing to drop.
type noAnnex struct{}

func (noAnnex) Extras(uint64) ([]Share, error)  { return nil, catchup.ErrGone }
func (noAnnex) PutExtras(uint64, []Share) error { return errors.ErrUnsupported }
func (noAnnex) OldestExtras() (uint64, bool)    { return 0, false }
func (noAnnex) DeleteExtras(uint64) error       { return nil }
func (noAnnex) Widened() uint64                 { return 0 }
func (noAnnex) SetWidened(uint64) error         { return nil }

// PagesInVolume returns how many pages make a volume, if each profile has so many bytes.
func (c Code) PagesInVolume(profileBytes int) int {
	return ceil(c.volumeBytes(), max(ledger.ProfilePage*profileBytes, runBytes))
}

// CodePages makes a volume of consecutive founding pages, and returns the shares of some places. The caller must set Previous.
func (c Code) CodePages(number, first uint64, pages []*wire.Page, places []int) (*Volume, []Share, error) {
	e := encoding{volume: &Volume{Number: number, Origin: 1, Last: first + uint64(len(pages)) - 1}}
	for i, page := range pages {
		e.volume.Runs = append(e.volume.Runs, Run{First: first + uint64(i), Offset: uint32(len(e.data))})
		if e.data = canon.Append(e.data, page); i == 0 {
			e.data = slices.Grow(e.data, (len(pages)-1)*len(e.data))
		}
	}
	e.volume.Size = uint32(len(e.data))
	bench, shares := workbench{Code: c}, make([]Share, len(places))
	for i, place := range places {
		shares[i].Index = uint16(c.dealtTo(number, place))
	}
	for {
		done, err := e.step(&bench)
		if err != nil {
			return nil, nil, err
		}
		for i := range shares {
			shares[i].Data = append(shares[i].Data, bench.pieces[shares[i].Index]...)
		}
		if done {
			return e.volume, shares, nil
		}
	}
}

// codePagesAfter makes again the volume of profiles that follows another, or the first. It returns nil without the whole pages.
func (k *Keeper) codePagesAfter(before *Volume) (*Volume, Share) {
	disk, ok := k.disk.(ProfileDisk)
	if !ok {
		return nil, Share{}
	}
	number, first, previous := uint64(0), uint64(1), canon.Hash{}
	if before != nil {
		number, first, previous = before.Number+1, before.Last+1, before.Hash()
	}
	var pages []*wire.Page
	for height, size := first, 1; len(pages) < size && height <= disk.Pages; height++ {
		page, err := disk.Whole(height)
		if err != nil {
			return nil, Share{}
		}
		pages, size = append(pages, page), k.code.PagesInVolume(len(page.Profiles[0]))
	}
	v, shares, err := k.code.CodePages(number, first, pages, []int{k.place})
	if err != nil {
		k.note("coding_failed", "volume %d: %v", number, err)
		return nil, Share{}
	}
	v.Previous = previous
	return v, shares[0]
}

// codeLastPages makes up for the last volumes of profiles, if too few others name them.
func (k *Keeper) codeLastPages(now time.Time) bool {
	if k.series != ofProfiles || k.last == nil || k.last.Last >= k.disk.Safe() || k.unsettled || now.Before(k.nextTry) {
		return false
	}
	if v, share := k.codePagesAfter(k.last); v != nil && k.put(v, share) {
		k.resume(v)
	} else {
		k.nextTry = now.Add(k.period)
	}
	return true
}

// Page is Block for a library of profiles.
func (l *Library) Page(height uint64, gathered *Gathering) (*wire.Page, *Gathering, error) {
	_, v := search(l.Disk, func(v *Volume) bool { return v.Last >= height })
	if v == nil || v.First() > height {
		return nil, nil, catchup.ErrGone
	}
	shards, _ := l.take(gathered)
	data, needed := l.assemble(shards, v, int(height-v.First()), 0)
	if needed != nil {
		return nil, needed, nil
	}
	page := new(wire.Page)
	return page, nil, canon.Decode(data, page)
}
