package api

import "github.com/tidewater-ledger/tidewater/ledger"

// CatchUpPath is the call that answers with a Present.
const CatchUpPath = "/v1/catch-up"

// Present parts what was logged before a call from what is submitted after it.
type Present struct {
	Processor ledger.ProcessorID `json:"processor"`
	Position  uint64             `json:"position" doc:"Every entry that was logged before the call is at or below it, and every entry that is first submitted afterwards is above."`
	Limits    *TokenLimits       `json:"token_limits,omitzero" doc:"Those of the calling token, if it has any."`
}
