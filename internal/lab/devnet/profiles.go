package devnet

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ProfilePage returns a page of the profiles that a test network is founded with, for a processor with so many
// accounts. They are random text, and depend on nothing but the arguments.
func ProfilePage(id wire.PageID, accounts uint32, profileBytes int) *wire.Page {
	size := int(min(accounts-id.First(), ledger.ProfilePage)) * profileBytes
	random := make([]byte, (size+3)/4*3)
	_, _ = rand.NewChaCha8(canon.SumOf("test profiles", &id)).Read(random)
	text := base64.RawURLEncoding.AppendEncode(nil, random)[:size]
	return wire.NewPage(id, slices.Collect(slices.Chunk(text, profileBytes)))
}

func firstPage(processor int) wire.PageID {
	return wire.PageID{Book: uint16(ledger.ProcessorID(processor).Book())}
}

// importProfiles gives every account a profile: its hash goes into genesis, and its text onto the disk of each owner.
// If they are to be coded, a disk gets only its shares of the full pages.
func importProfiles(g *ledger.Genesis, profileBytes int, coded bool, owners []ledger.ValidatorID, folders []string) (err error) {
	if profileBytes == 0 {
		return nil
	}
	var disks []*store.Store
	defer func() { err = errors.Join(err, each(len(disks), func(i int) error { return disks[i].Close() })) }()
	for i, folder := range folders {
		disk, err := store.Open(folder, store.Options{Owner: &owners[i]})
		if err != nil {
			return err
		}
		disks = append(disks, disk)
	}
	if err := checkRoom(g, coded, disks); err != nil {
		return err
	}
	if coded {
		var full []wire.PageID
		for i := range g.Processors {
			for id, p := firstPage(i), &g.Processors[i]; id.First()+ledger.ProfilePage <= p.Accounts; id.Number++ {
				full, p.Profiles = append(full, id), append(p.Profiles, canon.Hash{})
			}
		}
		if err := codeProfiles(g, profileBytes, full, owners, disks); err != nil {
			return err
		}
	}
	return each(len(g.Processors), func(i int) error {
		id, p := firstPage(i), &g.Processors[i]
		for id.Number = uint32(len(p.Profiles)); id.First() < p.Accounts; id.Number++ {
			page := ProfilePage(id, p.Accounts, profileBytes)
			p.Profiles = append(p.Profiles, page.Hash())
			for _, disk := range disks {
				if err := disk.Keep(catchup.Keep{Pages: []*wire.Page{page}}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// checkRoom refuses to fill the device that the disks share. A profile takes the room of the largest.
func checkRoom(g *ledger.Genesis, coded bool, disks []*store.Store) error {
	if len(disks) == 0 {
		return nil
	}
	var need uint64
	for _, p := range g.Processors {
		need += uint64(len(disks)) * uint64(p.Accounts) * ledger.MaxProfile
	}
	if code, _ := shares.CodeOf(g); coded {
		need /= uint64(code.Needed)
	}
	free, _, err := disks[0].Space()
	if err == nil && need > free {
		err = fmt.Errorf("%w: the profiles of %d validators need %d MB, and the disk has %d MB free", ErrShape, len(disks), need/1e6, free/1e6)
	}
	return err
}

// profileBytesOf finds the size of profile that a test network was founded with, by the hash of its first page.
func profileBytesOf(g *ledger.Genesis) int64 {
	p := &g.Processors[0]
	for size := ledger.MaxProfile; size > 0 && len(p.Profiles) > 0; size-- {
		if ProfilePage(firstPage(0), p.Accounts, size).Hash() == p.Profiles[0] {
			return int64(size)
		}
	}
	return 0
}
