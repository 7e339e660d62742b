package api

import "github.com/tidewater-ledger/tidewater/ledger"

// Participants answers GET /v1/participants.
type Participants struct {
	Participants []Participant `json:"participants" doc:"Every processor, by number. The clearing authority is not listed."`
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
