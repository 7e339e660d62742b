package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-ledger/tidewater/internal/runtime/release"
)

const prefix = "tidewater_"

// metrics are what the node counts as it goes. All else is read when Prometheus asks.
type metrics struct {
	registry          *prometheus.Registry
	slots, events     *prometheus.CounterVec
	sealed            prometheus.Counter
	turn, fsync, wait prometheus.Histogram
	presence          presence
}

func newMetrics(n *node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(), readings{n})
	registry.MustRegister(release.Metric())
	with := promauto.With(registry)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	histogram := func(name, help string, from, to float64) prometheus.Histogram {
		buckets := prometheus.ExponentialBucketsRange(from, to, 20)
		return with.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	m := &metrics{
		registry: registry,
		slots:    counters("slots_total", "Sealed slots, by committee and kind: batch, fence or withheld. Passed slots are not counted.", "committee", "kind"),
		events:   counters("events_total", "Things that the protocol did or noticed, by kind.", "kind"),
		sealed:   with.NewCounter(prometheus.CounterOpts{Name: prefix + "sealed_bytes_total", Help: "Bytes of the bundles that were sealed and not skipped."}),
		turn:     histogram("step_seconds", "Time that the core took over its waiting inputs and one step.", 20e-6, 5),
		fsync:    histogram("fsync_seconds", "Time to make the write-ahead log durable.", 100e-6, 10),
		wait:     histogram("seal_wait_seconds", "Time from when a block's first batch was due until its seal.", 10e-3, 20),
	}
	// A series that appeared only with its first fence would hide that fence from rate().
	for c := range int(n.setup.Founding.Genesis.Params.Committees) {
		for _, kind := range slotKinds {
			m.slots.WithLabelValues(strconv.Itoa(c), kind)
		}
	}
	return m
}

func (m *metrics) countBlock(b Block) {
	for _, slot := range b.Slots {
		m.slots.WithLabelValues(strconv.Itoa(int(slot.Committee)), slot.Kind).Inc()
		m.sealed.Add(float64(slot.Bytes))
	}
}

// readings collects what the node's parts know anyway.
type readings struct{ *node }

// Describe leaves the collector unchecked, since it has nothing to collect until the node has started.
func (readings) Describe(chan<- *prometheus.Desc) {}

// sample gives one value of a metric, with its labels as pairs of name and value.
type sample func(name, help string, value float64, labels ...string)

func sampler(out chan<- prometheus.Metric, kind prometheus.ValueType) sample {
	return func(name, help string, value float64, labels ...string) {
		pairs := prometheus.Labels{}
		for i := 0; i < len(labels); i += 2 {
			pairs[labels[i]] = labels[i+1]
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, pairs), kind, value)
	}
}

func (r readings) Collect(out chan<- prometheus.Metric) {
	gauge, total := sampler(out, prometheus.GaugeValue), sampler(out, prometheus.CounterValue)
	gauge("ready", "1 if /readyz succeeds.", oneIf(r.ready() == nil))
	if status := r.status.Load(); status != nil {
		r.collectStatus(status, gauge)
		r.collectQueues(gauge, total)
	}
}

func (r readings) collectStatus(s *Status, gauge sample) {
	gauge("position", "The last sealed position.", float64(s.Position))
	gauge("height", "The number of sealed blocks.", float64(s.Height))
	gauge("known_height", "The highest height that this validator has seen proof of.", float64(s.KnownHeight))
	gauge("round", "The last sealed round.", float64(s.Round))
	gauge("epoch", "The current epoch.", float64(s.Epoch))
	gauge("committee", "This validator's committee, or -1.", float64(s.Committee))
	gauge("committee_view", "The view of this validator's committee.", float64(s.CommitteeView))
	gauge("seal_view", "The seal's view, which names its leader. It outlasts blocks, so only a change is news.", float64(s.SealView))
	gauge("leads_committee", "1 if this validator leads its committee.", oneIf(s.LeadsCommittee))
	gauge("leads_seal", "1 if this validator leads the next seal.", oneIf(s.LeadsSeal))
	gauge("voting", "1 if this validator votes. It stops while it is over four blocks behind, or its disk or clock keeps its votes from leaving.", oneIf(s.Voting))
	gauge("current", "1 if this validator has reached the present since it started.", oneIf(s.Current))
	gauge("pooled_bytes", "Bundles that wait to be sealed.", float64(s.PooledBytes))
	gauge("missing_chunks", "Chunks still to fetch of the checkpoint being restored.", float64(s.MissingChunks))
	gauge("missing_blocks", "Old blocks still to fetch.", float64(s.MissingBlocks))
	gauge("missing_profile_pages", "Pages of profiles still to fetch.", float64(s.MissingPages))
	gauge("unchecked_blocks", "Old blocks still to read back since the start.", float64(s.UncheckedBlocks))
	gauge("unchecked_profile_pages", "Pages of profiles still to read back since the start.", float64(s.UncheckedPages))
	gauge("unchecked_shares", "Shares of coded history still to read back or to fetch.", float64(s.Coded.Unchecked))
	gauge("waiting_volumes", "Volumes of history that are packed, and wait to be coded or vouched for.", float64(s.Coded.Waiting))
	gauge("safely_coded_height", "The height up to which enough validators have shown their shares.", float64(s.Coded.Safe))
	r.metrics.presence.collect(gauge, s.Voting)
	h := r.feed.latest()
	gauge("last_block_timestamp_seconds", "When the last block came.", float64(h.at.UnixMilli())/1e3)
	for i := range h.epoch.Plan.Committees {
		gauge("stalled", "1 for a committee whose last slot failed, so that writers go round it.", oneIf(h.epoch.Stalled().Has(i)), "committee", strconv.Itoa(i))
	}
	if names, err := r.evidence.names(""); err == nil {
		gauge("evidence", "Proofs of equivocation that this validator holds.", float64(len(names)))
	}
}

func (r readings) collectQueues(gauge, total sample) {
	stats := r.mesh.Stats()
	gauge("inbox_messages", "Inputs that wait for the core.", float64(r.inbox.size()))
	gauge("journal_backlog_bytes", "Records that wait to be written.", float64(r.wal.size()))
	gauge("keep_backlog_bytes", "Checkpoints, profiles and old blocks that wait to be written.", float64(r.store.Backlog()))
	if free, size, err := r.store.Space(); err == nil {
		gauge("disk_free_bytes", "Room that is left on the data folder's disk.", float64(free))
		gauge("disk_size_bytes", "The size of the data folder's disk.", float64(size))
	}
	gauge("send_queue_bytes", "Messages that wait to be sent.", float64(stats.QueuedBytes))
	gauge("answers_in_memory", "Answers about the past, other than receipts, that are being read or sent.", float64(len(r.history.clients.all.taken)))
	gauge("followers", "Open streams of updates.", float64(r.followers.count()))
	for role, name := range []string{"validator", "processor", "auditor"} {
		gauge("connections", "Open connections, by the peer's role.", float64(stats.Connections[role]), "role", name)
	}
	total("dropped_messages_total", "Messages that grew stale or overflowed a queue.", float64(stats.Dropped))
	total("refused_connections_total", "Incoming connections that proved no known key.", float64(stats.Refused))
	total("shunned_connections_total", "Connections closed for breaking the rules.", float64(stats.Shunned))
	for flow, traffic := range stats.Traffic {
		labels := []string{"kind", flow.Kind, "direction", string(flow.Direction)}
		total("messages_total", "Messages, by kind and direction.", float64(traffic.Messages), labels...)
		total("message_bytes_total", "Bytes of messages, by kind and direction.", float64(traffic.Bytes), labels...)
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
