package node

import (
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

const (
	watchPeriod = time.Second
	// stallAfter is the least silence that is called a stall. An idle network seals at least once a second.
	stallAfter = 10 * time.Second
	// remindAfter is how often the log repeats a trouble that lasts.
	remindAfter = time.Minute

	// The disk is filling if less than a twentieth is free, or if the rest would go within fillHorizon at the pace
	// of the last fillWindow. That window is longer than it takes to write a checkpoint, which replaces an old one.
	fillHorizon, fillWindow = 6 * time.Hour, 10 * time.Minute
)

// watch tells the operator of troubles that no single event shows, until the node stops.
func (n *node) watch() {
	var stall, filling, mute trouble
	var disk diskTrend
	for ticks := time.Tick(watchPeriod); ; {
		select {
		case now := <-ticks:
			n.watchLog(now, &stall)
			n.watchVotes(now, &mute)
			n.watchDisk(now, &filling, &disk)
			n.keepTrust()
		case <-n.ctx.Done():
			return
		}
	}
}

// trouble is a condition that is logged when it begins, now and then while it lasts, and when it ends.
type trouble struct{ logged time.Time }

func (t *trouble) due(now time.Time) bool {
	if !t.logged.IsZero() && now.Sub(t.logged) < remindAfter {
		return false
	}
	t.logged = now
	return true
}

// ended reports whether the trouble had been logged.
func (t *trouble) ended() bool {
	was := !t.logged.IsZero()
	t.logged = time.Time{}
	return was
}

func (n *node) watchLog(now time.Time, stall *trouble) {
	h, status := n.feed.latest(), n.status.Load()
	silence := now.Sub(h.at)
	if status == nil || status.Restoring > 0 { // no block is expected until the checkpoint is whole
		return
	}
	if silence <= max(stallAfter, n.longestSilence()) {
		if stall.ended() {
			n.log.Info("the log is moving again", "height", h.height)
		}
		return
	}
	if n.store.WorthReloading(h.height) {
		n.log.Warn("starting again, since the log has stalled below what this validator has stored", "height", h.height, "reason",
			"blocks that the start could not read can be read now")
		n.stop(errReload)
		return
	}
	if stall.due(now) {
		peers := n.mesh.Stats().Connections[wire.Validator]
		n.log.Warn("the log has stalled", "height", h.height, "for", silence.Round(time.Second),
			"connected_validators", peers, "action", stallAdvice(status, peers))
	}
}

func (n *node) watchVotes(now time.Time, mute *trouble) {
	switch status := n.status.Load(); {
	case status == nil:
	case status.Mute && mute.due(now):
		n.log.Warn("this validator is not voting", "reason", errMute)
	case status.Voting && mute.ended():
		n.log.Info("this validator is voting again")
	}
}

func stallAdvice(status *Status, peers int) string {
	switch {
	case peers == 0:
		return "no validator can be reached: check this machine's network and firewall, that the others run, " +
			"and that this validator's key is in the roster"
	case status.KnownHeight > status.Height:
		return fmt.Sprintf("others have reached height %d, and this validator cannot fetch their blocks: check its network",
			status.KnownHeight)
	case status.Waits != nil:
		return status.Waits.Advice
	case !status.Current:
		return "too few validators have come back for a quorum, or their disks are old: start the rest, and if they lost their disks, " +
			`follow "A blackout" in the operators' guide; if the fleet has changed since this disk's last block, get a newer anchor first`
	}
	return "a third of the fleet may be down or cut off, or clocks may be wrong: the console names who is missing; " +
		"start or reconnect them, and do not wipe any disk"
}

// diskTrend remembers how much of the disk was free lately.
type diskTrend struct{ samples []diskSample }

type diskSample struct {
	at   time.Time
	free uint64
}

// lasts adds a sample, and returns how long the free space would last, or zero if it is not known to be going.
func (d *diskTrend) lasts(now time.Time, free uint64) time.Duration {
	d.samples = append(d.samples, diskSample{now, free})
	if now.Sub(d.samples[0].at) < fillWindow {
		return 0
	}
	old := shift(&d.samples)
	if old.free <= free {
		return 0
	}
	seconds := now.Sub(old.at).Seconds() * float64(free) / float64(old.free-free)
	return time.Duration(min(seconds, 1e9)) * time.Second
}

func (n *node) watchDisk(now time.Time, filling *trouble, trend *diskTrend) {
	free, total, err := n.store.Space()
	if err != nil {
		return // not every file system tells
	}
	lasts := trend.lasts(now, free)
	if free >= total/20 && (lasts == 0 || lasts > fillHorizon) {
		if filling.ended() {
			n.log.Info("the disk has room again", "free_mib", free>>20)
		}
		return
	}
	if !filling.due(now) {
		return
	}
	details := []any{"data_dir", n.setup.DataDir, "free_mib", free >> 20, "total_mib", total >> 20}
	if lasts > 0 {
		details = append(details, "full_in", lasts.Round(time.Minute))
	}
	n.log.Warn("the disk is filling", append(details, "action", "enlarge it, or set retention.archives and "+
		"retention.keep to prune old blocks; never delete files by hand; this validator stops when a write fails")...)
}
