// Package report defines the record of a rehearsal, renders it, and compares two of them.
//
// An output directory holds three renderings of one Run:
//
//	run.json     the whole record, versioned, which Read and Compare use
//	junit.xml    one test case for each Check
//	report.html  one page with its scripts, styles and data inside, which makes no request
//
// Every string in a Run is untrusted text, and each rendering escapes it.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/verify/audit"
	"rowena.example/snownet/internal/verify/canary"
	"rowena.example/snownet/internal/verify/finding"
)

// FormatVersion is the version of run.json.
const FormatVersion = 1

// The files that WriteFiles writes.
const (
	JSONFileName  = "run.json"
	JUnitFileName = "junit.xml"
	HTMLFileName  = "report.html"
)

// Run is the record of one rehearsal. Times in seconds count from the start of the load.
type Run struct {
	Version     int             `json:"version"`
	Name        string          `json:"name"`
	Description string          `json:"description,omitempty"`
	Verdict     finding.Verdict `json:"verdict"`
	StartedAt   time.Time       `json:"started_at"`
	// TimeZero is the start of the load, if it started.
	TimeZero      time.Time  `json:"time_zero,omitzero"`
	IsInterrupted bool       `json:"interrupted,omitempty"`
	Setup         Setup      `json:"setup"`
	Checks        []Check    `json:"checks"`
	Exercises     []Exercise `json:"exercises,omitempty"`
	// ReleaseComparisons has the result of each compare step.
	ReleaseComparisons []canary.Comparison `json:"release_comparisons,omitempty"`
	// Logs has the paths of the saved logs of nodes, relative to the output directory.
	Logs []string `json:"logs,omitempty"`
	// RepeatCommand is a shell command that runs the same scenario with the same seed and binaries.
	RepeatCommand string `json:"repeat_command,omitempty"`
	// KeptDirectory holds the network, if the run has left it running.
	KeptDirectory string `json:"kept_directory,omitempty"`
	// WorstPhase names the phase that delayed the slowest transfer, if there are several.
	WorstPhase string `json:"worst_phase,omitempty"`
	// Notes qualify the result without changing the verdict.
	Notes []string `json:"notes,omitempty"`

	Total Phase `json:"total"`
	// Phases are in order of their start, and may overlap.
	Phases           []Phase  `json:"phases"`
	Events           []Event  `json:"events"`
	Samples          []Sample `json:"samples"`
	AcceptedBySecond []uint64 `json:"accepted_by_second"`
	// Replay and Audit are nil if the rehearsal ended before they had a result.
	Replay *replay.Summary `json:"replay"`
	Audit  *audit.Report   `json:"audit"`
}

// Setup describes the network, the load and the machine that ran the rehearsal.
type Setup struct {
	NodeCount    int `json:"node_count"`
	AccountCount int `json:"account_count"`
	// HostCount is 0 for one machine.
	HostCount      int      `json:"host_count"`
	SiteRoundTrips []string `json:"site_round_trips,omitempty"`
	// Rate is 0 for a trace that keeps its own times.
	Rate        float64 `json:"rate"`
	DoubleSpend float64 `json:"double_spend"`
	Trace       string  `json:"trace,omitempty"`
	Seed        uint64  `json:"seed"`
	// Release is that of the genesis validators.
	Release string `json:"release"`
	// BinaryHashes has the SHA-256 of each release of a one-machine network.
	BinaryHashes map[string]chain.Hash `json:"binary_hashes,omitempty"`
	Platform     string                `json:"platform"`
	CoreCount    int                   `json:"core_count"`
	// SavedState describes the head and the settings of a saved network. Release 4 did not record it.
	SavedState string `json:"saved_state,omitempty"`
	// Settings has the rest of what must be equal in comparable runs. Release 1 did not record it.
	Settings map[string]string `json:"settings,omitempty"`
}

// Exercise says whether a release did one of the things that a release can break.
type Exercise struct {
	Release string `json:"release"`
	Name    string `json:"name"`
	// Seconds is when it first did, or nil if it never did. Node is the node that did, if that is known.
	Seconds *float64 `json:"seconds"`
	Node    string   `json:"node,omitempty"`
}

// Group classifies checks.
type Group string

// The groups, in the order of the reports.
const (
	PromiseGroup     Group = "promise"
	ConformanceGroup Group = "release"
	ComparisonGroup  Group = "canary"
	LimitGroup       Group = "limit"
	StepGroup        Group = "step"
	RunGroup         Group = "run"
)

// Check is the verdict on one promise, limit, step or condition of the run.
type Check struct {
	Group    Group             `json:"group"`
	Name     string            `json:"name"`
	Verdict  finding.Verdict   `json:"verdict"`
	Detail   string            `json:"detail"`
	Findings []finding.Finding `json:"findings,omitempty"`
	// Failure says what went wrong if the check has failed, whereas Name says what was expected.
	Failure string `json:"failure,omitempty"`
	// IsEvidenceMissing distinguishes "could not be checked" from "did not apply to this run".
	IsEvidenceMissing bool `json:"evidence_missing,omitempty"`
}

// Phase measures one interval. Its latencies cover the transfers that were scheduled in it, and its
// throughput the acceptances that arrived in it.
type Phase struct {
	Name string `json:"name"`
	// Action is empty if the phase does nothing to the network.
	Action       string  `json:"action,omitempty"`
	Detail       string  `json:"detail,omitempty"`
	BeginSeconds float64 `json:"begin_seconds"`
	EndSeconds   float64 `json:"end_seconds"`

	// LatencyMs covers conflict-free transfers. Only Run.Total has ConflictLatencyMs.
	LatencyMs         replay.Latency `json:"latency_ms"`
	ConflictLatencyMs replay.Latency `json:"conflict_latency_ms,omitzero"`
	AcceptedPerSecond float64        `json:"accepted_per_second"`
	// CPUCores is the median node's mean, and the peaks are those of any node. Each is nil without a sample.
	CPUCores        *float64 `json:"cpu_cores"`
	PeakMemoryBytes *float64 `json:"peak_memory_bytes"`
	PeakDiskBytes   *float64 `json:"peak_disk_bytes"`
}

// Event is a fault or a membership change.
type Event struct {
	Seconds float64  `json:"seconds"`
	Action  string   `json:"action"`
	Nodes   []string `json:"nodes"`
}

// Sample summarizes the nodes at one time. A Spread is nil if no node reported the value.
type Sample struct {
	Seconds       float64        `json:"seconds"`
	RosterSize    int            `json:"roster_size"`
	HealthCounts  map[string]int `json:"health_counts"`
	ReleaseCounts map[string]int `json:"release_counts"`
	Height        *Spread        `json:"height"`
	CPUCores      *Spread        `json:"cpu_cores"`
	MemoryBytes   *Spread        `json:"memory_bytes"`
	DiskBytes     *Spread        `json:"disk_bytes"`
	// RunnerCPUCores is what the process that runs the scenario used since the previous sample, or 0 if that is unknown.
	RunnerCPUCores float64 `json:"runner_cpu_cores,omitzero"`
}

// Spread is the distribution of one value over the nodes.
type Spread struct {
	Min    float64 `json:"min"`
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

// NewSpread sorts values and summarizes them. It returns nil if there are none.
func NewSpread(values []float64) *Spread {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return &Spread{values[0], values[len(values)/2], values[len(values)-1]}
}

// RoundSeconds converts duration to seconds with three decimals.
func RoundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

// CombineVerdicts combines the verdicts of the checks that applied to a run.
func CombineVerdicts(checks []Check) finding.Verdict {
	var verdicts []finding.Verdict
	for _, check := range checks {
		if check.Verdict != finding.Unchecked || check.IsEvidenceMissing {
			verdicts = append(verdicts, check.Verdict)
		}
	}
	return finding.Combine(verdicts...)
}

// ListAllPhases returns Phases, followed by Total.
func (r *Run) ListAllPhases() []Phase { return append(slices.Clone(r.Phases), r.Total) }

// WriteFiles writes the three renderings into directory.
func (r *Run) WriteFiles(directory string) error {
	return errors.Join(
		writeFile(filepath.Join(directory, JSONFileName), func(output io.Writer) error { return json.NewEncoder(output).Encode(r) }),
		writeMarkup(filepath.Join(directory, JUnitFileName), r.writeJUnit),
		writeMarkup(filepath.Join(directory, HTMLFileName), r.writeHTML))
}

// writeMarkup writes HTML or XML in which no text can change the direction of other text.
func writeMarkup(path string, write func(io.Writer) error) error {
	var markup strings.Builder
	if err := write(&markup); err != nil {
		return fmt.Errorf("render %s: %w", path, err)
	}
	return writeFile(path, func(output io.Writer) error {
		_, err := io.WriteString(output, finding.EscapeDirections(markup.String()))
		return err
	})
}

func writeFile(path string, write func(io.Writer) error) error {
	if err := statefile.Replace(vfs.OS{}, path, 0o644, func(file statefile.Output) error { return write(file) }); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// Read reads a run.json file, or the one in the directory at path.
func Read(path string) (*Run, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, JSONFileName)
	}
	run, err := statefile.ReadJSON[Run](path)
	if err != nil {
		return nil, fmt.Errorf("expected an output directory of 'snownet run', or its %s: %w", JSONFileName, err)
	}
	if run.Version != FormatVersion || len(run.Checks) == 0 {
		return nil, fmt.Errorf("%s has version %d and %d checks; expected the %s of 'snownet run', version %d", path, run.Version, len(run.Checks), JSONFileName, FormatVersion)
	}
	return &run, nil
}
