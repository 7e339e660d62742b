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
	_, missing := os.Stat(filepath.Join(setup.DataDir, "log"))
	unmarked := n.writeArrival(arrival{date: time.Now().Unix()}) // which outlasts a folder that is then refused, or emptied
	switch {
	case missing != nil && unmarked != nil:
		return Restored{}, fmt.Errorf("%s is not a copy of a validator's folder, and the machine is NOT marked either: %s; "+
			"run this again with the service's TIDEWATER_ROSTER_FILE", setup.DataDir, unmarked.Error())
	case missing != nil:
		return Restored{}, fmt.Errorf("%s is not a copy of a validator's folder: %w; only the machine is marked, so it begins no earlier restart order", setup.DataDir, missing)
	case unmarked != nil:
		log.Warn("the machine is NOT marked, so run this again with the service's TIDEWATER_ROSTER_FILE if you start it on another folder", "error", unmarked)
	}
	defer func() { err = errors.Join(err, keepOwner(setup.DataDir)) }()
	state, err := n.openFolder(store.Options{}, "its operator says so")
	if err != nil {
		return Restored{}, err
	}
	return Restored{state.Height(), state.Books().Position, time.Unix(0, state.Time()).UTC()}, n.store.Close()
}
