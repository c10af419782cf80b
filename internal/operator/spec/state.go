package spec

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
)

// ListSites returns the genesis sites, and those of hosts that were added later.
func (s *State) ListSites() []string {
	sites := slices.Clone(s.Settings.Sites)
	for _, record := range s.Hosts {
		if record.Site != "" {
			sites = collections.AppendUnique(sites, record.Site)
		}
	}
	return sites
}

// AnnouncementEntry lets a later command withdraw the announcement of one that was killed, or that missed a host.
type AnnouncementEntry struct {
	ID    uint64           `json:"id"`
	Owner process.Identity `json:"owner"`
	Nodes []inventory.Node `json:"nodes"`
	// FailedAt is the time of the first withdrawal that a host has missed.
	FailedAt time.Time `json:"failed_at,omitzero"`
}

// HasLostState reports whether the directory is that of a one-machine network without its state file.
// An agent's directory has no account seed.
func (d *Directory) HasLostState() bool {
	return !statefile.Exists(d.GetPath(StateFileName)) && d.Local.HasNodes() && statefile.Exists(d.GetPath(AccountSeedFileName))
}

func BuildEntry(address string, report host.NodeStatus) NodeEntry {
	node := inventory.Node{
		Name: report.Name, Site: report.Site, Host: address, APIURL: report.APIURL, PeerAddress: report.PeerAddress,
		DataDirectory: report.DataDirectory, Instance: report.Instance, Archive: report.Archive, State: inventory.Active,
	}
	if report.Drained {
		node.State = inventory.Drained
	} else if report.Draining {
		node.State = inventory.Draining
	}
	return NodeEntry{Node: node}
}

func (s *State) AppendHosts(addresses []string) {
	for _, address := range addresses {
		if !slices.ContainsFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.Address == address }) {
			s.Hosts = append(s.Hosts, inventory.HostRecord{Address: address})
		}
	}
}

// SortEntries puts entries in order of creation, and returns them.
func SortEntries(entries []NodeEntry) []NodeEntry {
	slices.SortStableFunc(entries, func(a, b NodeEntry) int { return inventory.ParseNodeIndex(a.Name) - inventory.ParseNodeIndex(b.Name) })
	return entries
}

// MaxRandomID keeps a cut's ID exact in JavaScript, and the sum of a node's cuts below 2^64.
const MaxRandomID = 1<<53 - 1

// GetHostID returns the recorded ID of the host at address, or "".
func (s *State) GetHostID(address string) string {
	if index := slices.IndexFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.Address == address }); index >= 0 {
		return s.Hosts[index].ID
	}
	return ""
}

// IsStoppedSupersededCopy reports whether the node of report is stopped on the host at address, and has
// served later on another machine that may be one of s.Hosts.
func (s *State) IsStoppedSupersededCopy(address string, report host.NodeStatus) bool {
	servingID := s.Settings.ServingCopies[report.Name].HostID
	if servingID == "" || report.PID != 0 || cmp.Or(s.GetHostID(address), servingID) == servingID {
		return false
	}
	return slices.ContainsFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.ID == "" || record.ID == servingID })
}

func BuildHostsByNode(entries []NodeEntry) map[string]string {
	hostsByNode := map[string]string{}
	for _, entry := range entries {
		hostsByNode[entry.Name] = entry.Host
	}
	return hostsByNode
}

const (
	StateVersion  = 2
	StateFileName = host.OperatorStateFileName
	StateLockName = "network.lock"
)

// ErrNoNetwork is the cause of the error for a directory without a network.
var ErrNoNetwork = errors.New("no network")

// NodeEntry is a Node, plus what a later command needs to finish creating it.
type NodeEntry struct {
	inventory.Node
	// GenesisID is the key of a genesis validator. It is cleared before the node first starts.
	GenesisID chain.ValidatorID `json:"genesis_id,omitempty"`
	// FirstRelease is the release with which the node is created.
	FirstRelease string `json:"first_release,omitempty"`
	// Owner is the process that waits for the node to join or to drain.
	Owner process.Identity `json:"owner,omitzero"`
	// IsPromotionPending says that a drain chose the node as its site's archive node while no host controlled it.
	IsPromotionPending bool `json:"is_promotion_pending,omitempty"`
}

// IsOrphaned reports whether the node's Add or Drain was interrupted, so that the next one takes over.
func (e NodeEntry) IsOrphaned(environment process.Environment) bool {
	return e.Owner.PID != 0 && environment.HasExited(e.Owner)
}

// State is the contents of StateFileName.
type State struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	Settings    Settings   `json:"settings"`
	stateVersion1
	// UnmanagedNodes are the members of the last roster read that no host runs.
	UnmanagedNodes []inventory.Node `json:"unmanaged_nodes,omitempty"`
	// DivergedNodes are former UnmanagedNodes that the roster has evicted, and that still answer as diverged.
	DivergedNodes []inventory.Node `json:"diverged_nodes,omitempty"`
	// RecoveryMinReady is the UpOptions.MinReady of a recovery's last step, until an Up has completed that step.
	RecoveryMinReady float64 `json:"recovery_min_ready,omitempty"`
	// EstablishedReleases lists the releases that a quorum has run, oldest first, without those that were rolled back.
	EstablishedReleases plan.ReleaseHistory `json:"established_releases,omitempty"`
	// Releases keeps a name from standing for another binary while nodes use it.
	Releases plan.ReleaseBindings `json:"releases,omitempty"`
	// RejectedRelease has proposed an invalid block. It is cleared once no node runs it.
	RejectedRelease string `json:"rejected_release,omitempty"`
	// Announcements are those that this directory's commands have not withdrawn yet. Its elements are never modified.
	Announcements []AnnouncementEntry `json:"announcements,omitempty"`
	// ReplacedHostIDs are those of the machines whose address and nodes another one has taken.
	ReplacedHostIDs []string `json:"replaced_host_ids,omitempty"`
	// IsDeletionStarted is set before the first host deletes the network, so that a repeated deletion expects missing records. Up clears it.
	IsDeletionStarted bool `json:"is_deletion_started,omitempty"`
	// Registry is this directory's copy. Every observation of the whole network applies it to Hosts and Nodes.
	Registry inventory.Registry `json:"registry,omitzero"`
	// Hosts is empty for a one-machine network.
	Hosts []inventory.HostRecord `json:"hosts,omitempty"`
	// Nodes is in order of creation.
	Nodes []NodeEntry `json:"nodes"`
}

// decodedState is a state with the bytes that it was decoded from. It is immutable.
type decodedState struct {
	encoded []byte
	state   State
}

// ReadState returns a copy of the stored state, which the caller may modify.
func (d *Directory) ReadState() (*State, error) {
	path := d.GetPath(StateFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && d.HasLostState() {
		return nil, fmt.Errorf("%s is missing, and its nodes may be running: 'snownet up' or 'snownet down' rebuilds it", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s: run 'snownet up', or pass another --dir", ErrNoNetwork, d.directory)
	} else if err != nil {
		return nil, err
	}
	decoded := d.lastRead.Load()
	if decoded == nil || !bytes.Equal(decoded.encoded, encoded) {
		decoded = &decodedState{encoded: encoded}
		if err := json.Unmarshal(encoded, &decoded.state); err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
		if decoded.state.Version < 1 || decoded.state.Version > StateVersion {
			return nil, fmt.Errorf("%s has format version %d, expected %d", path, decoded.state.Version, StateVersion)
		}
		d.lastRead.Store(decoded)
	}
	return decoded.state.Clone(), nil
}

func (s *State) Clone() *State {
	cloned := *s
	cloned.Hosts, cloned.Nodes = slices.Clone(s.Hosts), slices.Clone(s.Nodes)
	cloned.Settings.Sites, cloned.Settings.SiteRoundTripsMs = slices.Clone(s.Settings.Sites), slices.Clone(s.Settings.SiteRoundTripsMs)
	return &cloned
}

// UpdateState applies change under the state lock, and stores the result unless change fails.
// change must not wait for a host or a node. An interrupted command still records its effects, so
// the cancellation of ctx is ignored.
func (d *Directory) UpdateState(ctx context.Context, change func(*State) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stateLockTimeout)
	defer cancel()
	return statefile.RunLocked(ctx, d.Environment.Files, d.GetPath(StateLockName), func() error {
		current, err := d.ReadState()
		if err != nil {
			return err
		}
		if err := change(current); err != nil {
			return err
		}
		return statefile.WriteJSONReserved(d.Environment.Files, d.GetPath(StateFileName), current)
	})
}

// UpdateNodes applies change to the entries of the named nodes.
func (d *Directory) UpdateNodes(ctx context.Context, names []string, change func(*NodeEntry)) error {
	return d.UpdateState(ctx, func(current *State) error {
		for _, entry := range current.FindEntries(names) {
			change(entry)
		}
		return nil
	})
}

// FindEntries returns the entries of those names that exist, in order of creation.
func (s *State) FindEntries(names []string) []*NodeEntry {
	isNamed := collections.BuildSet(names)
	var entries []*NodeEntry
	for index := range s.Nodes {
		if isNamed[s.Nodes[index].Name] {
			entries = append(entries, &s.Nodes[index])
		}
	}
	return entries
}

// FindNodes returns a status with only its Node for each of names that exists.
func (s *State) FindNodes(names []string) []inventory.NodeStatus {
	return collections.Map(s.FindEntries(names), func(entry *NodeEntry) inventory.NodeStatus { return inventory.NodeStatus{Node: entry.Node} })
}

func (s *State) ListNodes() []inventory.Node {
	return collections.Map(s.Nodes, func(entry NodeEntry) inventory.Node { return entry.Node })
}

// AppendNode gives entry the name with the unused index, and returns that name.
func (s *State) AppendNode(index int, entry NodeEntry) string {
	entry.Name, entry.State = "n"+strconv.Itoa(index), inventory.Creating
	s.Settings.NextNodeIndex = max(s.Settings.NextNodeIndex, index+1)
	s.Nodes = append(s.Nodes, entry)
	return entry.Name
}

// GetClientAccounts returns UpOptions.ClientAccounts, and the accounts of UpOptions.PublicKeys.
func (d *Directory) GetClientAccounts() (accountset.Set, error) {
	current, err := d.ReadState()
	if err != nil {
		return nil, err
	}
	genesis, err := d.GetGenesis()
	if err != nil {
		return nil, err
	}
	external, err := ListExternalAccounts(genesis)
	return current.Settings.ClientAccounts.Union(external), err
}
