package api

import "github.com/tidewater-ledger/tidewater/ledger"

// Participants answers GET /v1/participants.
type Participants struct {
	Participants []Participant `json:"participants" doc:"Every processor, by number. The clearing authority is not listed."`
	Limits       Limits        `json:"limits" doc:"Your own. One that is not set is left out. A change is in force at once, but shows here up to two epochs later."`
	Position     uint64        `json:"position" doc:"The position of the log that the list is true of."`
}

// Participant is one of the network's processors.
type Participant struct {
	Processor ledger.ProcessorID `json:"processor"`
	Name      string             `json:"name"`
	Suspended bool               `json:"suspended" doc:"Before protocol 6, this follows a change by up to two epochs."`
	Total     *ledger.Money      `json:"total,omitzero" doc:"The sum of its balances. Only the clearing authority gets it, from protocol 6 on."`
	Held      *ledger.Money      `json:"held,omitzero" doc:"The sum of the open holds on its accounts, likewise."`
}

// Limits are those that the operators have set for a processor. One that is not set is left out.
type Limits struct {
	LargestPayment int64 `json:"largest_payment,string,omitzero" doc:"Of one transfer or hold, in minor units."`
	DailyOutflow   int64 `json:"daily_outflow,string,omitzero" doc:"Of the transfers and holds to other processors in a day of UTC."`
	DailyIssue     int64 `json:"daily_issue,string,omitzero" doc:"Of what the clearing authority issues in such a day."`
}
