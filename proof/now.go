package proof

import (
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This is the package's only use of the clock. The protocol never calls it.

// Verify checks the receipt against the founding roster, which genesis alone gives. Once genesis is older than the trust period
// the error is ErrExpired, and it takes Trust.Verify with a recent Anchor.
func (r *Receipt) Verify(scheme keys.Scheme, founding *ledger.Roster) error {
	return TrustGenesis(founding).Verify(scheme, r, time.Now())
}
