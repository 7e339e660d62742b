package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// keyReaders are the flags whose file may hold a key. A certificate often shares its file with one.
var keyReaders = []string{"key", "key-file", "tls-key", "tls-cert", "tls-client-ca", "client-key", "client-cert", "ca"}

// outputs are the flags whose file is written without being read first. None may name a genesis.
var outputs = []string{"out", "results", "result", "report", "receipts", "access-log", "history", "entries", "changes", "balances", "flows", "raw"}

// largestGenesis keeps a long export from being read into memory.
const largestGenesis = 16 << 20

// spareKeys refuses a key as the FILE of any other flag, before the command can write to it.
func spareKeys(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		path, isText := flag.Target.Interface().(string)
		if !isText || flag.PlaceHolder != "FILE" || slices.Contains(keyReaders, flag.Name) {
			continue
		}
		if slices.Contains(outputs, flag.Name) && parsed.Selected().Name != "genesis" && isGenesis(path) {
			return usagef("--%s: %s is a network's genesis, and is left as it is; name another file", flag.Name, path)
		}
		switch err := durable.SpareKey(path); {
		case errors.Is(err, durable.ErrKey):
			return usagef("--%s: %w; name another file", flag.Name, err)
		case err != nil && !errors.Is(err, fs.ErrPermission): // another user's key cannot be opened for writing either
			return fmt.Errorf("--%s: %w", flag.Name, err)
		}
	}
	return nil
}

func isGenesis(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() > largestGenesis {
		return false
	}
	_, err := config.LoadGenesis(path)
	return err == nil
}
