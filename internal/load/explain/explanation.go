package explain

import (
	"fmt"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
)

// Explanation is one transfer's history. A time that is unknown is 0.
type Explanation struct {
	Row *uint64 `json:"row,omitempty"`
	ID  string  `json:"id"`
	client.Payment
	results.Labels
	Status results.Status `json:"status"`
	Reason string         `json:"reason,omitempty"`
	Height uint64         `json:"height,omitempty"`

	SentUnixMs     int64   `json:"sent_unix_ms,omitempty"`
	AnsweredUnixMs int64   `json:"answered_unix_ms,omitempty"`
	LatencyMs      float64 `json:"latency_ms,omitempty"`
	// FirstNode got the first of AttemptCount sends, and Node gave the answer.
	FirstNode    string `json:"first_node,omitempty"`
	Node         string `json:"node,omitempty"`
	AttemptCount uint64 `json:"attempts,omitempty"`

	// Block decided the transfer. It is nil if none did, or if no node stores it.
	Block  *Block  `json:"block,omitempty"`
	Stages []Stage `json:"stages,omitempty"`
	// Events and RosterChanges are those that took effect or lasted while the transfer was undecided.
	Events        []Event        `json:"events,omitempty"`
	RosterChanges []RosterChange `json:"roster_changes,omitempty"`
	Cause         Cause          `json:"cause"`
	Notes         []string       `json:"notes,omitempty"`

	// searchSpan is the result of measureQuorumLoss.
	searchSpan interval
}

// Block summarizes an accepted block.
type Block struct {
	Height uint64 `json:"height"`
	// Proposer is a name, or else a validator ID.
	Proposer      string `json:"proposer"`
	TimeUnixMs    int64  `json:"time_unix_ms,omitempty"`
	TransferCount int    `json:"transfer_count"`

	rosterChanges []RosterChange
}

// RosterChange is a block's request to change the roster.
type RosterChange struct {
	Height uint64 `json:"height"`
	Kind   string `json:"kind"`
	Name   string `json:"name"`
}

// Event is a fault or a membership change that a command caused.
type Event struct {
	UnixMs  int64         `json:"unix_ms"`
	Action  events.Action `json:"action"`
	Nodes   []string      `json:"nodes"`
	Command string        `json:"command,omitempty"`
}

// StageName is a key of stageDescriptions.
type StageName string

// StageNetwork replaces StageProposal and StageDecision if the block's time is unknown.
const (
	StageHeld     StageName = "held"
	StageSend     StageName = "send"
	StageFailover StageName = "failover"
	StageProposal StageName = "proposal"
	StageDecision StageName = "decision"
	StageNetwork  StageName = "network"
)

var stageDescriptions = map[StageName]string{
	StageHeld:     "held for earlier rows, before its scheduled time",
	StageSend:     "from the scheduled time to the first send",
	StageFailover: "until the client's last resend",
	StageProposal: "until its block was proposed",
	StageDecision: "until that block was decided and the client had the answer",
	StageNetwork:  "until the client had the answer",
}

// Stage is one part of a transfer's time. All but StageHeld add up to its latency.
type Stage struct {
	Name       StageName `json:"name"`
	DurationMs float64   `json:"ms"`
}

// CauseKind classifies a Cause.
type CauseKind string

// CauseUnknown also covers a transfer that was not slow.
const (
	CauseClient    CauseKind = "client"
	CauseNoQuorum  CauseKind = "no_quorum"
	CauseProposer  CauseKind = "proposer"
	CauseEntryNode CauseKind = "entry_node"
	CauseUnknown   CauseKind = "unknown"
)

// Cause is what explains most of a transfer's time.
type Cause struct {
	Kind    CauseKind `json:"kind"`
	Node    string    `json:"node,omitempty"`
	Message string    `json:"message"`
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).Format("15:04:05.000") }

// Format returns the explanation as lines of text, with local times.
func (x *Explanation) Format() string {
	var text strings.Builder
	appendLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-10s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	row := ""
	if x.Row != nil {
		row = fmt.Sprintf("row %d: ", *x.Row)
	}
	appendLine("transfer", "%s%s%s", row, chain.Payment(x.Payment).Describe(), x.FormatLabels())
	appendLine("id", "%s", x.ID)
	appendLine("outcome", "%s", strings.TrimSpace(fmt.Sprint(x.Status, " ", x.Reason)))
	if x.SentUnixMs != 0 {
		appendLine("sent", "%s", strings.TrimSuffix(formatTime(x.SentUnixMs)+" to "+x.FirstNode, " to "))
	}
	if x.AttemptCount > 1 {
		appendLine("failovers", "%d", x.AttemptCount-1)
	}
	if block := x.Block; block != nil && block.TimeUnixMs != 0 {
		appendLine("block", "%s height %d, proposed by %s with %d transfers", formatTime(block.TimeUnixMs), block.Height, block.Proposer, block.TransferCount)
	} else if block != nil {
		appendLine("block", "height %d, proposed by %s with %d transfers", block.Height, block.Proposer, block.TransferCount)
	}
	if x.AnsweredUnixMs != 0 {
		appendLine("answered", "%s by %s, after %.0f ms", formatTime(x.AnsweredUnixMs), x.Node, x.LatencyMs)
	}
	for _, stage := range x.Stages {
		appendLine("stage", "%6.0f ms %s", stage.DurationMs, stageDescriptions[stage.Name])
	}
	for _, event := range x.Events {
		appendLine("event", "%s %s %s", formatTime(event.UnixMs), event.Action, inventory.FormatNames(event.Nodes))
	}
	for _, change := range x.RosterChanges {
		appendLine("roster", "%s %s at height %d", change.Kind, change.Name, change.Height)
	}
	for _, note := range x.Notes {
		appendLine("note", "%s", note)
	}
	appendLine("cause", "%s", x.Cause.Message)
	return text.String()
}
