package result

import (
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Host has samples of one machine and the validators on it.
type Host struct {
	Name    string   `json:"name"`
	Samples []Sample `json:"samples"`
}

// Sample describes the interval that ended at Time. It carries the time of day, so that a host can be
// sampled without knowing when the load starts.
type Sample struct {
	Time     time.Time `json:"time"`
	Seconds  float64   `json:"seconds"`
	Running  int       `json:"running"` // validators
	Voting   int       `json:"voting"`
	Complete int       `json:"complete"`

	CPU        float64 `json:"cpu_s"`         // of all validators
	BusiestCPU float64 `json:"busiest_cpu_s"` // of any one
	HostCPU    float64 `json:"host_cpu_s"`    // of all the cores that they may use, with the network stack
	LargestRSS uint64  `json:"largest_rss"`
	Received   uint64  `json:"received"` // bytes, on all of the machine's interfaces
	Sent       uint64  `json:"sent"`

	MillisOf map[ledger.ValidatorID]int `json:"cpu_ms_of,omitempty"` // each validator's CPU
	// These are sums over the validators, in bytes: of the bundles that they have sealed, and of their incoming messages by kind.
	Sealed   uint64            `json:"sealed,omitzero"`
	Messages map[string]uint64 `json:"messages,omitempty"`
}

// Cost is what a running validator used, on average unless the name says otherwise.
type Cost struct {
	Cores        float64 `json:"cores"`
	PeakCores    float64 `json:"peak_cores"`      // of any validator in any sample
	HostCores    float64 `json:"cores_with_host"` // its share of all that its machine did
	LargestRSS   uint64  `json:"largest_rss_bytes"`
	ReceivedPerS float64 `json:"received_bytes_per_s"`
	SentPerS     float64 `json:"sent_bytes_per_s"`
}

func (c *Cost) String() string {
	return fmt.Sprintf("%.3f core (%.3f with its share of the machine; peak %.2f), at most %d MiB, %.2f MB/s in, %.2f MB/s out",
		c.Cores, c.HostCores, c.PeakCores, c.LargestRSS>>20, c.ReceivedPerS/1e6, c.SentPerS/1e6)
}

// cost averages the samples that were taken in a span of the load. It is nil if there are none.
func (r *Result) cost(span Span) *Cost {
	if span.To == 0 {
		span.To = r.Duration
	}
	var c Cost
	total := 0.0 // seconds of running validators
	for _, host := range r.Hosts {
		for _, s := range host.Samples {
			middle := s.Time.Sub(r.Start) - time.Duration(s.Seconds/2*float64(time.Second))
			if s.Running == 0 || s.Seconds <= 0 || !r.Start.IsZero() && !span.Holds(middle) {
				continue
			}
			total += s.Seconds * float64(s.Running)
			c.Cores, c.HostCores = c.Cores+s.CPU, c.HostCores+s.HostCPU
			c.ReceivedPerS, c.SentPerS = c.ReceivedPerS+float64(s.Received), c.SentPerS+float64(s.Sent)
			c.PeakCores, c.LargestRSS = max(c.PeakCores, s.BusiestCPU/s.Seconds), max(c.LargestRSS, s.LargestRSS)
		}
	}
	if total == 0 {
		return nil
	}
	c.Cores, c.HostCores, c.ReceivedPerS, c.SentPerS = c.Cores/total, c.HostCores/total, c.ReceivedPerS/total, c.SentPerS/total
	return &c
}
