package inventory

import (
	"strings"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/label"
)

// LocalHost is the Host of every node of a one-machine network.
const LocalHost = "local"

// The values of NodeStatus.Health that a node cannot report itself. Package client has the others.
const (
	HealthUnreachable = "unreachable"
	HealthStopped     = "stopped"
)

// HostRecord describes one machine that runs an agent.
type HostRecord struct {
	// ID identifies the agent's directory, whatever its address. It is empty until the agent has answered.
	ID      string `json:"id,omitempty"`
	Address string `json:"address"`
	// Site is empty if the agent has never answered.
	Site string `json:"site"`
	// LoadOnly hosts send load and hold no validators.
	LoadOnly bool `json:"load_only,omitempty"`
	// Retiring hosts are being removed, and take no new node.
	Retiring bool `json:"retiring,omitempty"`
	// IsFromRegistry means that another directory has added the host, so that this one's hosts file may lack it.
	IsFromRegistry bool `json:"from_registry,omitempty"`
}

// NodeState is a node's stage in its life. Whether its process runs is in NodeStatus.
type NodeState string

const (
	// Creating nodes have a name and a host, but no files or addresses yet.
	Creating NodeState = "creating"
	// Active nodes belong to the network, whether or not they run now.
	Active NodeState = "active"
	// Draining nodes have been chosen to leave.
	Draining NodeState = "draining"
	// Drained nodes have left the roster, and never start again.
	Drained NodeState = "drained"
)

// Node identifies and locates one validator process.
type Node struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Host is LocalHost or an agent's address. For an Unmanaged node it is the host name in APIURL.
	Host   string `json:"host"`
	APIURL string `json:"api_url"`
	// DataDirectory is a path on Host.
	DataDirectory string    `json:"data_directory"`
	PeerAddress   string    `json:"peer_address"`
	State         NodeState `json:"state"`
	Archive       bool      `json:"archive"`
	// Instance is that of the data directory's label, or zero if it is unknown.
	Instance chain.InstanceID `json:"instance,omitzero"`
	// Unmanaged nodes are known from the roster only. No host of the network controls their process.
	Unmanaged bool `json:"unmanaged,omitempty"`
}

// IsPresent reports whether the node has been created and has not left.
func (n Node) IsPresent() bool { return n.State == Active || n.State == Draining }

// Intent is what a running command has reserved a node for.
type Intent string

const (
	// IntentStop takes the node out of service for a while, and keeps its data.
	IntentStop Intent = "stop"
	// IntentDelete also deletes the node's data.
	IntentDelete Intent = "delete"
	// IntentUnknown marks a node that a command changed during the observation, so that its status may be outdated.
	IntentUnknown Intent = "unknown"
)

// StopCause says why a node's process does not run. It is empty if the process runs, or its host gave no report.
type StopCause string

// ProcessGone stands for an exit without output, such as that after a signal, and ExitedWithError for any other.
const (
	NeverStarted      StopCause = "never_started"
	StartFailed       StopCause = "start_failed"
	StoppedByOperator StopCause = "stopped_by_operator"
	LeftRoster        StopCause = "left_roster"
	ProcessGone       StopCause = "process_gone"
	ExitedWithError   StopCause = "exited_with_error"
)

// NodeStatus is what is known about one node now.
type NodeStatus struct {
	Node
	// PID is 0 if the process does not run, its host does not answer, or the node is Unmanaged.
	PID            int    `json:"pid"`
	Health         string `json:"health"`
	Reason         string `json:"reason"`
	AcceptedHeight uint64 `json:"accepted_height"`
	LagMs          int64  `json:"lag_ms"`
	Release        string `json:"release"`
	Paused         bool   `json:"paused"`
	// Cuts identifies the partitions that the node is in.
	Cuts []uint64 `json:"cuts,omitempty"`
	// LinkFaults describes each slow link, one-way cut and partial cut that an operator has given the node.
	LinkFaults      []string `json:"link_faults,omitempty"`
	HostUnreachable bool     `json:"host_unreachable,omitempty"`
	// Disk classifies the data directory of a stopped node. It is zero if the node runs or its host gave no report.
	Disk label.Classification `json:"disk,omitzero"`
	// ReplacedInstances are the node's earlier instances that were replaced without being erased. Their keys and blocks may be intact.
	ReplacedInstances []chain.InstanceID `json:"replaced_instances,omitempty"`
	// RecordMissing means that the node's host has answered, and has no record of the node. That proves no loss.
	RecordMissing bool `json:"record_missing,omitempty"`
	// DataLost means that the node has run, is stopped, and has an available data directory that is empty.
	DataLost bool `json:"data_lost,omitempty"`
	// Reserved is set while a command may change the node, and ReservedBy describes that command.
	Reserved   Intent `json:"reserved,omitempty"`
	ReservedBy string `json:"reserved_by,omitempty"`
	// DeletionAnnounced means that a command, possibly in another directory, is about to stop the node or delete its data.
	DeletionAnnounced bool `json:"-"`
	// Detail is the node's own report, or nil if it gave none.
	Detail *client.Status `json:"detail,omitempty"`

	// StopCause is what code decides on. Reason is only for people.
	StopCause StopCause `json:"-"`
	// LastCrash is the reason of the last exit with an error since a command started the node, or "".
	LastCrash string `json:"-"`
	// MayHaveMissedDrain is set for a drained node whose host does not answer, so that its process may still run.
	MayHaveMissedDrain bool `json:"-"`
	// IsUnwritable means that the node's host can store no instruction for it. Only a drain finds that out.
	IsUnwritable bool `json:"-"`
	// InEarlierEpoch means that a recovery may have dropped the node's blocks. MarkEarlierEpochs sets it.
	InEarlierEpoch bool `json:"-"`
	// WasStarted means that the node's host has started it at least once.
	WasStarted bool `json:"-"`
	// ReleaseStartedAtUnixMs is the time since which the node has run only Release, or 0 if its host does not say.
	ReleaseStartedAtUnixMs int64 `json:"-"`
	// MissedDrain means that the node was drained while its host was away. It may have joined again since.
	MissedDrain bool `json:"-"`

	// Owned means that a command is adding or draining the node, and Orphaned that one was interrupted.
	Owned    bool `json:"-"`
	Orphaned bool `json:"-"`
}

// SetDetail stores the node's own report, and the fields that follow from it.
func (s *NodeStatus) SetDetail(detail *client.Status) {
	s.Detail, s.Health, s.Reason, s.AcceptedHeight, s.LagMs = detail, detail.Health, detail.Reason, detail.AcceptedHeight, detail.LagMs
}

// HasNetworkFault reports whether a heal would change the node.
func (s NodeStatus) HasNetworkFault() bool { return len(s.Cuts)+len(s.LinkFaults) > 0 }

// IsServing reports whether the node is ready for clients.
func (s NodeStatus) IsServing() bool { return client.IsServing(s.Health) }

// IsVotingAndServing reports whether the node is a full validator.
func (s NodeStatus) IsVotingAndServing() bool { return s.IsServing() && s.Detail.Voting }

// IsVoter reports whether the node counts towards a quorum, and is not about to leave.
func (s NodeStatus) IsVoter() bool {
	return s.State == Active && s.Detail != nil && s.Detail.Voting && (s.IsServing() || s.Health == client.HealthLagging)
}

// IsAvailable reports whether the node counts towards a quorum, and no command is about to change
// it. That includes a draining node until its history has been copied and it is told to leave.
func (s NodeStatus) IsAvailable() bool {
	return s.Reserved == "" && !s.DeletionAnnounced && (s.IsVoter() || s.State == Draining && s.IsVotingAndServing())
}

// IsCastingVotes differs from IsVoter in that it includes stalled and draining nodes.
func (s NodeStatus) IsCastingVotes() bool {
	return s.Detail != nil && s.Detail.Voting && s.Health != client.HealthDiverged
}

// ListNames returns the name of each of statuses.
func ListNames(statuses []NodeStatus) []string {
	names := make([]string, len(statuses))
	for index, status := range statuses {
		names[index] = status.Name
	}
	return names
}

// UsesAPITLS reports whether the node's API required TLS when the node last started.
func (n Node) UsesAPITLS() bool { return strings.HasPrefix(n.APIURL, "https://") }
