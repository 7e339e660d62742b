package follow

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
)

// A standby counts as stopped once the log has gone on for so long, and for so many blocks, without its beacon. A blackout then does not wait for it.
const (
	standbyTime   = 2500 * time.Millisecond
	standbyBlocks = 2
)

// standby is another client of the processor, with the Writer's last header when that was heard.
type standby struct {
	folder wire.FolderID
	height uint64
	time   int64
}

type watching struct {
	standbys []standby
	since    int64 // the time of this run's first live header
	drawn    uint32
}

// OnStandby takes the folder of another client that runs. Zero is none.
func (w *Witness) OnStandby(folder wire.FolderID) {
	if folder == 0 || folder == w.sighting().Folder {
		return
	}
	heard := standby{folder, w.head.cursor.Height, w.head.cursor.Time}
	if i := slices.IndexFunc(w.standbys, func(s standby) bool { return s.folder == folder }); i >= 0 {
		w.standbys[i] = heard
	} else {
		w.standbys = append(w.standbys, heard)
	}
}

// addCompany gives a sighting the standbys that still run, and a folder its ID. A client that keeps nothing has none, and nobody waits for it.
func (w *Witness) addCompany(seen *env.Sighting) {
	if w.since == 0 {
		w.since = w.head.cursor.Time
		for _, folder := range seen.Standbys {
			w.OnStandby(folder)
		}
	}
	at := &w.head.cursor
	w.standbys = slices.DeleteFunc(w.standbys, func(s standby) bool { return at.Height > s.height+standbyBlocks && at.Time > s.time+int64(standbyTime) })
	var folders []wire.FolderID
	for _, s := range w.standbys {
		folders = append(folders, s.folder)
	}
	seen.Standbys = wire.StandbysOf(folders)
	if seen.Folder == 0 && w.keeper != nil {
		seen.Folder = wire.FolderID(w.draw("folder"))
	}
	if seen.Run == 0 {
		seen.Run = w.draw("run")
	}
}

// draw gives another number each time, since a folder must not get back the ID that it has given up to its clone.
func (w *Witness) draw(what string) uint32 {
	w.drawn++
	drawn := canon.Sum(what, w.env.Config.Seed[:], binary.BigEndian.AppendUint32(nil, w.drawn))
	return binary.BigEndian.Uint32(drawn[:]) | 1
}

// OnNamesake takes the run and the time of a standby's beacon that has this folder's ID. One from before this run may be its own.
func (w *Witness) OnNamesake(run uint32, time int64) {
	if seen := w.sighting(); w.since != 0 && time > w.since && run != seen.Run && seen.Run != 0 {
		seen.Folder = 0
		w.note(seen)
	}
}

// Folder returns the ID of the Writer's folder, or zero, its run, and whether another client has become the writer since that last was.
func (w *Witness) Folder() (id wire.FolderID, run uint32, deposed bool) {
	seen := w.sighting()
	return seen.Folder, seen.Run, seen.Generation != w.head.cursor.Tip.Generation
}

// Disown follows the news that the folder is a clone of the writer's. It has seen nothing as the writer, and needs an ID of its own.
func (w *Witness) Disown() { w.note(env.Sighting{}) }
