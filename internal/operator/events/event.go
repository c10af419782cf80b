// Package events records the faults and membership changes that commands cause, and derives from
// them the state of every node at any time.
//
// A Log is a few files of JSON lines in a network's directory, which several processes append to
// and read at once. A Timeline is a pure function of a list of events.
package events

// Action says what happened to the nodes of an Event.
type Action string

// The actions that commands record.
const (
	// Command is the beginning of a command that sends load. It has no nodes.
	Command Action = "command"
	// Create lists the genesis validators.
	Create Action = "create"
	// Start means that the processes run. They may still be catching up.
	Start Action = "start"
	// Ready means that a command which waited for the nodes saw them vote and serve.
	Ready Action = "ready"
	// Stop is a graceful stop.
	Stop Action = "stop"
	// Kill is a SIGKILL.
	Kill Action = "kill"
	// Wipe is a SIGKILL and the deletion of the chain data.
	Wipe Action = "wipe"
	// Pause is a SIGSTOP.
	Pause Action = "pause"
	// Resume is a SIGCONT.
	Resume Action = "resume"
	// Drain means that the nodes were asked to leave.
	Drain Action = "drain"
	// Leave means that the nodes have left the roster and never run again.
	Leave Action = "leave"
	// Partition cuts the nodes off from all others.
	Partition Action = "partition"
	// Degrade makes the nodes' peer links slow, or cuts them in one direction or from some peers only.
	Degrade Action = "degrade"
	// Heal ends one partition or Degrade of the nodes, or all of them.
	Heal Action = "heal"
	// Recover starts a new epoch whose roster is the nodes.
	Recover Action = "recover"
	// Disagree means that a command saw the nodes stalled at a block that they find invalid. It changes no node's state.
	Disagree Action = "disagree"
	// Exit means that a drain found that the processes had ended before they left the roster. It changes no node's state.
	Exit Action = "exit"
)

// The actions that an observer adds to a Timeline, for changes that no command caused.
const (
	// Join and Evict are roster changes that the chain has executed.
	Join  Action = "join"
	Evict Action = "evict"
	// ImpliedReady is Ready for a node that still runs.
	ImpliedReady Action = "implied_ready"
	// Between OutageBegin and OutageEnd the nodes did not answer.
	OutageBegin Action = "outage_begin"
	OutageEnd   Action = "outage_end"
	// Between RejoinBegin and RejoinEnd the nodes may be outside the roster after an eviction.
	RejoinBegin Action = "rejoin_begin"
	RejoinEnd   Action = "rejoin_end"
)

// Origin says who caused an event.
type Origin struct {
	// User is USER@HOST.
	User string `json:"user,omitempty"`
	// Command is the command line, without the program's name.
	Command string `json:"command,omitempty"`
	// Seed is the seed of the command's random draws, also if it was not given on the command line.
	Seed *uint64 `json:"seed,omitempty,string"`
}

// Event is one line of the log: a change that took effect between the two wall-clock times, on the
// nodes listed.
type Event struct {
	Version     int      `json:"version"`
	BeginUnixMs int64    `json:"begin_unix_ms"`
	EndUnixMs   int64    `json:"end_unix_ms"`
	Action      Action   `json:"action"`
	Nodes       []string `json:"nodes"`
	// Cut identifies a partition or a Degrade. Two nodes are connected if they are in the same set of partitions. A
	// Heal without a Cut removes its nodes from all cuts.
	Cut uint64 `json:"cut,omitempty"`
	// Heights holds each reachable node's accepted height just after a partition or before a heal.
	// For Disagree, it holds the height of each node's invalid block.
	Heights map[string]uint64 `json:"heights,omitempty"`
	// ActiveCuts holds, in a Heal, Degrade or Drain, the partitions that the hosts reported for its nodes just before. It is nil if they are unknown.
	ActiveCuts []uint64 `json:"active_cuts,omitzero"`
	// UndegradedNodes holds, in the same events, those of its nodes whose hosts reported no Degrade just before.
	UndegradedNodes []string `json:"undegraded_nodes,omitempty"`
	// ExitedNodes holds, in a Stop, Kill, Wipe, Drain or Pause, those of its nodes whose hosts reported no process just before.
	ExitedNodes []string `json:"exited_nodes,omitempty"`
	// SilentNodes holds, in the same events, those whose process did not answer just before.
	SilentNodes []string `json:"silent_nodes,omitempty"`
	// Processes holds, in the same events, what the process of each other node reported just before.
	Processes map[string]Process `json:"processes,omitempty"`
	// AcceptedUnixMs is, in a Disagree, the time of a block that was accepted before the stall, or 0 if that is unknown.
	AcceptedUnixMs int64 `json:"accepted_unix_ms,omitempty"`
	// DroppedBlockCount is, in a Recover, the number of blocks that are known to have been accepted, and that the new epoch lacks.
	DroppedBlockCount uint64 `json:"dropped_block_count,omitempty"`
	Origin
	// Checkpoint marks an event that restates the effect of older events, which have been deleted.
	// Nothing is known about the time before it.
	Checkpoint bool `json:"checkpoint,omitempty"`
}
