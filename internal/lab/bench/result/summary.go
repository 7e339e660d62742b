package result

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Millis is a wait in milliseconds.
type Millis float64

// Never is the wait of a transfer that got no answer. JSON has no infinity; the largest number fails
// every comparison with a limit, as null or a string might not.
const Never Millis = math.MaxFloat64

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

func (m Millis) String() string {
	if m == Never {
		return "∞"
	}
	return fmt.Sprintf("%.0f ms", float64(m))
}

// Span is a part of a run, in whole seconds from From up to To. The zero Span is the whole run.
type Span struct{ From, To time.Duration }

// UnmarshalText reads two times such as "60s..90s", either of which may be left out.
func (s *Span) UnmarshalText(text []byte) error {
	from, to, found := strings.Cut(string(text), "..")
	var fromErr, toErr error
	s.From, fromErr = time.ParseDuration(cmp.Or(from, "0"))
	s.To, toErr = time.ParseDuration(cmp.Or(to, "0"))
	if !found || fromErr != nil || toErr != nil || s.From < 0 || to != "" && s.To <= s.From ||
		s.From%time.Second != 0 || s.To%time.Second != 0 {
		return fmt.Errorf("%q is not a range of whole seconds, such as 70s.. or 60s..90s", text)
	}
	return nil
}

func (s Span) String() string {
	switch {
	case s.Whole():
		return "The whole run"
	case s.To == 0:
		return fmt.Sprintf("Transfers due from %.0f s on", s.From.Seconds())
	}
	return fmt.Sprintf("Transfers due from %.0f s to %.0f s", s.From.Seconds(), s.To.Seconds())
}

// Whole reports whether the span leaves nothing out.
func (s Span) Whole() bool { return s == Span{} }

// Holds reports whether a time is within the span.
func (s Span) Holds(t time.Duration) bool { return t >= s.From && (s.To == 0 || t < s.To) }

func (s Span) holdsSecond(second int) bool { return s.Holds(time.Duration(second) * time.Second) }

// Summary has the figures of the transfers that were due in some span.
type Summary struct {
	Seconds       float64 `json:"seconds"`
	Offered       uint64  `json:"offered"`   // rows
	Committed     uint64  `json:"committed"` // receipts that came in the span, less those of repeated keys
	Unanswered    uint64  `json:"unanswered"`
	TurnedAway    uint64  `json:"turned_away,omitzero"` // in an overload
	Wrong         uint64  `json:"wrong"`                // in the whole run
	OfferedPerS   float64 `json:"offered_per_s"`
	CommittedPerS float64 `json:"committed_per_s"`

	P50               Millis             `json:"p50_ms"`
	P99               Millis             `json:"p99_ms"`
	P999              Millis             `json:"p999_ms"`
	Max               Millis             `json:"max_ms"`
	WorstProcessor    ledger.ProcessorID `json:"worst_processor"`
	WorstProcessorP99 Millis             `json:"worst_processor_p99_ms"`
	// WorstCommittee ordered the transfers with the highest p99; OtherCommitteesP99 is that of the rest.
	WorstCommittee     int    `json:"worst_committee"`
	WorstCommitteeP99  Millis `json:"worst_committee_p99_ms,omitzero"`
	OtherCommitteesP99 Millis `json:"other_committees_p99_ms,omitzero"`
	LongestGap         Millis `json:"longest_gap_ms"`
	Lateness           Millis `json:"max_lateness_ms"` // in the whole run

	Epochs   uint64                    `json:"epochs"` // that the span touched: one more than the changes
	Outcomes map[ledger.Outcome]uint64 `json:"outcomes"`
	Audited  bool                      `json:"audited"`
	Portable bool                      `json:"portable"`
	Verified uint64                    `json:"verified_offline"` // receipts, in the whole run
	Problems []string                  `json:"problems,omitempty"`
	Cost     *Cost                     `json:"validator_cost,omitempty"`
}

// Waits returns the number of the processor's rows that were due in a span, and the waits of those that
// were answered.
func (p *Processor) Waits(span Span) (offered uint64, waits Histogram) {
	waits = Histogram{}
	for i, second := range p.Seconds {
		if span.holdsSecond(i) {
			offered += second.Offered
			if !span.Whole() {
				waits.Merge(second.Waits)
			}
		}
	}
	if span.Whole() {
		return offered, p.AllWaits
	}
	return offered, waits
}

// Summarize returns the figures of a span.
func (r *Result) Summarize(span Span) *Summary {
	s := &Summary{Wrong: r.Wrong, Outcomes: r.Outcomes, Audited: r.Audited, Problems: r.Problems, Cost: r.cost(span)}
	all := Histogram{}
	for _, p := range r.Processors {
		offered, waits := p.Waits(span)
		s.Offered += offered
		all.Merge(waits)
		for i, second := range p.Seconds {
			if span.holdsSecond(i) {
				s.TurnedAway += second.TurnedAway
			}
		}
		if p99 := waits.Quantile(0.99, offered); p99 > s.WorstProcessorP99 {
			s.WorstProcessor, s.WorstProcessorP99 = p.ID, p99
		}
	}
	s.Unanswered = s.Offered - all.Count() - s.TurnedAway
	s.P50, s.P99 = all.Quantile(0.5, s.Offered), all.Quantile(0.99, s.Offered)
	s.P999, s.Max = all.Quantile(0.999, s.Offered), all.Quantile(1, s.Offered)
	r.summarizeRates(s, span)
	r.summarizeCommittees(s, span)
	s.Epochs, s.Lateness, s.Portable, s.Verified = r.epochs(span), millis(r.Lateness), r.Portable, r.Verified
	return s
}

func (r *Result) summarizeRates(s *Summary, span Span) {
	if span.To > r.Duration || span.To == 0 && span.From > 0 {
		span.To = r.Duration
	}
	for i, arrivals := range r.Arrivals {
		if span.holdsSecond(i) {
			s.Committed += arrivals.Committed
			s.LongestGap = max(s.LongestGap, millis(arrivals.Gap))
		}
	}
	scheduled, answering := span.To-span.From, span.To-span.From
	if span.Whole() { // a network that falls behind takes longer than the schedule
		scheduled, answering = r.Duration, max(r.Duration, r.LastAnswer-r.FirstAnswer)
		if r.Duration < r.FirstAnswer { // one burst, whose answers may all come at once
			scheduled, answering = cmp.Or(scheduled, r.LastAnswer), r.LastAnswer
		}
	}
	if scheduled > 0 {
		s.Seconds = scheduled.Seconds()
		s.OfferedPerS, s.CommittedPerS = float64(s.Offered)/s.Seconds, float64(s.Committed)/answering.Seconds()
	}
}

func (r *Result) summarizeCommittees(s *Summary, span Span) {
	byCommittee := map[int]Histogram{}
	for committee, seconds := range r.Committees {
		waits := Histogram{}
		for i := range seconds {
			if span.holdsSecond(i) {
				waits.Merge(seconds[i])
			}
		}
		byCommittee[committee] = waits
		if p99 := waits.Quantile(0.99, waits.Count()); p99 > s.WorstCommitteeP99 {
			s.WorstCommittee, s.WorstCommitteeP99 = committee, p99
		}
	}
	others := Histogram{}
	for committee, waits := range byCommittee {
		if committee != s.WorstCommittee {
			others.Merge(waits)
		}
	}
	s.OtherCommitteesP99 = others.Quantile(0.99, others.Count())
}

func (r *Result) epochs(span Span) uint64 {
	if len(r.Epochs) == 0 {
		return 0
	}
	first, last := r.Epochs[0].Number, r.Epochs[0].Number
	for _, epoch := range r.Epochs {
		if epoch.At <= span.From {
			first = epoch.Number
		}
		if span.To == 0 || epoch.At < span.To {
			last = epoch.Number
		}
	}
	return last - first + 1
}

// Err says what is missing or wrong, if anything is.
func (s *Summary) Err() error {
	if s.Unanswered == 0 && s.Wrong == 0 {
		return nil
	}
	headline := fmt.Sprintf("%d transfers are unanswered and %d answers are wrong", s.Unanswered, s.Wrong)
	return fmt.Errorf("%s", strings.Join(append([]string{headline}, s.Problems...), "\n  "))
}

// Lines returns the summary for people, as pairs of a heading and its text.
func (s *Summary) Lines() [][2]string {
	audit := "not audited"
	if s.Audited {
		audit = "compared with an audit of the log"
	}
	lines := [][2]string{
		{"offered", fmt.Sprintf("%.0f/s (%d in %.1f s, sent at most %v late)", s.OfferedPerS, s.Offered, s.Seconds, s.Lateness)},
		{"committed", fmt.Sprintf("%.0f/s (%d)", s.CommittedPerS, s.Committed)},
		{"wait", fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", s.P50, s.P99, s.P999, s.Max)},
		{"worst processor", fmt.Sprintf("p99 %v (processor %d)", s.WorstProcessorP99, s.WorstProcessor)},
	}
	if s.OtherCommitteesP99 > 0 {
		lines = append(lines, [2]string{"worst committee",
			fmt.Sprintf("p99 %v (committee %d); the others %v", s.WorstCommitteeP99, s.WorstCommittee, s.OtherCommitteesP99)})
	}
	lines = append(lines, [][2]string{
		{"longest gap", s.LongestGap.String()},
		{"epochs", fmt.Sprint(s.Epochs)},
		{"answers", fmt.Sprintf("%d missing, %d wrong; %s", s.Unanswered, s.Wrong, audit)},
	}...)
	if s.TurnedAway > 0 {
		lines = append(lines, [2]string{"turned away", fmt.Sprintf("%d, by clients that had no room in an overload", s.TurnedAway)})
	}
	if s.Portable {
		lines = append(lines, [2]string{"receipts", fmt.Sprintf("one for each transfer; %d verified offline", s.Verified)})
	}
	if s.Cost != nil {
		lines = append(lines, [2]string{"a validator", s.Cost.String()})
	}
	return lines
}

func (s *Summary) String() string {
	var text strings.Builder
	for _, line := range s.Lines() {
		fmt.Fprintf(&text, "%-16s %s\n", line[0], line[1])
	}
	return text.String()
}
