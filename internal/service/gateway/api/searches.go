package api

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Payments is one page of the payments that have a reference, or a UETR.
type Payments struct {
	Results   []Payment `json:"results" doc:"By position. A rejected transfer has paid nothing, and is left out."`
	NextAfter uint64    `json:"next_after" doc:"The page is complete up to this position. Give it as after to read on."`
	More      bool      `json:"more" doc:"Whether there may be further payments already."`
}

// Payment is a payment that the processor has sent or received.
type Payment struct {
	Event
	Status Status `json:"status" enum:"committed"`
	End    *Event `json:"end,omitzero" doc:"For a hold that has ended, its acceptance, refusal or lapse."`
}

// NetPositions is what the processor and each other one have paid each other in a period.
type NetPositions struct {
	Counterparties []Counterparty `json:"counterparties" doc:"By number. One with no payment either way is left out."`
	Position       uint64         `json:"position" doc:"The sums have every payment of the period up to this position, and none after it."`
	AsOf           time.Time      `json:"as_of" doc:"The log's time there. For a period that is over, it is no earlier than its end."`
}

// Counterparty has sums of posted transfers and accepted holds, in minor units. They may be beyond 64 bits.
type Counterparty struct {
	Processor ledger.ProcessorID `json:"processor"`
	Sent      ledger.Money       `json:"sent"`
	Received  ledger.Money       `json:"received"`
	Net       ledger.Money       `json:"net" doc:"Received less sent."`
}

// Settlement is what all processors have paid one another in a period.
type Settlement struct {
	Processors []Counterparty `json:"processors" doc:"What each has sent to all others, and received from them. The nets add up to zero."`
	Pairs      []Pair         `json:"pairs"`
	Position   uint64         `json:"position" doc:"The sums have every payment of the period up to this position, and none after it."`
	AsOf       time.Time      `json:"as_of" doc:"The log's time there. The sums are final once it has reached the period's end."`
}

// Pair is what two processors have paid each other.
type Pair struct {
	Payer    ledger.ProcessorID `json:"payer" doc:"The one that has sent at least as much."`
	Payee    ledger.ProcessorID `json:"payee"`
	Sent     ledger.Money       `json:"sent"`
	Returned ledger.Money       `json:"returned" doc:"All that went the other way."`
	Net      ledger.Money       `json:"net" doc:"Sent less returned."`
}
