package node

import (
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

const metricPrefix = "snownet_"

var (
	// latencyBuckets are dense around the 0.2 to 2 s in which transfers are decided.
	latencyBuckets = []float64{.001, .0025, .005, .01, .025, .05, .1, .15, .2, .3, .4, .5, .6, .8, 1, 1.5, 2, 5, 10}
	outcomeLabels  = map[chain.Outcome]string{
		chain.Accepted: "accepted", chain.InsufficientFunds: "insufficient_funds",
		chain.NonceUsed: "nonce_conflict", chain.NonceExpired: "nonce_expired",
		chain.AccountLimit: "account_limit", chain.KeyPending: "key_pending", chain.KeyReused: "key_reused", chain.KeyLimit: "key_limit",
	}
	healthValues = []engine.Health{engine.Serving, engine.Joining, engine.Lagging, engine.CatchingUp, engine.Stalled, engine.Draining, engine.Diverged}
)

// metricSet holds the metrics that are updated as events happen. statusCollector adds the rest.
type metricSet struct {
	registry          *prometheus.Registry
	stageSeconds      *prometheus.HistogramVec
	logCommitSeconds  prometheus.Histogram
	snapshotSeconds   prometheus.Histogram
	stepDelaySeconds  prometheus.Histogram
	damagedFiles      prometheus.Counter
	diskFreeBytes     prometheus.Gauge
	transfers         [chain.MaxOutcome + 1]prometheus.Counter
	rejectedAnswers   prometheus.Counter
	lastConflictLoser atomic.Pointer[chain.Payment]

	slowestAnswers slowestAnswers

	verificationSeconds, writtenBytes prometheus.Counter
}

func newMetricSet(getStatus func() client.Status) *metricSet {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector(getStatus))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(metricPrefix, registry))
	newLatencyOptions := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: name, Help: help, Buckets: latencyBuckets}
	}
	m := &metricSet{
		registry:         registry,
		stageSeconds:     factory.NewHistogramVec(newLatencyOptions("stage_duration_seconds", "Time that transfers and blocks spend in each stage."), []string{"stage"}),
		logCommitSeconds: factory.NewHistogram(newLatencyOptions("log_commit_duration_seconds", "Time to write and sync one group of log records.")),
		snapshotSeconds:  factory.NewHistogram(newLatencyOptions("snapshot_duration_seconds", "Time to encode, hash and store one snapshot.")),
		stepDelaySeconds: factory.NewHistogram(newLatencyOptions("step_delay_seconds", "Time from a deadline of the engine to its next step.")),
		damagedFiles:     factory.NewCounter(prometheus.CounterOpts{Name: "damaged_files_total", Help: "Damaged files moved to quarantine."}),
		rejectedAnswers:  factory.NewCounter(prometheus.CounterOpts{Name: "rejected_answers_total", Help: "Transfers that were pending at this node and were rejected."}),
		diskFreeBytes:    factory.NewGauge(prometheus.GaugeOpts{Name: "disk_free_bytes", Help: "Free space on the data directory's file system."}),
	}
	m.verificationSeconds = factory.NewCounter(prometheus.CounterOpts{Name: "verification_cpu_seconds_total", Help: "CPU time that checked the signatures and verdicts of peers."})
	m.writtenBytes = factory.NewCounter(prometheus.CounterOpts{Name: "written_bytes_total", Help: "Bytes written to the data directory."})
	transfers := factory.NewCounterVec(prometheus.CounterOpts{Name: "executed_transfers_total", Help: "Transfers of accepted blocks, by outcome."}, []string{"outcome"})
	for outcome, label := range outcomeLabels {
		m.transfers[outcome] = transfers.WithLabelValues(label)
	}
	return m
}

func (m *metricSet) newHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

func (m *metricSet) observeStages(stages []engine.StageTime) {
	m.slowestAnswers.addStages(stages) // It comes first, so that it covers whatever a reader finds in the histogram.
	var stage engine.Stage
	var observer prometheus.Observer
	for _, measurement := range stages {
		if measurement.Stage != stage { // Runs of one stage need one look-up.
			stage, observer = measurement.Stage, m.stageSeconds.WithLabelValues(string(measurement.Stage))
		}
		observer.Observe(measurement.Duration.Seconds())
	}
}

func (m *metricSet) countExecuted(blocks []chain.ExecutedBlock) {
	var counts [len(m.transfers)]int
	for _, block := range blocks {
		for _, outcome := range block.Outcomes {
			counts[outcome]++
		}
	}
	for outcome, count := range counts {
		if count > 0 {
			m.transfers[outcome].Add(float64(count))
		}
	}
}

// statusCollector exports the status at each scrape, so that metrics and status cannot disagree.
type statusCollector func() client.Status

// Describe sends nothing, which registers the collector as unchecked: the counters' names are
// known only once the node runs.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (getStatus statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := getStatus()
	send := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		description := prometheus.NewDesc(metricPrefix+name, help, nil, labels)
		metric, err := prometheus.NewConstMetric(description, kind, value)
		if err != nil {
			metric = prometheus.NewInvalidMetric(description, err)
		}
		metrics <- metric
	}
	send(prometheus.GaugeValue, "node_info", "The node's identity, as labels.", 1,
		prometheus.Labels{"name": status.Name, "site": status.Site, "release": status.Release, "validator_id": status.ValidatorID})
	for _, health := range healthValues {
		send(prometheus.GaugeValue, "health", "1 for the node's current verdict, 0 for the others.",
			convertBool(string(health) == status.Health), prometheus.Labels{"health": string(health)})
	}
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"ready", "1 if /readyz succeeds.", convertBool(client.IsServing(status.Health))},
		{"overloaded", "1 if the status names a bottleneck.", convertBool(status.Bottleneck != "")},
		{"relies_on_verdicts", "1 if the rate exceeds the signature budget.", convertBool(status.ReliesOnVerdicts)},
		{"demoted_proposers", "Proposers that this node passes over.", float64(len(status.Demotions))},
		{"accepted_height", "Highest durably accepted block.", float64(status.AcceptedHeight)},
		{"lag_seconds", "Time since a peer first reported a height that this node lacks.", float64(status.LagMs) / 1000},
		{"member", "1 if the node is in the roster.", convertBool(status.Member)},
		{"voting", "1 if the node casts votes.", convertBool(status.Voting)},
		{"archive", "1 if the node keeps all history.", convertBool(status.Archive)},
		{"roster_validators", "Validators in the roster.", float64(status.RosterSize)},
		{"live_validators", "Validators of the roster that this node does not suspect.", float64(status.LiveCount)},
		{"pending_transfers", "Undecided transfers that clients submitted here.", float64(status.PendingTransfers)},
		{"pooled_transfers", "Transfers held as a collector or proposer.", float64(status.PooledTransfers)},
		{"undecided_blocks", "Blocks above the accepted height.", float64(status.UndecidedBlocks)},
		{"history_from_height", "Lowest height of the newest stored run of blocks.", float64(status.HistoryFromHeight)},
		{"snapshot_height", "Height of the newest stored snapshot.", float64(status.SnapshotHeight)},
		{"sync_lag_blocks", "Blocks left to catch up or backfill.", float64(status.Sync.LagBlocks)},
		{"clock_skew_seconds", "Wall clock minus the median of the peers' clocks.", float64(status.ClockSkewMs) / 1000},
		{"disk_used_bytes", "Size of the data directory.", float64(status.DiskBytes)},
		{"disk_full_in_seconds", "Forecast of the time until the disk of an archive node is full, or 0 if there is none.", float64(status.DiskFullInSeconds)},
		{"warnings", "Warnings in the node's status.", float64(len(status.Warnings))},
	} {
		send(prometheus.GaugeValue, gauge.name, gauge.help, gauge.value, nil)
	}
	for name, value := range status.Counters {
		if !strings.HasSuffix(name, "_unix_ms") { // Those are times, not totals.
			send(prometheus.CounterValue, name+"_total", "The counter "+name+" of /v1/status. See docs/metrics.md.", float64(value), nil)
		}
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
