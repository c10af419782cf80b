package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
)

const (
	stateVersion  = 2
	stateFileName = host.OperatorStateFileName
	stateLockName = "network.lock"
)

// ErrNoNetwork is the cause of the error for a directory without a network.
var ErrNoNetwork = errors.New("no network")

// nodeEntry is a Node, plus what a later command needs to finish creating it.
type nodeEntry struct {
	Node
	// GenesisID is the key of a genesis validator. It is cleared before the node first starts.
	GenesisID chain.ValidatorID `json:"genesis_id,omitempty"`
	// FirstRelease is the release with which the node is created.
	FirstRelease string `json:"first_release,omitempty"`
	// Owner is the process that waits for the node to join or to drain.
	Owner process.Identity `json:"owner,omitzero"`
	// IsPromotionPending says that a drain chose the node as its site's archive node while no host controlled it.
	IsPromotionPending bool `json:"is_promotion_pending,omitempty"`
}

// isOrphaned reports whether the node's Add or Drain was interrupted, so that the next one takes over.
func (e nodeEntry) isOrphaned(environment process.Environment) bool {
	return e.Owner.PID != 0 && environment.HasExited(e.Owner)
}

// settings is the part of the state of which every host keeps a copy, for Attach.
type settings struct {
	Sites []string `json:"sites"`
	// SiteRoundTripsMs holds the emulated round trips, in the order of listSitePairs.
	SiteRoundTripsMs  []float64           `json:"site_round_trips_ms,omitempty"`
	RetentionBytes    int64               `json:"retention_bytes,omitempty"`
	HistoryStores     history.StoreConfig `json:"history_stores,omitzero"`
	ReceiveIntervalMs float64             `json:"receive_interval_ms,omitempty"`
	ArchiveCount      int                 `json:"archive_count"`
	FirstRelease      string              `json:"first_release"`
	NextNodeIndex     int                 `json:"next_node_index"`
	// RetentionSetAtUnixMs orders the changes of RetentionBytes, which any directory may make.
	RetentionSetAtUnixMs int64 `json:"retention_set_at_unix_ms,omitempty"`
	// RecreatedInstances has the instances before and after each creation of a node on a host without its
	// record. Any of them may be intact, since that host's disk may only have been unmounted. It is replaced, never modified.
	RecreatedInstances map[string][]chain.InstanceID `json:"recreated_instances,omitempty"`
	// ServingCopies has the name of each node that was created again or has several copies. It is replaced, never modified.
	ServingCopies map[string]servingCopy `json:"serving_copies,omitempty"`
	RecoveryRecord

	ClientAccounts accountset.Set `json:"client_accounts,omitempty"`
}

// state is the contents of stateFileName.
type state struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	Settings    settings   `json:"settings"`
	stateVersion1
	// UnmanagedNodes are the members of the last roster read that no host runs.
	UnmanagedNodes []Node `json:"unmanaged_nodes,omitempty"`
	// DivergedNodes are former UnmanagedNodes that the roster has evicted, and that still answer as diverged.
	DivergedNodes []Node `json:"diverged_nodes,omitempty"`
	// RecoveryMinReady is the UpOptions.MinReady of a recovery's last step, until an Up has completed that step.
	RecoveryMinReady float64 `json:"recovery_min_ready,omitempty"`
	// EstablishedReleases lists the releases that a quorum has run, oldest first, without those that were rolled back.
	EstablishedReleases releaseHistory `json:"established_releases,omitempty"`
	// Releases keeps a name from standing for another binary while nodes use it.
	Releases releaseBindings `json:"releases,omitempty"`
	// RejectedRelease has proposed an invalid block. It is cleared once no node runs it.
	RejectedRelease string `json:"rejected_release,omitempty"`
	// Announcements are those that this directory's commands have not withdrawn yet. Its elements are never modified.
	Announcements []announcementEntry `json:"announcements,omitempty"`
	// ReplacedHostIDs are those of the machines whose address and nodes another one has taken.
	ReplacedHostIDs []string `json:"replaced_host_ids,omitempty"`
	// Hosts is empty for a one-machine network.
	Hosts []inventory.HostRecord `json:"hosts,omitempty"`
	// Nodes is in order of creation.
	Nodes []nodeEntry `json:"nodes"`
}

// decodedState is a state with the bytes that it was decoded from. It is immutable.
type decodedState struct {
	encoded []byte
	state   state
}

// readState returns a copy of the stored state, which the caller may modify.
func (n *Network) readState() (*state, error) {
	path := n.getPath(stateFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && n.hasLostState() {
		return nil, fmt.Errorf("%s is missing, and its nodes may be running: 'snownet up' or 'snownet down' rebuilds it", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s: run 'snownet up', or pass another --dir", ErrNoNetwork, n.directory)
	} else if err != nil {
		return nil, err
	}
	decoded := n.lastRead.Load()
	if decoded == nil || !bytes.Equal(decoded.encoded, encoded) {
		decoded = &decodedState{encoded: encoded}
		if err := json.Unmarshal(encoded, &decoded.state); err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
		if decoded.state.Version < 1 || decoded.state.Version > stateVersion {
			return nil, fmt.Errorf("%s has format version %d, expected %d", path, decoded.state.Version, stateVersion)
		}
		n.lastRead.Store(decoded)
	}
	return decoded.state.clone(), nil
}

func (s *state) clone() *state {
	cloned := *s
	cloned.Hosts, cloned.Nodes = slices.Clone(s.Hosts), slices.Clone(s.Nodes)
	cloned.Settings.Sites, cloned.Settings.SiteRoundTripsMs = slices.Clone(s.Settings.Sites), slices.Clone(s.Settings.SiteRoundTripsMs)
	return &cloned
}

// updateState applies change under the state lock, and stores the result unless change fails.
// change must not wait for a host or a node. An interrupted command still records its effects, so
// the cancellation of ctx is ignored.
func (n *Network) updateState(ctx context.Context, change func(*state) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stateLockTimeout)
	defer cancel()
	return statefile.RunLocked(ctx, n.Environment.Files, n.getPath(stateLockName), func() error {
		current, err := n.readState()
		if err != nil {
			return err
		}
		if err := change(current); err != nil {
			return err
		}
		return statefile.WriteJSONReserved(n.Environment.Files, n.getPath(stateFileName), current)
	})
}

// updateNodes applies change to the entries of the named nodes.
func (n *Network) updateNodes(ctx context.Context, names []string, change func(*nodeEntry)) error {
	return n.updateState(ctx, func(current *state) error {
		for _, entry := range current.findEntries(names) {
			change(entry)
		}
		return nil
	})
}

// findEntries returns the entries of those names that exist, in order of creation.
func (s *state) findEntries(names []string) []*nodeEntry {
	isNamed := buildSet(names)
	var entries []*nodeEntry
	for index := range s.Nodes {
		if isNamed[s.Nodes[index].Name] {
			entries = append(entries, &s.Nodes[index])
		}
	}
	return entries
}

// findNodes returns a status with only its Node for each of names that exists.
func (s *state) findNodes(names []string) []NodeStatus {
	return mapSlice(s.findEntries(names), func(entry *nodeEntry) NodeStatus { return NodeStatus{Node: entry.Node} })
}

func (s *state) listNodes() []Node {
	return mapSlice(s.Nodes, func(entry nodeEntry) Node { return entry.Node })
}

// appendNode gives entry the next unused name, and returns that name.
func (s *state) appendNode(entry nodeEntry) string {
	entry.Name, entry.State = "n"+strconv.Itoa(s.Settings.NextNodeIndex), inventory.Creating
	s.Settings.NextNodeIndex++
	s.Nodes = append(s.Nodes, entry)
	return entry.Name
}

// GetClientAccounts returns UpOptions.ClientAccounts.
func (n *Network) GetClientAccounts() (accountset.Set, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	return current.Settings.ClientAccounts, nil
}

// parseNodeIndex returns 17 for "n17".
func parseNodeIndex(name string) int {
	index, _ := parseLauncherName(name)
	return index
}

// parseLauncherName reports whether name has the form of those that appendNode gives.
func parseLauncherName(name string) (index int, isLauncherName bool) {
	index, err := strconv.Atoi(strings.TrimPrefix(name, "n"))
	return index, err == nil && index >= 0 && name == "n"+strconv.Itoa(index)
}
