package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
)

// Restored says how far a copy of a validator's folder reaches by itself.
type Restored struct {
	Height   uint64    `json:"height"`
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
}

// MarkRestored records that the data folder may lack votes. A start finds that out by itself, unless the whole machine was set back.
func MarkRestored(setup *config.Setup, log *slog.Logger) (_ Restored, err error) {
	n := &node{setup: setup, log: log}
	if _, err := os.Stat(filepath.Join(setup.DataDir, "log")); err != nil {
		if err := n.writeArrival(arrival{date: time.Now().Unix()}); err != nil { // the machine may have been set back even so
			return Restored{}, fmt.Errorf("%s is not a copy of a validator's folder, and the machine is NOT marked either: %s; "+
				"run this again with the service's TIDEWATER_ROSTER_FILE", setup.DataDir, err.Error())
		}
		return Restored{}, fmt.Errorf("%s is not a copy of a validator's folder: %w; only the machine is marked, so it begins no earlier restart order", setup.DataDir, err)
	}
	defer func() { err = errors.Join(err, keepOwner(setup.DataDir)) }()
	state, err := n.openFolder(store.Options{}, "its operator says so")
	if err != nil {
		return Restored{}, err
	}
	return Restored{state.Height(), state.Books().Position, time.Unix(0, state.Time()).UTC()}, n.store.Close()
}
