package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// shownFile has what each witness showed last. A console without a key verifies no seal, so this is all that it can carry over a restart.
type shownFile struct {
	mu      sync.Mutex
	byPort  map[string]landmark
	failing bool
}

// portName names a status port of this network, without any password that its URL has.
func (c *Console) portName(target int) string {
	sum := canon.Sum("status port", c.founding.Network[:], []byte(redacted(c.urls[target])))
	return fmt.Sprintf("%x", sum[:16])
}

// recallShown has the witnesses go on from an earlier run.
func (c *Console) recallShown() error {
	c.shown.byPort = map[string]landmark{}
	text, err := os.ReadFile(c.config.ShownFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved map[string]landmark
	if json.Unmarshal(text, &saved) != nil {
		saved = nil // it is damaged
	}
	for range len(c.witnesses) {
		w := <-c.witnesses
		w.shown = saved[c.portName(w.target)]
		c.shown.byPort[c.portName(w.target)] = w.shown
		c.witnesses <- w
	}
	return nil
}

func (c *Console) keepShown(w witness) {
	f, path, name := &c.shown, c.config.ShownFile, c.portName(w.target)
	f.mu.Lock()
	defer f.mu.Unlock()
	if path == "" || f.byPort[name].Height == w.shown.Height {
		return
	}
	f.byPort[name] = w.shown
	err := durable.MkdirAll(filepath.Dir(path), 0o700)
	if err == nil {
		err = durable.WriteJSON(path, f.byPort, 0o600)
	}
	if err != nil && !f.failing {
		c.config.Logger.Warn("what validators have shown cannot be saved, so after a restart a second log might pass unnoticed", "error", err)
	}
	f.failing = err != nil
}
