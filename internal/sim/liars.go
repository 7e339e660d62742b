package sim

import "github.com/tidewater-ledger/tidewater/internal/wire"

// lie stands between an honest core and the network. Either function may be nil.
type lie struct {
	hear func(from wire.Peer, m wire.Message) wire.Message // what the core gets instead, or nil
	say  func(wire.Envelope)                               // sends whatever it likes instead
}
