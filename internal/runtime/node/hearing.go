package node

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// hearingTime is for how long a start on a full disk waits for the archives.
const hearingTime = 10 * time.Second

// hearArchives implements store.Options.Archived.
func (n *node) hearArchives(disk catchup.Disk, newest *chain.Manifest) (below uint64) {
	books, err := newest.BooksUnder(n.setup.Founding, keys.BLS)
	if err != nil {
		n.log.Warn("the archives cannot be asked", "error", err)
		return 0
	}
	ctx, cancel := context.WithTimeout(n.ctx, hearingTime)
	answers := make(chan input)
	pool := mesh.NewPool(mesh.PoolOptions{
		Roster: books.Roster, Key: n.setup.Secrets.Private(), Addresses: n.setup.Addresses, Dial: n.options.Dial, Log: n.log,
		Receive: func(from ledger.ValidatorID, m wire.Message) {
			select {
			case answers <- input{from: wire.ToValidator(from), message: m}:
			case <-ctx.Done():
			}
		},
	})
	defer pool.Close()
	defer cancel() // first, so that no reader waits with an answer
	config := catchup.Config{Config: validator.Config{Scheme: keys.BLS}, Retention: n.setup.Retention}
	rand.Read(config.Nonce[:])
	for hearing := catchup.NewHearing(config, disk, books); ; {
		effects := hearing.Step()
		for _, event := range effects.Events {
			n.log.Info(event.Kind, "detail", event.Detail)
		}
		if effects.Keep.PruneBelow > 0 || hearing.Over() {
			return effects.Keep.PruneBelow
		}
		for _, e := range effects.Send {
			pool.Send(e.Message, ledger.ValidatorID(e.To.ID))
		}
		select {
		case in := <-answers:
			hearing.Receive(ledger.ValidatorID(in.from.ID), in.message)
		case <-ctx.Done():
			n.log.Warn("the disk is nearly full, and too few archives have answered")
			return 0
		}
	}
}
