package shares

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Salvage reads blocks from the shares on some disks, with no fleet to ask. Only those disks vouch for the descriptors, so the
// caller must prove each block.
type Salvage struct {
	library Library
	disks   []Disk
	short   canon.Hash // the last volume that could not be decoded
}

// NewSalvage goes by one disk's descriptors, and takes the shares of all.
func (c Code) NewSalvage(described Disk, all []Disk) *Salvage {
	return &Salvage{library: Library{Code: c, Disk: described}, disks: all}
}

// Block returns an error that wraps catchup.ErrGone if the disks have too few shares of it.
func (s *Salvage) Block(height uint64) (*proof.Block, error) {
	b, g, err := s.library.Block(height, nil)
	if g == nil {
		return b, err
	}
	if err := s.fill(g); err != nil {
		return nil, fmt.Errorf("volume %d: %w", g.number, err)
	}
	b, _, err = s.library.Block(height, g)
	return b, err
}

// fill gives a gathering all of its volume's plain shards.
func (s *Salvage) fill(g *Gathering) (err error) {
	v, code := g.volume, s.library.Code
	if len(v.Hashes) != code.Shards || v.Hash() == s.short {
		return catchup.ErrGone
	}
	failure := catchup.ErrGone
	for _, disk := range s.disks {
		if share, err := disk.Share(v); unread(err) {
			failure = err
		} else if err == nil && v.names(share) {
			g.shards[int(share.Index)] = share.Data
		}
	}
	if len(g.shards) < code.Needed {
		s.short = v.Hash()
		return failure
	}
	g.wanted = code.plain()
	for done := false; !done; {
		done, err = g.Decode()
	}
	return err
}
