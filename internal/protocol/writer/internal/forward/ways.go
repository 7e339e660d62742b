package forward

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file chooses the validators through which messages go. One passes a message only to the Writers that are connected to it.

// chooseWays keeps to the same ones while it can, since one connection keeps its order.
func (f *Forwarder) chooseWays() {
	leaders := f.leaders()
	serves := func(id ledger.ValidatorID) bool {
		return slices.Contains(leaders, id) || len(leaders) == 0 && !f.Peers.Down(id)
	}
	if slices.ContainsFunc(f.via, serves) {
		return
	}
	if f.retried != f.sentIn {
		f.suspects = nil
	}
	f.via = f.ways(f.suspects)
	secret := f.env.Secret()
	f.self = ledger.Nonce(secret[:]) // or later messages could overtake those on the old way, and shut them out
}

// ways returns one leader, since every Writer connects to those, and if it can one that is not suspected. If none is in reach, or
// a way has failed, it adds the sources, which this Writer is known to reach. The recipient takes the first copy of a message.
func (f *Forwarder) ways(suspects []ledger.ValidatorID) (ways []ledger.ValidatorID) {
	leaders := slices.DeleteFunc(f.leaders(), func(id ledger.ValidatorID) bool { return slices.Contains(suspects, id) })
	if len(leaders) == 0 {
		leaders = f.leaders()
	}
	if len(leaders) > 0 {
		ways = append(ways, leaders[f.env.Random.IntN(len(leaders))])
	}
	if len(leaders) == 0 || len(suspects) > 0 {
		ways = append(ways, f.Sources.IDs()...)
	}
	slices.Sort(ways)
	return slices.Compact(ways)
}

func (f *Forwarder) leaders() []ledger.ValidatorID {
	return slices.DeleteFunc(f.Routes.Leaders(), f.Peers.Down)
}

func (f *Forwarder) post(m *wire.Forward, ways []ledger.ValidatorID) {
	for _, id := range ways {
		f.env.Send(id, m)
	}
}
