package node

import (
	"testing"
	"time"
)

func TestBusyIsTheTightestOfMachineThreadsAndQuota(t *testing.T) {
	before := usage{at: time.Unix(100, 0), worked: 50, idle: 50, own: 10, throttled: "3"}
	after := usage{at: time.Unix(101, 0), worked: 52, idle: 56, own: 10.5, cores: 8, throttled: "3"} // two of eight cores
	throttled := after
	throttled.throttled = "4"
	for name, c := range map[string]struct{ got, want float64 }{
		"its own machine":   {after.busySince(before, 8), 0.25},
		"a shared machine":  {after.busySince(before, 4), 0.25 * neighbourly},
		"a crowded machine": {usage{at: after.at, worked: 58, idle: 50, cores: 8, throttled: "3"}.busySince(before, 4), neighbourly},
		"its one thread":    {after.busySince(before, 1), 0.5},
		"its container":     {throttled.busySince(before, 4), 1},
		"the first measure": {after.busySince(usage{}, 4), 1},
		"no measure":        {usage{}.busySince(before, 4), 1},
		"no time between":   {before.busySince(before, 4), 1},
	} {
		if c.got != c.want {
			t.Errorf("%s: %v, not %v", name, c.got, c.want)
		}
	}
}
