package node

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/proof"
)

// meteredDisk has as much room as a test says.
type meteredDisk struct {
	vfs.FS
	free uint64
}

func (d *meteredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 1000 << 30}, nil
}

func watched(t *testing.T) (n *node, log *bytes.Buffer, disk *meteredDisk) {
	network := testnet.New(testnet.Shape{})
	state := chain.New(network.Roster, network.Scheme)
	log, disk = new(bytes.Buffer), &meteredDisk{FS: vfs.NewMem()}
	n = &node{setup: new(config.Setup), log: slog.New(slog.NewTextHandler(log, nil)), feed: newFeed(state, proof.Trust{})}
	n.status.Store(new(Status))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	n.mesh = mesh.New(mesh.Options{Key: network.Identities[0], Books: state.Books(), Listener: listener})
	t.Cleanup(n.mesh.Close)
	n.store, err = store.Open("/data", store.Options{FS: testdisk.Of(disk)})
	must(t, err)
	t.Cleanup(func() { n.store.Close() })
	return n, log, disk
}

func checkLogged(t *testing.T, log *bytes.Buffer, text string, want int) {
	t.Helper()
	if got := strings.Count(log.String(), text); got != want {
		t.Fatalf("%q was logged %d times, not %d:\n%s", text, got, want, log)
	}
}

func TestAStallIsLoggedWithWhatToDo(t *testing.T) {
	n, log, _ := watched(t)
	var stall trouble
	began := n.feed.latest().at
	n.watchLog(began.Add(stallAfter), &stall)
	checkLogged(t, log, "stalled", 0)
	for second := range 195 {
		n.watchLog(began.Add(stallAfter+time.Duration(second)*time.Second), &stall)
	}
	checkLogged(t, log, `level=WARN msg="the log has stalled"`, 4)
	checkLogged(t, log, `action="no validator can be reached`, 4)
	n.feed.change(func(h *head) { h.at = began.Add(time.Hour) })
	n.watchLog(began.Add(time.Hour), &stall)
	n.watchLog(began.Add(time.Hour), &stall)
	checkLogged(t, log, "the log is moving again", 1)
}

func TestAFillingDiskIsLoggedWithWhatToDo(t *testing.T) {
	n, log, disk := watched(t)
	var filling trouble
	var trend diskTrend
	now := time.Now()
	pass := func(duration time.Duration, bytesPerSecond uint64) {
		for range int(duration / time.Second) {
			now, disk.free = now.Add(time.Second), disk.free-bytesPerSecond
			n.watchDisk(now, &filling, &trend)
		}
	}
	disk.free = 200 << 30
	pass(time.Hour, 7<<20) // enough for seven hours more
	checkLogged(t, log, "filling", 0)
	pass(70*time.Minute, 7<<20)
	if text := log.String(); !strings.Contains(text, "full_in=6h0m") || !strings.Contains(text, "retention.keep") {
		t.Fatalf("the log has:\n%s", text)
	}
	pass(2*fillWindow, 0)
	checkLogged(t, log, "the disk has room again", 1)
	log.Reset()
	disk.free, trend = 10<<30, diskTrend{}
	pass(time.Second, 0)
	checkLogged(t, log, `level=WARN msg="the disk is filling"`, 1)
}
