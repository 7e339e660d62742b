package forward

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file is the holder's side. While the fleet keeps its guests waiting, it says so with a Forward that has no entries. The
// others then know that they would do no better. A holder that is dead, or has lost a message, says nothing.

// hosted stands for one Forward, by its first and last keys.
type hosted struct {
	keys [2]ledger.Key
	at   time.Time
}

func (f *Forwarder) host(m *wire.Forward) {
	last, known := f.heard[m.Sender]
	if m.Number <= last || !known && len(f.heard) >= mostSenders || !f.hasSecret() {
		return
	}
	entries, genuine := f.secrets.open(m, f.env.Config.Processor)
	if !genuine || len(entries) == 0 {
		return
	}
	f.heard[m.Sender] = m.Number
	f.Pending.Host(entries)
	if len(f.hosted) < mostUnlogged {
		f.hosted = append(f.hosted, hosted{[2]ledger.Key{entries[0].Key, entries[len(entries)-1].Key}, f.env.Now})
	}
}

// reassure sends that word once in each Unit, each time through another leader.
func (f *Forwarder) reassure() {
	for len(f.hosted) > 0 && !slices.ContainsFunc(f.hosted[0].keys[:], f.Pending.Has) {
		f.hosted = f.hosted[1:]
	}
	if len(f.hosted) == 0 || !f.env.Await(f.hosted[0].at.Add(f.env.Unit)) || !f.env.Await(f.sentAt.Add(f.env.Unit)) {
		return
	}
	f.sentAt, f.number = f.env.Now, f.number+1
	f.env.WakeAfter(f.env.Unit)
	m := &wire.Forward{Generation: f.generation(), Sender: f.self, Number: f.number}
	if f.hasSecret() && f.secrets.seal(m, new(letter)) {
		f.post(m, f.ways(nil))
	}
}
