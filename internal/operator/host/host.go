// Package host manages the validator processes of one machine.
//
// Host is the typed, batched interface that the launcher uses. Local implements it in this
// process, and package agent serves a Local to other machines. No call carries a command or a
// path, and the only program that one carries is a release that Options.ReleaseKey verifies.
//
//	credential-update.pem    an agent's credential after a rotation or a revocation
//	genesis/                 genesis.json and accounts.bin, shared by the nodes
//	genesis/registry.json    the network's hosts and departed nodes; claimed-names.json has the names in use
//	policy-peers.json        the other hosts, if this one holds no network yet
//	host-id.json             an agent's Description.ID
//	settings.json            the launcher's settings, stored for a later attach
//	releases/NAME            one binary for each release; .NAME.json has its version
//	snapshots/HASH           snapshot files for new nodes
//	stopped-at               when the network was last stopped
//	down-at                  when 'down' last stopped it
//	nodes/nX/record.json     ports, release, intended state and process identity
//	nodes/nX/should-run      deleted by a stop that cannot write the record
//	nodes/nX/node.json       the validator's configuration
//	nodes/nX/control.json    the validator's standing instructions
//	nodes/nX/node.log        the validator's log; output.log has its standard error
//	nodes/nX/data/           the validator's key and chain data
//
// Every call is idempotent. Several goroutines and processes may use one root directory at once.
package host

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"regexp"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/label"
)

// Host is one machine. An error means that the call as a whole failed, and possibly in part.
type Host interface {
	// Describe returns the host's settings and the network that it holds.
	Describe(context.Context) (Description, error)
	// Install binds the host to a network. It fails if the host holds another one.
	Install(context.Context, Installation) error
	// ReadFile returns the contents of a shared file.
	ReadFile(context.Context, File) (io.ReadCloser, error)
	// WriteFile stores a shared file, if the contents have its hash.
	WriteFile(context.Context, File, io.Reader) error
	// CreateNodes allocates ports and writes the files of nodes, without starting them.
	CreateNodes(context.Context, CreateRequest) ([]NodeInfo, error)
	// ApplyAction applies one action to several nodes at once, and returns those that failed.
	ApplyAction(context.Context, ActionRequest) ([]Failure, error)
	// GetStatus reports on several nodes at once. It leaves out names that the host does not hold.
	GetStatus(context.Context, StatusRequest) ([]NodeStatus, error)
	// ReadLogs returns part of the logs of several nodes.
	ReadLogs(context.Context, LogRequest) ([]LogChunk, error)
	// Uninstall kills all nodes and deletes the network's files. The releases stay.
	Uninstall(context.Context) error
	// UninstallDrained is Uninstall, but deletes nothing unless all nodes have drained and others keep their blocks.
	UninstallDrained(context.Context, UninstallConditions) error
	// RemoveRelease deletes a release, unless a node that has not drained uses it.
	RemoveRelease(ctx context.Context, name string) error
	// RunTask runs a Task. Use Task.Call.
	RunTask(ctx context.Context, task AnyTask, request json.RawMessage) (json.RawMessage, error)
	// RunInputTask runs an InputTask. Use InputTask.Call.
	RunInputTask(ctx context.Context, task AnyTask, request json.RawMessage, input io.Reader) (json.RawMessage, error)
}

// Description is the result of Host.Describe.
type Description struct {
	// ID stays the same when the host's address changes. Only an agent has one.
	ID string `json:"id,omitempty"`
	// AgentVersion is that of the program that answers.
	AgentVersion string `json:"agent_version,omitempty"`
	Platform     string `json:"platform,omitempty"`
	// ReleaseKey is Options.ReleaseKey.
	ReleaseKey ed25519.PublicKey `json:"release_key,omitempty"`

	Site     string    `json:"site,omitempty"`
	LoadOnly bool      `json:"load_only,omitempty"`
	Releases []Release `json:"releases"`
	// GenesisHash is zero if the host holds no network.
	GenesisHash chain.Hash `json:"genesis_hash"`
	HasAccounts bool       `json:"has_accounts"`
	// MemoryBytes is the result of memory.GetTotalBytes.
	MemoryBytes uint64 `json:"memory_bytes,omitempty"`
	// UnmigratedNodes need MigrateTask.
	UnmigratedNodes []string `json:"unmigrated_nodes,omitempty"`
	// IncompatibleReleases cannot read a transfer with a receiver's key, which a node of the host has admitted or stored.
	IncompatibleReleases []string `json:"incompatible_releases,omitempty"`
	// EarlierReleases may be among another host's IncompatibleReleases.
	EarlierReleases []string `json:"earlier_releases,omitempty"`
	// KeepsRegistry is false for an agent of release 4.
	KeepsRegistry bool `json:"keeps_registry,omitempty"`
	// Policy and LastStop are nil for an agent of release 4.
	Policy   *credential.Summary `json:"policy,omitempty"`
	LastStop *NetworkStop        `json:"last_stop,omitempty"`
	// Settings is the last Installation.Settings or CreateRequest.Settings.
	Settings json.RawMessage `json:"settings,omitempty"`
}

// Installation is the argument of Host.Install.
type Installation struct {
	// Genesis is the contents of chain.GenesisFileName.
	Genesis  []byte          `json:"genesis"`
	Settings json.RawMessage `json:"settings"`
	// CommandStart, if it is before the host's last RecordStopTask, fails the call.
	CommandStart CommandStart `json:"command_start,omitzero"`
}

// CreateRequest is the argument of Host.CreateNodes.
type CreateRequest struct {
	Nodes    []NodeSpec      `json:"nodes"`
	Settings json.RawMessage `json:"settings"`
	// AdvertiseHost is the name by which the caller reaches the host. Options.AdvertiseHost overrides it.
	AdvertiseHost     string              `json:"advertise_host,omitempty"`
	Verify            chain.Verification  `json:"verify,omitempty"`
	RetentionBytes    int64               `json:"retention_bytes,omitempty"`
	HistoryStores     history.StoreConfig `json:"history_stores,omitzero"`
	ReceiveIntervalMs float64             `json:"receive_interval_ms,omitempty"`
	// EmulatedRoundTripMs is indexed by two sites.
	EmulatedRoundTripMs map[string]map[string]float64 `json:"emulated_round_trip_ms,omitempty"`
	// SnapshotHash names a SnapshotFile from which the nodes start.
	SnapshotHash chain.Hash `json:"snapshot_hash,omitzero"`
	// Cuts are the partitions that the nodes are in from the start.
	Cuts []uint64 `json:"cuts,omitempty"`
	// CommandStart, if it is before the host's last RecordStopTask, fails the call.
	CommandStart CommandStart `json:"command_start,omitzero"`
}

// NodeSpec describes one node to create.
type NodeSpec struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Release string `json:"release"`
	Archive bool   `json:"archive,omitempty"`
	// GenesisID is the key of a genesis validator. Without it, the node creates a key and joins.
	GenesisID chain.ValidatorID `json:"genesis_id,omitempty"`
}

// NodeInfo describes a node that exists.
type NodeInfo struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	Release       string `json:"release"`
	Archive       bool   `json:"archive,omitempty"`
	PeerAddress   string `json:"peer_address"`
	APIURL        string `json:"api_url"`
	DataDirectory string `json:"data_directory"`
	// Instance is the one that the data directory's label must have. It is zero until the directory is migrated.
	Instance chain.InstanceID `json:"instance,omitzero"`
}

// Action names something that Host.ApplyAction does to a node.
type Action string

const (
	// Start starts a node that is stopped and not drained.
	Start Action = "start"
	// Readdress stops a node that advertises an address which the host has lost, and gives it the new one.
	Readdress Action = "readdress"
	// Stop sends SIGTERM, and SIGKILL after stopTimeout.
	Stop Action = "stop"
	// Kill sends SIGKILL.
	Kill Action = "kill"
	// Wipe kills the node, deletes its data and formats its data directory as a new instance.
	Wipe Action = "wipe"
	// Adopt makes an unavailable data directory a new instance with a new key. If the node's
	// record is unavailable too, the host forgets the node, which can then be created again.
	Adopt Action = "adopt"
	// Pause sends SIGSTOP.
	Pause Action = "pause"
	// Resume sends SIGCONT.
	Resume Action = "resume"
	// Partition adds the node to ActionRequest.Cut.
	Partition Action = "partition"
	// Degrade gives the node ActionRequest.LinkFault, with ActionRequest.Cut as its ID.
	Degrade Action = "degrade"
	// Heal ends the node's partition or link fault ActionRequest.Cut, or all of them if that is 0.
	Heal Action = "heal"
	// Drain tells the node to leave the roster and exit, and starts it if it is stopped.
	Drain Action = "drain"
	// Retire stops a node that the roster no longer has, and records it as drained.
	Retire Action = "retire"
	// Promote makes the node an archive node.
	Promote Action = "promote"
	// RequestRules makes the node pass ActionRequest.RuleRequest on to the chain, until it gets another or starts again.
	RequestRules Action = "request_rules"
	// Delete kills the node and deletes all its files.
	Delete Action = "delete"
)

// ActionRequest is the argument of Host.ApplyAction.
type ActionRequest struct {
	Action Action `json:"action"`
	// Names lists the nodes. If it is empty, Local applies the action to all its nodes, and an agent refuses it.
	Names []string `json:"names"`
	// BootstrapAddresses, if any, replace those of a node that starts.
	BootstrapAddresses []string `json:"bootstrap_addresses,omitempty"`
	// AdvertiseHost is the name by which the caller reaches the host. A node that starts advertises
	// it if the host no longer has the node's previous address.
	AdvertiseHost string `json:"advertise_host,omitempty"`
	// Release, if set, replaces the release of a node that starts.
	Release   string               `json:"release,omitempty"`
	Cut       uint64               `json:"cut,omitempty"`
	LinkFault nodeconfig.LinkFault `json:"link_fault,omitzero"`
	// RuleRequest is the argument of RequestRules.
	RuleRequest nodeconfig.RuleRequest `json:"rule_request,omitzero"`
	// CommandStart, if it is before the host's last RecordStopTask, keeps any node from starting.
	CommandStart  CommandStart  `json:"command_start,omitzero"`
	Preconditions Preconditions `json:"preconditions,omitzero"`
	// Instances is an optional argument of Stop, by node name. Those on an unmounted disk stay stopped when it returns.
	Instances map[string][]chain.InstanceID `json:"instances,omitempty"`
	// Resync is an optional argument of Wipe.
	Resync *Resync `json:"resync,omitempty"`
}

// Failure says why an action failed on one node.
type Failure struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// StatusRequest is the argument of Host.GetStatus.
type StatusRequest struct {
	// Names lists the nodes. If it is empty, the report covers every node of the host.
	Names []string `json:"names"`
	// ProbeTimeoutMs limits the wait for each node's API. With 0, only processes are inspected.
	ProbeTimeoutMs int64 `json:"probe_timeout_ms"`
}

// NodeStatus is a host's report on one node.
type NodeStatus struct {
	NodeInfo
	// PID is 0 if the process does not run.
	PID    int  `json:"pid"`
	Paused bool `json:"paused,omitempty"`
	// WasStarted is false for a node that has never run.
	WasStarted bool `json:"was_started"`
	// ReleaseStartedAtUnixMs is the time since which the node has run only Release, or 0 if that is unknown.
	ReleaseStartedAtUnixMs int64 `json:"release_started_at_unix_ms,omitempty"`
	// LastCrash is the reason of the last exit with an error after which the host restarted the node. A command's start clears it.
	LastCrash string `json:"last_crash,omitempty"`
	// Disk classifies the data directory. It is zero while the node runs.
	Disk label.Classification `json:"disk,omitzero"`
	// ReplacedInstances were replaced without being erased, and so may be intact. Zero stands for an unlabeled one.
	ReplacedInstances []chain.InstanceID `json:"replaced_instances,omitempty"`
	// DataLost means that the node has run, is stopped, and has an available data directory that is empty.
	DataLost bool     `json:"data_lost,omitempty"`
	Draining bool     `json:"draining,omitempty"`
	Drained  bool     `json:"drained,omitempty"`
	Cuts     []uint64 `json:"cuts,omitempty"`
	// DeletionAnnounced is set by AnnounceDeletionTask.
	DeletionAnnounced bool `json:"deletion_announced,omitempty"`
	// AnnouncedNames lists the DeletionAnnouncement.UncontrolledNames that are announced on the node's host.
	AnnouncedNames []string `json:"announced_names,omitempty"`
	// LastStop and RegistryDigest are the same for all nodes of the host.
	LastStop       NetworkStop `json:"last_stop,omitzero"`
	RegistryDigest string      `json:"registry_digest,omitempty"`
	// LinkFaults describes each link fault.
	LinkFaults []string            `json:"link_faults,omitempty"`
	StopCause  inventory.StopCause `json:"stop_cause,omitempty"`
	// Detail is the node's own report. If it is nil, Reason says why.
	Detail *client.Status `json:"detail,omitempty"`
	Reason string         `json:"reason,omitempty"`

	isReplacedByCopy bool
}

var (
	nodeNamePattern = regexp.MustCompile(`^n(0|[1-9][0-9]{0,8})$`)
	labelPattern    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+-]{0,63}$`)
	hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
)

// IsHostName reports whether text is a host name or an IP address.
func IsHostName(text string) bool {
	address, err := netip.ParseAddr(text)
	return err == nil && address.Zone() == "" || hostNamePattern.MatchString(text)
}

// validateNodeName checks that name can be a directory's name.
func validateNodeName(name string) error {
	if !nodeNamePattern.MatchString(name) {
		return fmt.Errorf("node name %q must be n and a number, such as n17", name)
	}
	return nil
}

// ValidateLabel checks the name of a site or a release. kind is "site" or "release".
func ValidateLabel(kind, label string) error {
	if !labelPattern.MatchString(label) {
		return fmt.Errorf("%s name %q must be 1 to 64 letters, digits and . _ + - and begin with a letter or a digit", kind, label)
	}
	return nil
}
