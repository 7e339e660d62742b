package forward

import (
	"encoding/binary"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// A writer that dies cannot know whether a standby went on. So each standby with a folder keeps telling the writer that it runs, and the
// writer's word after a gap names those folders. A beacon is an empty Forward of the zeroth generation, which has no holder. Its Sender is
// the folder, whether its client is the writer and that folder's run, and its Number the time of that client's last header.

const (
	// beaconEvery is in the log's time.
	beaconEvery = 400 * time.Millisecond
	// oldestBeacon bounds how long a validator that repeats one can keep a standby alive.
	oldestBeacon = 10 * time.Second
	// These bytes of a Sender follow the folder.
	writesAt, runAt = 4, 5
)

type beacons struct {
	secrets secrets
	sentAt  int64
	sent    int
}

// Announce tells the processor's other clients that a folder's runs. It takes another two leaders each time.
func (f *Forwarder) Announce(folder wire.FolderID, run uint32) {
	b, now := &f.beacons, f.Head.Cursor().Time
	if now-b.sentAt < int64(beaconEvery) || !b.secrets.derive(f.env, 0, f.Generation.LongTerm()) {
		return
	}
	m := &wire.Forward{Number: uint64(now)}
	binary.BigEndian.PutUint32(m.Sender[:], uint32(folder))
	binary.BigEndian.PutUint32(m.Sender[runAt:], run)
	if f.Generation.Held() {
		m.Sender[writesAt] = 1
	}
	b.secrets.seal(m, new(letter))
	b.sentAt = now
	leaders := f.leaders()
	for range min(len(leaders), 2) {
		b.sent++
		f.env.Send(leaders[b.sent%len(leaders)], m)
	}
}

// Beacon is what another client has announced.
type Beacon struct {
	Folder wire.FolderID
	Run    uint32
	Writes bool
	Time   int64
}

// Announced returns a recent and genuine beacon, or the zero one.
func (f *Forwarder) Announced(m *wire.Forward) Beacon {
	b := &f.beacons
	if m.Generation != 0 || len(m.Text) > emptyText || int64(m.Number) < f.Head.Cursor().Time-int64(oldestBeacon) ||
		!b.secrets.derive(f.env, 0, f.Generation.LongTerm()) {
		return Beacon{}
	}
	if _, genuine := b.secrets.open(m, f.env.Config.Processor); !genuine {
		return Beacon{}
	}
	return Beacon{wire.FolderID(binary.BigEndian.Uint32(m.Sender[:])), binary.BigEndian.Uint32(m.Sender[runAt:]), m.Sender[writesAt] != 0, int64(m.Number)}
}
