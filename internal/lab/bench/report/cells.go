package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

// window is the length of the stretches whose waits the table compares.
const window = 10 * time.Second

// none stands for a figure that a row does not have.
const none = "–"

var headings = []string{
	"Row", "Seconds", "p99 of the first 10 s", "Of the worst 10 s", "From 10 s on", "Worst processor", "Quiet processors", "p50", "p99",
	"Committed a second", "First receipts, s", "Bytes received for each sealed", "Voting at its end", "New leaders of the seal", "Of committees",
}

// cells returns a row's figures, in the order of the headings.
func (t *Table) cells(r *row, in intake, own changes) []string {
	// A fault also hits the transfers that are under way, so the second before it belongs to its row.
	hit := result.Span{From: max(r.From-time.Second, 0), To: r.To}
	if r.To < t.Duration {
		hit.To -= time.Second
	}
	first, _ := t.worstWindow(result.Span{From: hit.From, To: min(r.From+window, hit.To)})
	worst, worstProcessor := t.worstWindow(hit)
	later, whole := none, t.Summarize(hit)
	if r.From+window < hit.To {
		p99, _ := t.worstWindow(result.Span{From: r.From + window, To: hit.To})
		later = p99.String()
	}
	return []string{
		r.name, fmt.Sprintf("%.0f to %.0f", r.From.Seconds(), r.To.Seconds()),
		first.String(), worst.String(), later, worstProcessor.String(), t.quietP99(hit).String(), whole.P50.String(), whole.P99.String(),
		fmt.Sprintf("%.0f", t.Summarize(r.Span).CommittedPerS), t.firstReceipts(r), in.String(), strconv.Itoa(t.usageAt(r.To-time.Second, nil).voting),
		strconv.Itoa(own.count(sealView)), strconv.Itoa(own.count(committeeView)),
	}
}

// worstWindow returns the highest p99 of any window in a span: of all transfers, and of any one processor's.
func (t *Table) worstWindow(span result.Span) (all, processor result.Millis) {
	for from := span.From; from == span.From || from+window <= span.To; from += time.Second {
		s := t.Summarize(result.Span{From: from, To: min(from+window, span.To)})
		all, processor = max(all, s.P99), max(processor, s.WorstProcessorP99)
	}
	return all, processor
}

// quietP99 is the p99 of the quarter of the processors that sent least in the whole run.
func (t *Table) quietP99(span result.Span) result.Millis {
	sent := func(p *result.Processor) uint64 {
		offered, _ := p.Waits(result.Span{})
		return offered
	}
	ranked := slices.SortedFunc(slices.Values(t.Processors), func(a, b *result.Processor) int { return cmp.Compare(sent(a), sent(b)) })
	quiet := result.Result{Processors: ranked[:(len(ranked)+3)/4]}
	return quiet.Summarize(span).P99
}

// firstReceipts returns the seconds within which a row's first receipts came.
func (t *Table) firstReceipts(r *row) string {
	for i, arrivals := range t.Arrivals[min(int(r.From.Seconds()), len(t.Arrivals)):] {
		if arrivals.Committed > 0 {
			return strconv.Itoa(i + 1)
		}
	}
	return "none"
}

// intake is the bytes that all validators together have sealed in a row, and those of the messages that they have received.
type intake struct {
	sealed, received float64
	messages         map[string]float64
}

func (t *Table) intake(span result.Span) intake {
	in := intake{messages: map[string]float64{}}
	for _, host := range t.Hosts {
		from, _ := t.sampleOf(host, span.From)
		to, _ := t.sampleOf(host, span.To)
		for _, s := range host.Samples[from:to] {
			in.sealed += float64(s.Sealed)
			for kind, bytes := range s.Messages {
				in.messages[kind] += float64(bytes)
				in.received += float64(bytes)
			}
		}
	}
	return in
}

func (in intake) String() string {
	if in.sealed == 0 {
		return none
	}
	return fmt.Sprintf("%.2f", in.received/in.sealed)
}

// byKind names the kinds of message that count, the largest first.
func (in intake) byKind() string {
	if in.sealed == 0 {
		return ""
	}
	var parts []string
	for _, kind := range slices.SortedFunc(maps.Keys(in.messages), func(a, b string) int { return cmp.Compare(in.messages[b], in.messages[a]) }) {
		if share := in.messages[kind] / in.sealed; share >= 0.005 {
			parts = append(parts, fmt.Sprintf("%s %.2f", kind, share))
		}
	}
	return "  bytes received for each sealed: " + strings.Join(parts, ", ") + "\n"
}
