package shares

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Salvage reads blocks from the shares on some disks, with no fleet to ask. Only those disks vouch for the descriptors, so the
// caller must prove each block. Disks that have the same descriptor share the work and the memory.
type Salvage struct {
	code    Code
	disks   []Disk
	last    []described // by each disk
	decoded []*salvaged
}

type described struct {
	volume *Volume
	hash   canon.Hash
}

// salvaged is one volume.
type salvaged struct {
	library Library
	hash    canon.Hash
	failure error
}

// maxSalvaged allows for two logs, and for going back over a volume's end.
const maxSalvaged = 4

// NewSalvage takes the shares of all the disks.
func (c Code) NewSalvage(disks []Disk) *Salvage {
	return &Salvage{code: c, disks: disks, last: make([]described, len(disks))}
}

// Block goes by the descriptors of one of the disks. Its error wraps catchup.ErrGone if they have too few shares of the block.
func (s *Salvage) Block(disk int, height uint64) (*proof.Block, error) {
	one, err := s.volumeOf(disk, height)
	if err != nil {
		return nil, err
	} else if one.failure != nil {
		return nil, one.failure
	}
	b, g, err := one.library.Block(height, nil)
	if g == nil {
		return b, err
	}
	if err := s.fill(g); err != nil {
		one.failure = fmt.Errorf("volume %d: %w", g.number, err)
		return nil, one.failure
	}
	b, _, err = one.library.Block(height, g)
	return b, err
}

func (s *Salvage) volumeOf(disk int, height uint64) (*salvaged, error) {
	last := &s.last[disk]
	if last.volume == nil || height < last.volume.First() || height > last.volume.Last {
		shelf := s.disks[disk]
		short, v := search(shelf, func(v *Volume) bool { return v.Last >= height })
		if v == nil {
			return nil, absence(shelf.Volumes() == 0 || short != nil && short.Number+1 == shelf.Volumes())
		} else if v.First() > height {
			return nil, absence(v.Number == 0)
		}
		*last = described{v, v.Hash()}
	}
	if i := slices.IndexFunc(s.decoded, func(one *salvaged) bool { return one.hash == last.hash }); i >= 0 {
		return s.decoded[i], nil
	}
	one := &salvaged{library: Library{Code: s.code, Disk: s.disks[disk]}, hash: last.hash}
	s.decoded = append(slices.Delete(s.decoded, 0, max(0, len(s.decoded)+1-maxSalvaged)), one)
	return one, nil
}

// fill gives a gathering all of its volume's plain shards.
func (s *Salvage) fill(g *Gathering) (err error) {
	v, code := g.volume, s.code
	if len(v.Hashes) != code.Shards {
		return catchup.ErrGone
	}
	failure := catchup.ErrGone
	for i := 0; i < len(s.disks) && len(g.shards) < code.Needed; i++ {
		share, err := s.disks[i].Share(v)
		extras, errExtras := s.disks[i].Extras(v.Number)
		if unread(err) {
			failure = err
		} else if unread(errExtras) {
			failure = errExtras
		}
		for _, share := range append(slices.Clip(extras), share) {
			if v.names(share) {
				g.shards[int(share.Index)] = share.Data
			}
		}
	}
	if len(g.shards) < code.Needed {
		return failure
	}
	g.wanted = code.plain()
	for done := false; !done; {
		done, err = g.Decode()
	}
	return err
}
