package env

import (
	"cmp"
	"fmt"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Grievance is why a validator complains of a leader. It is empty if there is no reason to.
type Grievance string

// Replacement describes a change of leader for the log.
func (g Grievance) Replacement(old, next ledger.ValidatorID) string {
	return fmt.Sprintf("validator %d replaces %d, since %s", next, old, cmp.Or(g, "others have complained"))
}
