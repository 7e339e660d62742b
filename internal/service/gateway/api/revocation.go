package api

import "github.com/tidewater-ledger/tidewater/ledger"

// RevocationsPath is the call that revokes a token in the log.
const RevocationsPath = "/v1/revocations"

// Revocation is its body.
type Revocation struct {
	TokenID   string              `json:"token_id" doc:"The first 12 hexadecimal digits of the hash that the token file has, or of the token's SHA-256 hash. Those differ for a token with limits, and a gateway then knows it only by the first."`
	Processor *ledger.ProcessorID `json:"processor,omitzero" doc:"Whose token it is. Without this, the gateway must know the token."`
}

// Revoked is its answer.
type Revoked struct {
	Position uint64 `json:"position" doc:"Nothing that was submitted with the token is logged after it."`
}
