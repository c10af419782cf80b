package events

import "rowena.example/snownet/client"

// Process holds the times from which an observer infers a node's outages. Only the running process reports them.
type Process struct {
	StartedUnixMs int64 `json:"started_unix_ms"`
	// FirstServedUnixMs is 0 if the process has not served.
	FirstServedUnixMs int64 `json:"first_served_unix_ms,omitempty"`
	// SuspensionBeginUnixMs and SuspensionEndUnixMs bound the last suspension, or are 0 without one.
	SuspensionBeginUnixMs int64 `json:"suspension_begin_unix_ms,omitempty"`
	SuspensionEndUnixMs   int64 `json:"suspension_end_unix_ms,omitempty"`
	// EarlierSuspensions has the begin and end of the ones before it.
	EarlierSuspensions [][2]int64 `json:"earlier_suspensions,omitempty"`
	// InvalidProposals are the blocks that the node has rejected. A change of its release erases its own record of them.
	InvalidProposals []client.InvalidProposal `json:"invalid_proposals,omitempty"`
}

// NewProcess returns the times in status.
func NewProcess(status client.Status) Process {
	return Process{
		StartedUnixMs: status.StartedAtUnixMs, FirstServedUnixMs: status.FirstServedAtUnixMs,
		SuspensionBeginUnixMs: int64(status.Counters["last_suspension_begin_unix_ms"]),
		SuspensionEndUnixMs:   int64(status.Counters["last_suspension_end_unix_ms"]),
		EarlierSuspensions:    status.EarlierSuspensions,
		InvalidProposals:      status.InvalidProposals,
	}
}
