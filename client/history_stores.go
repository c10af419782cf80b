package client

import (
	"fmt"
	"strings"
)

// slowStoreMs is the ResponseMs from which a store counts as slow.
const slowStoreMs = 1000

// HistoryStore is what an archive node's process has observed of one object store to which it tiers its history.
type HistoryStore struct {
	URL            string `json:"url"`
	Error          string `json:"error,omitempty" doc:"Why the last listing, read or write has failed, if one has."`
	ResponseMs     int64  `json:"response_ms" doc:"Time of one request of the last listing that succeeded."`
	FaultCount     int    `json:"fault_count" doc:"Objects that were missing, truncated or altered."`
	OpenFaultCount int    `json:"open_fault_count" doc:"Those of them that are not repaired yet."`
	LastFault      string `json:"last_fault,omitempty"`

	ProvenRanges []HeightRange `json:"proven_ranges,omitempty" doc:"The heights that the node can read from the store, by its last listing."`
}

// IsHealthy reports whether the store answers in time, and lacks no object that it should have.
func (s HistoryStore) IsHealthy() bool {
	return s.Error == "" && s.ResponseMs < slowStoreMs && s.OpenFaultCount == 0
}

// DescribeProblem returns one line about the error, the delay and the faults of s, or "" if it has none.
func (s HistoryStore) DescribeProblem() string {
	var problems []string
	if s.Error != "" {
		problems = append(problems, "fails: "+s.Error)
	}
	if s.ResponseMs >= slowStoreMs {
		problems = append(problems, fmt.Sprintf("is slow: a request took %d ms", s.ResponseMs))
	}
	if s.FaultCount > 0 {
		problems = append(problems, fmt.Sprintf("has had missing or damaged objects (%d in all, %d not repaired; the last: %s)", s.FaultCount, s.OpenFaultCount, s.LastFault))
	}
	if len(problems) == 0 {
		return ""
	}
	return fmt.Sprintf("the history store %s %s", s.URL, strings.Join(problems, ", and "))
}
