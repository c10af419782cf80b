// Package replay sends generated or recorded transfers to a network and measures the answers.
//
// The load is open loop: a transfer's send time never depends on an earlier answer, and its latency
// runs from the scheduled time. A transfer without an answer is infinitely slow.
//
//	load ──steps──> tracker ──jobs──> link (signs) ──exchange──> generator ──> client.Pool
//	  ^                │ ^                                           │
//	  └──answers───────┘ └───────────────────outcomes────────────────┘
//
// One goroutine owns the load and the tracker, and plans one second ahead of the schedule. Each
// generator keeps the schedule on its own monotonic clock, in this process or in an agent. Memory
// depends on the number of accounts and of unanswered transfers, not on the length of the run.
package replay

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"rowena.example/snownet/internal/load/trace"
)

// The defaults of the replay command.
const (
	DefaultRate         = 1000
	DefaultDuration     = 10 * time.Second
	DefaultDoubleSpend  = 0.03
	DefaultDrainTimeout = 30 * time.Second
	// DefaultMaxUnanswered is 100 s of the reference load, and takes under 1 GiB.
	DefaultMaxUnanswered = 500_000
)

// MaxDuration is the longest schedule. A load that Options.Stop is to end uses it.
const MaxDuration = 365 * 24 * time.Hour

// MaxRate is the highest rate, in transfers a second.
const MaxRate = 1_000_000

const (
	// unansweredLimit keeps Options.MaxUnanswered below the capacity of a client.Pool.
	unansweredLimit = 3_000_000
	// maxStartLateness is how far StartAt may lie in the past, for a command that started slowly.
	maxStartLateness = time.Minute
)

// Options configure Run.
type Options struct {
	// TracePath selects a trace. If it is empty, the load is generated.
	TracePath string
	// ManifestPath is the new file for a trace's manifest. If it is empty, that file is in the network's directory.
	ManifestPath string
	// ResumePath, unless empty, is the manifest of the replay to finish. It supplies the options that are absent.
	ResumePath string
	// Rate is in transfers a second. 0 means the trace's own times, or else DefaultRate.
	Rate float64
	// Duration ends the schedule. 0 means the whole trace, or the whole Schedule, or else DefaultDuration.
	Duration time.Duration
	// Schedule, unless empty, replaces the Rate of a generated load.
	Schedule Schedule
	Senders  Senders
	// DoubleSpend is the number of conflict groups per transfer: at most 0.5.
	DoubleSpend float64
	// Recheck is the share of the answered transfers that are looked up and sent again.
	Recheck float64
	// Seed selects the generated load. 0 draws a new seed.
	Seed uint64
	// KeepNonces sends a trace's nonces as they are.
	KeepNonces bool
	// Ordered holds each row of a trace until the earlier rows that its outcome depends on are answered.
	Ordered bool
	// FromSites sends from an agent in every site instead of from this process.
	FromSites bool
	// StartAt is time zero. The zero value starts as soon as possible.
	StartAt time.Time
	// DrainTimeout is the wait for answers after the last send. 0 means DefaultDrainTimeout.
	DrainTimeout time.Duration
	// MaxUnanswered bounds memory, at about 1.1 KB a row. At the bound, later rows wait, and that
	// wait counts in their latency. 0 means DefaultMaxUnanswered.
	MaxUnanswered int
	// MaxP99, unless 0, is the limit that Summary.Check applies to both p99 latencies.
	MaxP99 time.Duration
	// ResultsPath, unless empty, receives the results file.
	ResultsPath string

	// Stop, when closed, ends the schedule early. Unlike an interruption, that is no failure, and
	// the whole DrainTimeout applies.
	Stop <-chan struct{}
	// ReportStart, unless nil, receives time zero once it is fixed.
	ReportStart func(timeZero time.Time)
	// ReportProgress, unless nil, receives a line every few seconds, from several goroutines.
	ReportProgress func(format string, arguments ...any)

	// usesAdjacentNonces resumes a manifest of version 1.
	usesAdjacentNonces bool
	// maxAnsweredPendingOverride, unless 0, replaces maxAnsweredPending in tests.
	maxAnsweredPendingOverride int
}

// Validate checks the options without contacting the network.
func (o Options) Validate() error {
	hasTrace, manifestPath := o.TracePath != "" || o.ResumePath != "", cmp.Or(o.ResumePath, o.ManifestPath)
	switch {
	case math.IsNaN(o.Rate) || o.Rate < 0 || o.Rate > MaxRate:
		return fmt.Errorf("--rate %g must be above 0 and at most %d", o.Rate, MaxRate)
	case o.Duration < 0 || o.Duration > MaxDuration:
		return fmt.Errorf("--duration %s must be above 0 and at most %s", o.Duration, MaxDuration)
	case math.IsNaN(o.DoubleSpend) || o.DoubleSpend < 0 || o.DoubleSpend > 0.5:
		return fmt.Errorf("--double-spend %g must be 0 to 0.5; 3%% is 0.03", o.DoubleSpend)
	case !(o.Recheck >= 0 && o.Recheck <= 1):
		return fmt.Errorf("--recheck %g must be 0 to 1; a fifth is 0.2", o.Recheck)
	case o.DrainTimeout < 0 || o.DrainTimeout > MaxDuration:
		return fmt.Errorf("--drain-timeout %s must be above 0 and at most %s", o.DrainTimeout, MaxDuration)
	case o.MaxUnanswered < 0 || o.MaxUnanswered > unansweredLimit:
		return fmt.Errorf("--max-unanswered %d must be above 0 and at most %d", o.MaxUnanswered, unansweredLimit)
	case o.MaxP99 < 0:
		return fmt.Errorf("--max-p99 %s must be above 0", o.MaxP99)
	case hasTrace && (len(o.Schedule) > 0 || o.Senders != ""):
		return errors.New("--schedule and --senders shape a generated load, and exclude a trace")
	case len(o.Schedule) > 0 && o.Rate > 0:
		return errors.New("--schedule excludes --rate")
	case len(o.Schedule) > 0 && o.getSchedule().GetPeakRate() == 0:
		return fmt.Errorf("--duration %s ends before the first transfer of --schedule", o.Duration)
	case o.ManifestPath != "" && (o.TracePath == "" || o.ResumePath != ""):
		return errors.New("--manifest needs a trace, and excludes --resume")
	case manifestPath != "" && o.ResultsPath != "" && trace.IsSameFile(manifestPath, o.ResultsPath):
		return fmt.Errorf("--results %s would overwrite the manifest", o.ResultsPath)
	case o.KeepNonces && !hasTrace:
		return errors.New("--keep-nonces needs a trace")
	case o.Ordered && (!hasTrace || o.DoubleSpend > 0):
		return errors.New("--ordered needs a trace, and excludes --double-spend")
	case !o.StartAt.IsZero() && (time.Since(o.StartAt) > maxStartLateness || time.Until(o.StartAt) > MaxDuration):
		return fmt.Errorf("--start-at %d is %s; expected Unix time in milliseconds, in the future",
			o.StartAt.UnixMilli(), o.StartAt.UTC().Format(time.RFC3339))
	case o.TracePath != "" && o.ResultsPath != "" && trace.IsSameFile(o.TracePath, o.ResultsPath):
		return fmt.Errorf("--results %s would overwrite the trace", o.ResultsPath)
	}
	return cmp.Or(o.Schedule.validate(), o.Senders.validate())
}

// getSchedule returns the whole schedule of a generated load.
func (o Options) getSchedule() Schedule {
	if len(o.Schedule) == 0 {
		rate := cmp.Or(o.Rate, DefaultRate)
		return Schedule{{rate, rate, cmp.Or(o.Duration, DefaultDuration)}}
	}
	return o.Schedule.resize(cmp.Or(o.Duration, o.Schedule.GetDuration()))
}
