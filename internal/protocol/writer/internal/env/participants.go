package env

import "github.com/tidewater-ledger/tidewater/ledger"

// Participants are the processors at one position, by ID. The authority is not among them.
type Participants struct {
	Position     uint64
	Participants []Participant
}

// Participant is one processor.
type Participant struct {
	Processor ledger.ProcessorID
	Name      string
	Suspended bool
	// Total is the sum of its accounts' available balances, and Held that of the open holds on them. They are nil unless the
	// authority asks, under protocol 6 or later.
	Total, Held *ledger.Money
}
