package api

// CheckedReturn answers GET /v1/returns/{position}.
type CheckedReturn struct {
	Position         uint64 `json:"position"`
	Returns          uint64 `json:"returns,omitzero" doc:"The position of the payment that the event truly gives back. Without this and unchecked_returns, it is no return."`
	UncheckedReturns uint64 `json:"unchecked_returns,omitzero" doc:"In place of returns, if every validator has pruned the blocks that would tell."`
}
