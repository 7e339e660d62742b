package node

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// neighbourly is how much busier a machine is taken to be if the validator does not have it to itself. Those who
// share it may be voting, and a queue for the processors forms long before they are full.
const neighbourly = 1.5

// usage is what the processors have done up to some moment, in seconds.
type usage struct {
	at           time.Time
	worked, idle float64 // on those that this process may use, by anyone
	own          float64 // by this process
	cores        int     // that it may use
	throttled    string  // changes whenever it has met a CPU quota
}

// measureBusy returns a function for catchup.Config.Busy. What cannot be measured counts as busy.
func measureBusy() func() float64 {
	var last usage
	quotas := ownQuotaFiles()
	return func() float64 {
		before := last
		last = readUsage(quotas)
		return last.busySince(before, runtime.GOMAXPROCS(0))
	}
}

// busySince returns the share in use of the machine, or of the process's own threads if that is more.
func (u usage) busySince(before usage, threads int) float64 {
	worked, idle := u.worked-before.worked, u.idle-before.idle
	if before.at.IsZero() || u.at.IsZero() || worked+idle <= 0 || u.throttled != before.throttled {
		return 1
	}
	own := (u.own - before.own) / u.at.Sub(before.at).Seconds() / float64(threads)
	machine := worked / (worked + idle)
	if threads < u.cores {
		machine *= neighbourly
	}
	return max(machine, min(own, 1), 0)
}

// readUsage returns the zero usage if the system does not tell.
func readUsage(quotas []string) (u usage) {
	var allowed unix.CPUSet
	var own unix.Rusage
	system, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil || unix.Getrusage(unix.RUSAGE_SELF, &own) != nil {
		return usage{}
	}
	stat, err := system.Stat()
	if err != nil {
		return usage{}
	}
	for number, cpu := range stat.CPU {
		if allowed.IsSet(int(number)) {
			u.cores++
			u.worked += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			u.idle += cpu.Idle + cpu.Iowait
		}
	}
	u.at, u.own = time.Now(), time.Duration(own.Utime.Nano()+own.Stime.Nano()).Seconds()
	u.throttled = readThrottled(quotas)
	return u
}
