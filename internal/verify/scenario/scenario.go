// Package scenario reads a scenario file and rehearses it: it creates a network, sends a load, runs
// a timeline of faults and membership changes under a following audit and the conformance
// checks, checks the limits, writes the reports and deletes the network.
//
//	name: Pause              releases:                 timeline:
//	network:                   v2: ./snownet-v2          - wait: 10s
//	  nodes: 10              limits:                     - pause: {fraction: 0.2}
//	load:                      p99: 1s                     for: 20s
//	  rate: 500                                          - restart: {all: true, to_release: v2}
//
// ReadFile reports every mistake that can be found without a network, with its line.
// docs/scenarios.md is the reference of the format.
package scenario

import (
	"time"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/verify/audit"
)

// selfPath, as the path of a release, means the running binary.
const selfPath = "self"

// Scenario is a valid scenario file, with the Overrides applied.
type Scenario struct {
	Name, Description string
	// Seed selects the load and the nodes that selectors draw. 0 draws a new seed.
	Seed    uint64
	Network cluster.UpOptions
	// CustomerAccounts are those that the balances file names.
	CustomerAccounts accountset.Set
	// The chain begins with GeneratedTransferCount transfers, or is a copy of the stopped network in SavedDirectory.
	GeneratedTransferCount int
	SavedDirectory         string
	// BackupLocation, if set, holds the backup that the network continues: that of BackupHeight, or else the highest.
	BackupLocation string
	BackupHeight   uint64
	// Releases maps a release's name to its binary. It always has host.DefaultRelease.
	Releases map[string]string
	// Load.Duration is the minimum length of a generated load, which lasts until the timeline ends.
	Load     replay.Options
	Timeline []Step
	Limits   []Limit
	// Requirements maps a release to the exercises without which the run fails.
	Requirements     map[string][]exercise
	SkipsConformance bool
	// Fees tells the audit the ledgers of the rule versions that the timeline activates.
	Fees audit.FeeTable
}

// hasExistingGenesis reports whether the accounts and the nodes' names are unknown until the network exists.
func (s *Scenario) hasExistingGenesis() bool { return s.SavedDirectory != "" || s.BackupLocation != "" }

// Overrides adapt a scenario file to one run. A zero field changes nothing.
type Overrides struct {
	NodeCount int
	Rate      float64
	Seed      uint64
	// TimeScale multiplies the load's duration and each step's at, for and wait.
	TimeScale float64
	// Releases adds to the file's releases, or replaces them.
	Releases map[string]string
	// BackupLocation replaces the file's.
	BackupLocation string
	// HostAddresses moves the network to agents. Emulated round trips then do not apply.
	HostAddresses []string
}

// Step is one entry of the timeline, and one phase of the report.
type Step struct {
	// Name is unique in the timeline.
	Name string
	// Index is the step's index in the timeline, and Line its line in the file.
	Index, Line int
	// Key is the key of the Action, such as "restart".
	Key    string
	Action Action
	// At, unless nil, is the start time. Otherwise the step starts when the previous one ends.
	At *time.Duration
	// Duration is the length of a wait, of churn, or of a fault that is then undone.
	Duration time.Duration
	// Timeout limits the time that the step may take beyond Duration.
	Timeout time.Duration
	Limits  []Limit

	// releases and sites are those that the step names, which must exist on the hosts.
	releases, sites []string
}
