package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validators do not keep keys, so any processor can log one twice. That breaks a promise to its own customers, but the
// log is still the one that everyone has sealed, and the others must be able to settle by it. So it is not a Fault.

// ErrRepeatedKeys says that a processor has used a key twice.
var ErrRepeatedKeys = errors.New("keys were logged twice")

// maxListed bounds what one processor can add to a report.
const maxListed = 100

// Repeats are the entries of one processor whose keys it had used before.
type Repeats struct {
	Processor ledger.ProcessorID `json:"processor"`
	Count     uint64             `json:"count"`
	Listed    []Repeat           `json:"listed"` // the first hundred
}

// Repeat is one such entry.
type Repeat struct {
	Key      ledger.Key `json:"key"`
	Position uint64     `json:"position"`
	First    uint64     `json:"first"` // the position of the key's first use
}

func (r Repeats) String() string {
	first := r.Listed[0]
	text := fmt.Sprintf("processor %d used key %s at position %d, and again at %d", r.Processor, first.Key, first.First, first.Position)
	if r.Count > 1 {
		text += fmt.Sprintf(" (the first of its %d repeats)", r.Count)
	}
	return text
}

// addRepeat counts a repeat in a list that is sorted by processor. The order in which they are added makes no difference.
func addRepeat(all []Repeats, p ledger.ProcessorID, repeat Repeat) []Repeats {
	i, known := slices.BinarySearchFunc(all, p, func(r Repeats, p ledger.ProcessorID) int { return cmp.Compare(r.Processor, p) })
	if !known {
		all = slices.Insert(all, i, Repeats{Processor: p})
	}
	r := &all[i]
	r.Count++
	at, _ := slices.BinarySearchFunc(r.Listed, repeat, func(a, b Repeat) int { return cmp.Compare(a.Position, b.Position) })
	r.Listed = slices.Insert(r.Listed, at, repeat)
	r.Listed = r.Listed[:min(len(r.Listed), maxListed)]
	return all
}

func cloneRepeats(all []Repeats) []Repeats {
	all = slices.Clone(all)
	for i := range all {
		all[i].Listed = slices.Clone(all[i].Listed)
	}
	return all
}

// checkKeys adds to the report the repeats among the keys that have come since it was last called.
func (a *auditor) checkKeys() error {
	all, found, err := a.keys.check()
	a.report.Repeats = all
	if found && a.Repeated != nil {
		a.Repeated(a.report.repeatError())
	}
	return err
}

// repeatError returns nil unless a repeat has been found.
func (r *Report) repeatError() error {
	if len(r.Repeats) == 0 {
		return nil
	}
	var texts []string
	for _, own := range r.Repeats {
		texts = append(texts, own.String())
	}
	return fmt.Errorf("%w: %s", ErrRepeatedKeys, strings.Join(texts, "; "))
}
