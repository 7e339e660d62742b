package anchors

import (
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// ForkIn returns where a data folder keeps the proof that two logs have been sealed.
func ForkIn(folder string) string { return filepath.Join(folder, "two-logs.json") }

// KeepFork saves that proof.
func KeepFork(folder string, fork *chain.Fork) error {
	return durable.WriteJSON(ForkIn(folder), fork, 0o644)
}
