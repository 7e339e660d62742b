package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/runtime/mounted"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/messages"
)

// directoryEvery is how often the directory's file is read. A change counts once two readings agree.
const directoryEvery = time.Second

// directory is the last sound text of Config.DirectoryFile.
type directory struct {
	file     mounted.Watched
	watcher  sync.WaitGroup
	routes   atomic.Pointer[messages.Routes]
	unusable atomic.Bool
	finished bool // some sound text was known to have all its rows
}

func openDirectory(path string) (*directory, error) {
	d := &directory{file: mounted.Watched{File: mounted.File{Path: path}}}
	if d.routes.Store(new(messages.Routes)); path == "" {
		return d, nil
	}
	text, state, err := d.file.Read()
	if err == nil {
		_, err = d.take(text, state)
	}
	if err != nil {
		d.file.Close()
		return nil, fmt.Errorf("the directory %s: %w", path, err)
	}
	return d, nil
}

// close waits for the watcher, whose context must have ended.
func (d *directory) close() {
	d.watcher.Wait()
	d.file.Close()
}

func (d *directory) take(text string, state mounted.State) (changed bool, _ error) {
	hash, unfinished, had := fmt.Sprintf("%x", sha256.Sum256([]byte(text))), state == mounted.Unfinished, d.routes.Load()
	if hash == had.SHA256 {
		d.finished = d.finished || !unfinished
		d.routes.Store(&messages.Routes{Banks: had.Banks, SHA256: hash, Unfinished: had.Unfinished && unfinished})
		return false, nil
	}
	banks, err := iso20022.ParseDirectory([]byte(text))
	if err == nil && state != mounted.Whole {
		err = checkWhole(banks, had.Banks)
	}
	if err == nil {
		d.finished = d.finished || !unfinished
		d.routes.Store(&messages.Routes{Banks: banks, SHA256: hash, Unfinished: unfinished})
	} else if !unfinished {
		d.stopWaiting()
	}
	return err == nil, err
}

// stopWaiting is for a file that has become unusable. The last sound text has every bank of the last finished one, so it is as good.
// Without such a one it may be only half of the banks.
func (d *directory) stopWaiting() {
	if had := d.routes.Load(); d.finished && had.Unfinished {
		d.routes.Store(&messages.Routes{Banks: had.Banks, SHA256: had.SHA256})
	}
}

// checkWhole is for a text that may be that of a copy which has stalled at the end of any row. A bank that is missing from half
// a file would get a rejection that is final.
func checkWhole(banks, before iso20022.Directory) error {
	for bic := range before {
		if _, listed := banks[bic]; !listed {
			return fmt.Errorf("it lacks %s and was not seen to be renamed into place, so it may be only half written; "+
				"if it is whole, write it beside this file and rename it on this machine, or restart the gateway", bic)
		}
	}
	return nil
}

// watchDirectory takes up changes until ctx ends. While the file is unusable, payments go by its last sound text.
func (g *gateway) watchDirectory(ctx context.Context) {
	d, remind, remindOfWriter := g.directory, rate.Sometimes{Interval: remindEvery}, rate.Sometimes{Interval: remindEvery}
	if d.file.Path == "" {
		return
	}
	before, _, _ := d.file.Read()
	for tick := time.Tick(directoryEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		text, state, err := d.file.Read()
		if text != before {
			before = text
			continue
		}
		changed := false
		if err == nil {
			changed, err = d.take(text, state)
		} else {
			d.stopWaiting()
		}
		if d.unusable.Store(err != nil); err != nil {
			remind.Do(func() {
				g.Logger.Error("the directory is unusable, so payments are routed by its last sound text", "file", d.file.Path, "error", err)
			})
		} else if now := d.routes.Load(); changed {
			g.Logger.Info("the directory has changed", "banks", len(now.Banks), "sha256", now.SHA256)
		}
		if d.routes.Load().Unfinished {
			remindOfWriter.Do(func() {
				g.Logger.Warn("the directory may still be being written, so payments for banks that it lacks stay pending", "file", d.file.Path)
			})
		}
	}
}
