package ledger

import "github.com/tidewater-ledger/tidewater/keys"

// Condition is for an entry that may have been submitted under other keys, because those are derived from a secret that changes.
// The client checks it whenever it checks the entry's own key. Validators never see it.
type Condition struct {
	// Free are those other keys. If one is logged, the entry is not, and its result is a Conflict with that key and its position.
	Free []Key
	// Shared, if not zero, is the key of a claim that begins the chain. If another has taken that, the rest goes without it.
	Shared Key
	// Era is the one for which Free is complete. In any other, the entry gets a Conflict without a position.
	Era Era
}

// Era lasts for as long as the log keeps its protocol, and a processor its long-term key.
type Era struct {
	Protocol Protocol
	Key      keys.Public
}
