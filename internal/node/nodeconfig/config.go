// Package nodeconfig defines the settings of a validator process and its control file. Launchers
// import it instead of the validator.
package nodeconfig

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/objectstore"
)

// DefaultBackfillMiBPerSecond is about 190,000 transfers a second. See journal/state-sync.md.
const DefaultBackfillMiBPerSecond = 16

// DefaultReceiveIntervalMs trades latency for CPU. journal/cpu.md compares other values.
const DefaultReceiveIntervalMs = 5

// PeerFileName is the cache of the address book, in the data directory.
const PeerFileName = "peers"

// AutomaticStartVariable names the environment variable that is not empty if no operator started the node.
// Unlike a flag or a field of the file, it is ignored by releases that do not know it.
const AutomaticStartVariable = "SNOWNET_AUTOMATIC_START"

// Config is the configuration of one validator process. `snownet node --config FILE` reads it as
// JSON, and each field of that file also has a flag.
type Config struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Machine is any text that is equal for the validators of one machine. An agent sets its host ID. Without
	// it, the validator counts as alone on its machine.
	Machine string `json:"machine,omitempty"`
	// Release labels the running binary in status reports.
	Release string `json:"release,omitempty"`

	// DataDirectory holds the validator's key, log, snapshots and history.
	DataDirectory string `json:"data_directory"`
	// GenesisDirectory holds the two genesis files. The nodes of a host share it, and a node
	// downloads the files from its peers if they are missing.
	GenesisDirectory string     `json:"genesis_directory"`
	GenesisHash      chain.Hash `json:"genesis_hash"`
	CredentialFile   string     `json:"credential_file"`
	// CredentialUpdateFile, which an agent writes and which may be missing, overrides CredentialFile while it is newer.
	CredentialUpdateFile string `json:"credential_update_file,omitempty"`
	// MarkDirectory holds the log's high-water mark, which exposes a restored DataDirectory. No backup
	// should include it. The default is FormatMarkDirectory(GenesisDirectory, Name).
	MarkDirectory string `json:"mark_directory,omitempty"`
	// ControlFile holds a Control as JSON. The node reads it at start and on SIGHUP. It may be missing.
	ControlFile string `json:"control_file,omitempty"`
	// SnapshotFile, written by `snownet snapshot save`, replaces the snapshot download of a new node.
	SnapshotFile string `json:"snapshot_file,omitempty"`
	// LogFile receives the size-limited structured log. The default is standard error.
	LogFile string `json:"log_file,omitempty"`

	// PeerAddress is the host:port of both the UDP and the TCP peer socket.
	PeerAddress string `json:"peer_address"`
	APIAddress  string `json:"api_address"`
	// AdvertiseHost is the host that peers and clients are told, if it differs from PeerAddress's.
	AdvertiseHost string `json:"advertise_host,omitempty"`
	// BootstrapAddresses are peer addresses of other nodes. One live address is enough.
	BootstrapAddresses []string `json:"bootstrap_addresses,omitempty"`

	// Verify is by default chain.VerifyShared, unless the genesis names chain.VerifyAll.
	Verify chain.Verification `json:"verify,omitempty"`

	// Archive keeps and backfills all history, instead of RetentionBytes of it.
	Archive        bool  `json:"archive,omitempty"`
	RetentionBytes int64 `json:"retention_bytes,omitempty"`
	// HistoryStores are the file:// or s3:// URLs to which the node tiers its history while it is an archive. It drops a
	// segment only once two of them hold it, or one with DurableStore. The default is those that its data directory records.
	// A new node has none, since only the operator can provide one. Name some once the chain would outgrow the disk.
	HistoryStores []string `json:"history_stores,omitempty"`
	// DurableStore saves the second store. It is off because the loss of that one store would lose history. Turn it on for a
	// service that keeps several copies itself. See journal/history-tiering.md.
	DurableStore bool `json:"durable_store,omitempty"`
	// BackfillMiBPerSecond throttles an archive node's download of older history. Other nodes use an
	// eighth of it. 0 means the default.
	BackfillMiBPerSecond float64 `json:"backfill_mib_per_second,omitempty"`
	// DisableBackfill saves the traffic and CPU of backfill. It is off because a node without
	// history asks its peers about every old transfer. Turn it on to measure a network right after
	// adding many nodes. See journal/state-sync.md.
	DisableBackfill bool `json:"disable_backfill,omitempty"`
	// MinBackfillHeight is the lowest height that the node backfills while it is not an archive.
	MinBackfillHeight uint64 `json:"min_backfill_height,omitempty"`

	// PprofAddress, a loopback ip:port, serves Go's profiles under /debug/pprof/. It is off because
	// profiles are unauthenticated and cost CPU. Turn it on to profile. See journal/node-driver.md.
	PprofAddress string `json:"pprof_address,omitempty"`

	// ReceiveIntervalMs sets p2p.Config.ReceiveInterval, which saves CPU by reading datagrams in
	// batches, and adds half of itself to each hop. 0 selects DefaultReceiveIntervalMs.
	ReceiveIntervalMs float64 `json:"receive_interval_ms,omitempty"`

	// EmulatedRoundTripMs maps a site to the round trip that this node emulates to it.
	EmulatedRoundTripMs map[string]float64 `json:"emulated_round_trip_ms,omitempty"`
}

// MinRetentionBytes keeps room for the history's eight segments to hold a full block each.
const MinRetentionBytes = 4 << 20

// Validate returns an error that names every invalid field by its JSON key.
func (c Config) Validate() error {
	var violations []error
	require := func(holds bool, format string, arguments ...any) {
		if !holds {
			violations = append(violations, fmt.Errorf(format, arguments...))
		}
	}
	isHostPort := func(address string) bool {
		_, _, err := net.SplitHostPort(address)
		return err == nil
	}
	violations = append(violations, chain.Validator{ID: 1, Name: c.Name, Site: c.Site}.Validate(), c.Verify.Validate())
	require(len(c.Release) <= chain.MaxNameLength, "release %q must have at most %d bytes", c.Release, chain.MaxNameLength)
	require(c.DataDirectory != "", "data_directory is required")
	require(c.GenesisDirectory != "", "genesis_directory is required")
	require(!c.GenesisHash.IsZero(), "genesis_hash is required")
	require(c.CredentialFile != "", "credential_file is required")
	require(isHostPort(c.PeerAddress), "peer_address %q must be host:port", c.PeerAddress)
	require(isHostPort(c.APIAddress), "api_address %q must be host:port", c.APIAddress)
	for _, address := range c.BootstrapAddresses {
		require(isHostPort(address), "bootstrap_addresses entry %q must be host:port", address)
	}
	if host, _, err := net.SplitHostPort(c.PeerAddress); err == nil {
		require(c.AdvertiseHost != "" || !isWildcardHost(host), "advertise_host is required, since peer_address %q names no single host", c.PeerAddress)
	}
	require(c.RetentionBytes == 0 || c.RetentionBytes >= MinRetentionBytes, "retention_bytes %d must be at least %d", c.RetentionBytes, MinRetentionBytes)
	if normalized, err := objectstore.NormalizeLocations(c.HistoryStores); err != nil {
		require(false, "history_stores: %v", err)
	} else {
		require(slices.Equal(normalized, c.HistoryStores), "history_stores must be written as %q", normalized)
	}
	require(!c.DurableStore || len(c.HistoryStores) > 0, "durable_store needs history_stores")
	require(c.BackfillMiBPerSecond >= 0, "backfill_mib_per_second %g must not be negative", c.BackfillMiBPerSecond)
	require(c.ReceiveIntervalMs >= 0, "receive_interval_ms %g must not be negative", c.ReceiveIntervalMs)
	if c.PprofAddress != "" {
		address, err := netip.ParseAddrPort(c.PprofAddress)
		require(err == nil && address.Addr().IsLoopback(), "pprof_address %q must be a loopback address such as 127.0.0.1:6060", c.PprofAddress)
	}
	for site, roundTripMs := range c.EmulatedRoundTripMs {
		require(roundTripMs >= 0 && roundTripMs <= 10_000, "emulated_round_trip_ms %g for site %q must be 0 to 10000", roundTripMs, site)
	}
	return errors.Join(violations...)
}

func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// FormatMarkDirectory returns the default MarkDirectory of the named node. It is outside everything
// that belongs to that node alone, and moves with the network's directory.
func FormatMarkDirectory(genesisDirectory, name string) string {
	return filepath.Join(genesisDirectory, "marks", url.PathEscape(name))
}

// FormatAdvertisedAddress returns the host:port under which others reach a socket at address.
func (c Config) FormatAdvertisedAddress(address string) string {
	host, port, _ := net.SplitHostPort(address) // Validate has checked it.
	if c.AdvertiseHost != "" {
		host = c.AdvertiseHost
	} else if isWildcardHost(host) {
		host, _, _ = net.SplitHostPort(c.PeerAddress)
	}
	return net.JoinHostPort(host, port)
}

// GetEmulatedRoundTrips returns EmulatedRoundTripMs as durations.
func (c Config) GetEmulatedRoundTrips() map[string]time.Duration {
	roundTrips := make(map[string]time.Duration, len(c.EmulatedRoundTripMs))
	for site, roundTripMs := range c.EmulatedRoundTripMs {
		roundTrips[site] = convertMilliseconds(roundTripMs)
	}
	return roundTrips
}

// GetReceiveInterval returns ReceiveIntervalMs, or its default, as a duration.
func (c Config) GetReceiveInterval() time.Duration {
	return convertMilliseconds(cmp.Or(c.ReceiveIntervalMs, DefaultReceiveIntervalMs))
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// MemoryShareVariable is the environment variable in which a host gives a node its memory, in bytes, divided by its number of nodes.
const MemoryShareVariable = "SNOWNET_MEMORY_SHARE"

// DrainedFileName is the empty file that a node creates beside its control file after a drain.
const DrainedFileName = "drained"

// ArchiveFileName is the file in the data directory that holds the archive role until the chain has it. No node writes it.
const ArchiveFileName = "archives"

// PromotedFileName is an empty file beside the control file that gives a managed node the archive role. No node writes it.
const PromotedFileName = "promoted"

// SharedModeFileName is an empty file beside the control file that makes an empty Config.Verify mean chain.VerifyShared.
// A host writes it in place of that value, with which release 4 would not start after a rollback.
const SharedModeFileName = "verify-shared"

// HostRecordFileName exists beside the control file if a host manages the node, and so writes that file.
const HostRecordFileName = "record.json"

// Control is the operator's standing instruction to a running node.
type Control struct {
	// PartitionSide emulates a partition: nodes exchange peer traffic only if their values are equal.
	PartitionSide uint64 `json:"partition_side,omitempty"`
	// LinkFaults all apply at once.
	LinkFaults []LinkFault `json:"link_faults,omitempty"`
	// Drain makes the node finish its transfers, leave the roster and exit with status 0.
	Drain bool `json:"drain,omitempty"`
	// Archive promotes the node to an archive node. The node stores the role, and only an explicit
	// "archive": false in the file ends it.
	Archive bool `json:"archive,omitempty"`
	// RuleRequest is passed on to the chain, until a block has applied it or a later request.
	RuleRequest RuleRequest `json:"rule_request,omitzero"`
}

// RuleRequest asks the chain to activate a rule version.
type RuleRequest struct {
	Version chain.RuleVersion `json:"version"`
	// Height is the accepted height at the time of the request.
	Height uint64 `json:"height"`
}

// GetVerification returns the node's mode of signature checks, or "" for the default. Verdicts count by machine, so a node without a Machine issues none.
func (c Config) GetVerification() chain.Verification {
	if c.Machine == "" && c.Verify == chain.VerifyBudgeted {
		return chain.VerifyAll
	} else if c.Verify == "" && c.ControlFile != "" && statefile.Exists(filepath.Join(filepath.Dir(c.ControlFile), SharedModeFileName)) {
		return chain.VerifyShared
	}
	return c.Verify
}
