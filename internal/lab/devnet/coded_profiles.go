package devnet

import (
	"runtime"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// codeProfiles gives each disk its shares of some pages, in place of the pages, and puts their hashes into genesis.
// Every host codes all of them, since each descriptor has the hash of every shard.
func codeProfiles(g *ledger.Genesis, profileBytes int, ids []wire.PageID, owners []ledger.ValidatorID, disks []*store.Store) error {
	code, _ := shares.CodeOf(g)
	all, places := shares.Places(ledger.NewRoster(g)), make([]int, len(owners))
	for i, id := range owners {
		places[i] = slices.Index(all, id)
	}
	size, number := code.PagesInVolume(profileBytes), 0
	var previous canon.Hash
	for batch := range slices.Chunk(slices.Collect(slices.Chunk(ids, size)), runtime.GOMAXPROCS(0)) {
		volumes, held := make([]*shares.Volume, len(batch)), make([][]shares.Share, len(batch))
		err := each(len(batch), func(i int) (err error) {
			var pages []*wire.Page
			for _, id := range batch[i] {
				p := &g.Processors[ledger.BookOwner(int(id.Book))]
				pages = append(pages, ProfilePage(id, p.Accounts, profileBytes))
				p.Profiles[id.Number] = pages[len(pages)-1].Hash()
			}
			if volumes[i] = new(shares.Volume); len(disks) > 0 { // a host that only sends load needs just the hashes
				volumes[i], held[i], err = code.CodePages(uint64(number+i), uint64((number+i)*size+1), pages, places)
			}
			return err
		})
		for i := 0; i < len(batch) && err == nil; i++ {
			volumes[i].Previous = previous
			previous, number = volumes[i].Hash(), number+1
			err = each(len(disks), func(d int) error { return disks[d].ProfileShelf().PutVolume(volumes[i], held[i][d]) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}
