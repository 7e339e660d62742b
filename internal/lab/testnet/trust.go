package testnet

import (
	"time"

	"github.com/tidewater-ledger/tidewater/proof"
)

// Trust vouches for the founding roster, as of now.
func (n *Network) Trust() proof.Trust { return proof.Trust{Roster: n.Roster, AsOf: time.Now()} }

// Verify checks a receipt as one who trusts the founding roster does.
func (n *Network) Verify(r *proof.Receipt) error { return n.Trust().Verify(n.Scheme, r, time.Now()) }
