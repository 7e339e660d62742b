// Package result holds what a benchmark measured, in a form that is small and that merges: each load
// host and each sampled host writes one, and their sum describes the run.
package result

import (
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Result is the record of a run, or of one host's part in it. Its durations count from Start.
type Result struct {
	Network     canon.Hash    `json:"network"`
	Description string        `json:"description,omitempty"`
	Start       time.Time     `json:"start,omitzero"`
	Duration    time.Duration `json:"duration_ns,omitzero"` // of the schedule
	FirstAnswer time.Duration `json:"first_answer_ns,omitzero"`
	LastAnswer  time.Duration `json:"last_answer_ns,omitzero"`
	// Lateness is the most by which a row was sent late. If it is large, a load host was short of CPU.
	Lateness time.Duration `json:"lateness_ns,omitzero"`

	// Senders is how many processors send in the whole run, on all load hosts.
	Senders    int          `json:"senders,omitzero"`
	Processors []*Processor `json:"processors,omitempty"`
	// Committees has, for each committee and second, the waits of the transfers that were due in that
	// second and that the committee ordered. Gateways do not say, so it is empty over HTTP.
	Committees map[int][]Histogram `json:"committees,omitempty"`
	Arrivals   []Arrivals          `json:"arrivals,omitempty"` // by second
	Epochs     []Epoch             `json:"epochs,omitempty"`
	Marks      []Mark              `json:"marks,omitempty"`
	Hosts      []*Host             `json:"hosts,omitempty"`

	Outcomes map[ledger.Outcome]uint64 `json:"outcomes,omitempty"`
	Wrong    uint64                    `json:"wrong"`
	Problems []string                  `json:"problems,omitempty"` // the first few, in words
	Audited  bool                      `json:"audited"`
	// Portable says that every wait ended with a receipt for a third party, and Verified how many of those were checked offline.
	Portable bool   `json:"portable,omitzero"`
	Verified uint64 `json:"verified_offline,omitzero"`
}

// Processor is what one processor saw.
type Processor struct {
	ID       ledger.ProcessorID `json:"id"`
	AllWaits Histogram          `json:"waits"`
	Seconds  []Second           `json:"seconds"`
	Digest   Digest             `json:"digest"`
}

// Second describes the rows that were due in one second, whenever they were answered.
type Second struct {
	Offered uint64    `json:"offered,omitzero"`
	Waits   Histogram `json:"waits,omitempty"`
	// TurnedAway counts those of an overload for which the client had no room. They wait for ever, and are not missing.
	TurnedAway uint64 `json:"turned_away,omitzero"`
}

// Arrivals describes the receipts that came in one second, leaving out those of repeated keys.
type Arrivals struct {
	Committed uint64 `json:"committed"`
	// Gap is the longest time without a receipt, while one was awaited, that ended in this second.
	Gap time.Duration `json:"gap_ns"`
}

// Epoch says when an epoch was first seen.
type Epoch struct {
	Number uint64        `json:"number"`
	At     time.Duration `json:"at_ns"`
}

// Mark names a moment, such as that of a fault.
type Mark struct {
	At    time.Duration `json:"at_ns"`
	Label string        `json:"label"`
}

// Digest stands for a set of answers, in any order. If the log gives the same digest, every answer was
// right, and no receipt had to be kept or moved to learn it.
type Digest struct {
	Count uint64 `json:"count"`
	Sum   uint64 `json:"sum,string"`
	First uint64 `json:"first"` // the lowest position
	Last  uint64 `json:"last"`
}

// Add puts an answer in the set.
func (d *Digest) Add(e *ledger.Entry, position uint64, outcome ledger.Outcome) {
	var space [64]byte
	answer := append(binary.BigEndian.AppendUint64(e.Append(space[:0]), position), byte(outcome))
	if d.Count == 0 || position < d.First {
		d.First = position
	}
	d.Count, d.Sum, d.Last = d.Count+1, d.Sum+xxhash.Sum64(answer), max(d.Last, position)
}

const maxProblems = 10

// Complain keeps the description of a problem, unless there are enough already.
func (r *Result) Complain(format string, args ...any) {
	if len(r.Problems) < maxProblems {
		r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
	}
}

// At returns the element of a series for the second that holds a time, growing the series to reach it.
func At[T any](series *[]T, t time.Duration) *T {
	second := int(max(0, t) / time.Second)
	if missing := second + 1 - len(*series); missing > 0 {
		*series = append(*series, make([]T, missing)...)
	}
	return &(*series)[second]
}

// Merge adds another host's part of the same run to r, and takes it over.
func (r *Result) Merge(part *Result) error {
	if r.Network != part.Network && r.Network != (canon.Hash{}) {
		return errors.New("it comes from another network")
	}
	r.Network = part.Network
	for _, host := range part.Hosts {
		if slices.ContainsFunc(r.Hosts, func(h *Host) bool { return h.Name == host.Name }) {
			return fmt.Errorf("host %s is in two results", host.Name)
		}
		r.Hosts = append(r.Hosts, host)
	}
	switch {
	case len(part.Processors) == 0:
		return nil
	case len(r.Processors) == 0:
		part.Hosts = r.Hosts
		*r = *part
		return nil
	case !r.Start.Equal(part.Start):
		return fmt.Errorf("it started at %v, not %v: give all load hosts the same start", part.Start, r.Start)
	}
	for _, p := range part.Processors {
		if slices.ContainsFunc(r.Processors, func(q *Processor) bool { return q.ID == p.ID }) {
			return fmt.Errorf("processor %d is in two results", p.ID)
		}
		r.Processors = append(r.Processors, p)
	}
	r.mergeSeries(part)
	r.mergeTotals(part)
	return nil
}

// Complete reports a load host whose part is missing, and whose failure would otherwise go unseen.
func (r *Result) Complete() error {
	if len(r.Processors) < r.Senders {
		return fmt.Errorf("the results cover only %d of the %d processors that sent", len(r.Processors), r.Senders)
	}
	return nil
}

func (r *Result) mergeSeries(part *Result) {
	for second, other := range part.Arrivals {
		a := At(&r.Arrivals, time.Duration(second)*time.Second)
		a.Committed, a.Gap = a.Committed+other.Committed, max(a.Gap, other.Gap)
	}
	for committee, seconds := range part.Committees {
		for second, waits := range seconds {
			r.CommitteeWaits(committee, time.Duration(second)*time.Second).Merge(waits)
		}
	}
	for _, epoch := range part.Epochs {
		r.SeeEpoch(epoch)
	}
}

func (r *Result) mergeTotals(part *Result) {
	if r.FirstAnswer == 0 || part.FirstAnswer != 0 && part.FirstAnswer < r.FirstAnswer {
		r.FirstAnswer = part.FirstAnswer
	}
	r.Duration, r.LastAnswer = max(r.Duration, part.Duration), max(r.LastAnswer, part.LastAnswer)
	r.Wrong, r.Audited, r.Lateness = r.Wrong+part.Wrong, r.Audited && part.Audited, max(r.Lateness, part.Lateness)
	r.Portable, r.Verified = r.Portable && part.Portable, r.Verified+part.Verified
	for outcome, count := range part.Outcomes {
		r.CountOutcome(outcome, count)
	}
	for _, problem := range part.Problems {
		r.Complain("%s", problem)
	}
}

// CountOutcome adds to the number of transfers that had an outcome.
func (r *Result) CountOutcome(outcome ledger.Outcome, count uint64) {
	if r.Outcomes == nil {
		r.Outcomes = map[ledger.Outcome]uint64{}
	}
	r.Outcomes[outcome] += count
}

// CommitteeWaits returns the histogram of a committee for the second that holds a time.
func (r *Result) CommitteeWaits(committee int, at time.Duration) Histogram {
	if r.Committees == nil {
		r.Committees = map[int][]Histogram{}
	}
	seconds := r.Committees[committee]
	waits := At(&seconds, at)
	if *waits == nil {
		*waits, r.Committees[committee] = Histogram{}, seconds
	}
	return *waits
}

// SeeEpoch keeps the earliest sighting of each epoch.
func (r *Result) SeeEpoch(epoch Epoch) {
	i, known := slices.BinarySearchFunc(r.Epochs, epoch, func(a, b Epoch) int { return int(a.Number - b.Number) })
	if known {
		r.Epochs[i].At = min(r.Epochs[i].At, epoch.At)
	} else {
		r.Epochs = slices.Insert(r.Epochs, i, epoch)
	}
}

// Save writes the result as gzipped JSON.
func (r *Result) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}

// Load reads results that Save wrote, and merges them.
func Load(paths ...string) (*Result, error) {
	merged := new(Result)
	for _, path := range paths {
		part, err := loadOne(path)
		if err == nil {
			err = merged.Merge(part)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return merged, nil
}

func loadOne(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Result)
	if err := json.NewDecoder(zipped).Decode(r); err != nil {
		return nil, err
	}
	if slices.Contains(r.Processors, nil) || slices.Contains(r.Hosts, nil) {
		return nil, errors.New("a processor or host is null")
	}
	return r, nil
}
