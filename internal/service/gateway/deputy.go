package gateway

import (
	"cmp"
	"math/rand/v2"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/deputy"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/rotation"
)

type sealedIndex struct {
	*writer.MemoryIndex
	writer.SealKeeper
}

// openDeputy opens the client that takes dated keys while the gateway's own is learning. Its index is empty, but has the
// folder's last cursor and seal, so that it too submits nothing to a log that contradicts the folder.
func (g *gateway) openDeputy(keyFile *rotation.KeyFile, stored client.Cursor, seals writer.SealKeeper) (*client.Client, error) {
	landmark, err := g.loadLandmark()
	if err != nil {
		return nil, err
	}
	memoKeys, err := g.client.OwnMemoKeys()
	if err != nil {
		return nil, err
	}
	index := writer.NewMemoryIndex(rand.Uint64())
	if err := index.StartAt(stored); err != nil {
		return nil, err
	}
	key, next := keyFile.Signers()
	return client.Open(client.Options{
		Genesis: g.Genesis, Processor: g.Processor, Key: key, NextKey: next, Landmark: landmark, Addresses: g.Addresses, Dial: g.Dial,
		Index: sealedIndex{index, seals}, Horizon: min(cmp.Or(g.Horizon, deputy.Horizon), deputy.Horizon),
		MaxPending: g.MaxPending, Forward: g.Forward, Revocations: g.revoked, MemoKeys: memoKeys, Logger: g.Logger.With("client", "deputy"),
	})
}
