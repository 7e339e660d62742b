package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/keys"
)

// Restored says how far a copy of a validator's folder reaches by itself.
type Restored struct {
	Height   uint64    `json:"height"`
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
}

// MarkRestored records that the data folder is a copy, which may lack votes. An old copy looks intact, so after a blackout
// a quorum of unmarked ones would seal a second log.
func MarkRestored(setup *config.Setup, log *slog.Logger) (_ Restored, err error) {
	if _, err := os.Stat(filepath.Join(setup.DataDir, "log")); err != nil {
		return Restored{}, fmt.Errorf("%s is not a copy of a validator's folder: %w", setup.DataDir, err)
	}
	disk, err := store.Open(setup.DataDir, store.Options{Owner: &setup.ID, Log: log})
	if err != nil {
		return Restored{}, err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	state, _, err := disk.Load(setup.Founding, keys.BLS)
	if err != nil {
		return Restored{}, fmt.Errorf("loading %s: %w", setup.DataDir, err)
	}
	reached := Restored{state.Height(), state.Books().Position, time.Unix(0, state.Time()).UTC()}
	return reached, errors.Join(disk.Append(new(wal.Lost)), disk.Flush())
}
