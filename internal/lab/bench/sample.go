package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Sample measures this machine and its validators at intervals, until ctx ends. It needs Linux.
func Sample(ctx context.Context, d devnet.Dir, interval time.Duration) (*result.Host, error) {
	plan, err := d.ReadPlan()
	if err != nil {
		return nil, err
	}
	group, err := d.Group()
	if err != nil {
		return nil, err
	}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, fmt.Errorf("sampling needs /proc: %w", err)
	}
	host, s := &result.Host{Name: cmp.Or(plan.Host, "local")}, sampler{system: system, group: group, patience: interval * 3 / 4}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for before := s.read(ctx); ; {
		select {
		case <-ctx.Done():
			return host, nil
		case <-ticker.C:
		}
		if after := s.read(ctx); ctx.Err() == nil {
			host.Samples, before = append(host.Samples, after.since(before)), after
		}
	}
}

type sampler struct {
	system  procfs.FS
	group   devnet.Group
	running []*devnet.Process
	// patience is how long a validator may take to say that it votes. A paused one must not delay samples.
	patience time.Duration
}

// reading holds counters, which a Sample has the growth of, and gauges.
type reading struct {
	result.Sample
	cpu map[int]float64 // by PID
	ids map[int]ledger.ValidatorID
}

// read skips what it cannot read: a validator may end at any moment.
func (s *sampler) read(ctx context.Context) reading {
	r := reading{Sample: result.Sample{Time: time.Now()}, cpu: map[int]float64{}, ids: map[int]ledger.ValidatorID{}}
	if len(s.running) < len(s.group) {
		s.running = s.group.Running()
	}
	for i := range s.group {
		r.ids[s.group[i].PID] = s.group[i].ID
	}
	for _, p := range s.running {
		process, err := s.system.Proc(p.PID)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil && stat.State != "Z" {
			r.cpu[p.PID], r.LargestRSS = stat.CPUTime(), max(r.LargestRSS, uint64(stat.ResidentMemory()))
		}
	}
	if r.Running = len(r.cpu); r.Running < len(s.running) {
		s.running = nil // look for them again next time
	}
	if stat, err := s.system.Stat(); err == nil {
		cpu := stat.CPUTotal
		r.HostCPU = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	}
	if devices, err := s.system.NetDev(); err == nil {
		r.Received, r.Sent = traffic(devices)
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	r.Voting, r.Complete = devnet.CountReady(ctx, s.group)
	return r
}

func (r reading) since(before reading) result.Sample {
	s := r.Sample
	s.Seconds, s.HostCPU = r.Time.Sub(before.Time).Seconds(), r.HostCPU-before.HostCPU
	s.Received, s.Sent = r.Received-min(r.Received, before.Received), r.Sent-min(r.Sent, before.Sent)
	s.MillisOf = map[ledger.ValidatorID]int{}
	for pid, total := range r.cpu {
		used := total - before.cpu[pid]
		s.MillisOf[r.ids[pid]] = int(math.Round(1000 * used))
		s.CPU, s.BusiestCPU = s.CPU+used, max(s.BusiestCPU, used)
	}
	return s
}

// traffic reads one device, since tunnels and traffic shapers count the same bytes again. Of the busy
// ones it prefers one whose two counters differ: a device that only loops cannot tell in from out.
func traffic(devices procfs.NetDev) (received, sent uint64) {
	var most uint64
	for _, device := range devices {
		most = max(most, device.RxBytes)
	}
	for _, name := range slices.Sorted(maps.Keys(devices)) {
		if device := devices[name]; device.RxBytes > most/2 && received == sent {
			received, sent = device.RxBytes, device.TxBytes
		}
	}
	return received, sent
}
