package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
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
	s.counted = map[ledger.ValidatorID]*devnet.Intake{}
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
	// counted is the last that each validator has said, so that a paused one's bytes are counted once it answers again.
	counted map[ledger.ValidatorID]*devnet.Intake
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
	r.HostCPU = s.hostCPU()
	if devices, err := s.system.NetDev(); err == nil {
		r.Received, r.Sent = traffic(devices)
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	var asked sync.WaitGroup
	asked.Go(func() { r.Voting, r.Complete = devnet.CountReady(ctx, s.group) })
	asked.Go(func() { r.Sealed, r.Messages = s.intake(ctx) })
	asked.Wait()
	return r
}

// hostCPU adds up the cores that this process may use, so that each of the machines that one stands in for has its own figure.
func (s *sampler) hostCPU() (seconds float64) {
	stat, statErr := s.system.Stat()
	self, selfErr := s.system.Self()
	status, err := self.NewStatus()
	if errors.Join(statErr, selfErr, err) != nil {
		return 0
	}
	for _, core := range status.CpusAllowedList {
		cpu := stat.CPU[int64(core)]
		seconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	}
	return seconds
}

// intake returns what the validators have sealed and received since they last said so.
func (s *sampler) intake(ctx context.Context) (sealed uint64, messages map[string]uint64) {
	messages = map[string]uint64{}
	for i, now := range devnet.Intakes(ctx, s.group) {
		if now == nil {
			continue
		}
		before := s.counted[s.group[i].ID]
		if s.counted[s.group[i].ID] = now; before == nil || now.Started != before.Started {
			before = new(devnet.Intake)
		}
		sealed += now.Sealed - before.Sealed
		for kind, bytes := range now.Messages {
			if bytes > before.Messages[kind] {
				messages[kind] += bytes - before.Messages[kind]
			}
		}
	}
	return sealed, messages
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
