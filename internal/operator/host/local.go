package host

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	// GenesisDirectoryName is the directory of the genesis files, under the root directory.
	GenesisDirectoryName = "genesis"
	// OperatorStateFileName marks a root directory that is also an operator's.
	OperatorStateFileName = "network.json"

	settingsFileName       = "settings.json"
	identityFileName       = "host-id.json"
	hostLockName           = "host.lock"
	nodesDirectoryName     = "nodes"
	releasesDirectoryName  = "releases"
	snapshotsDirectoryName = "snapshots"

	// These match what any release writes to its subdirectories. All other files there are the user's.
	nodeEntryPattern     = `(n|` + announcementPrefix + `)[0-9]+|` + stopFileName + `|` + downFileName
	snapshotEntryPattern = `[0-9a-f]{64}`
	genesisEntryPattern  = `genesis\.json|accounts\.bin(\.tmp)?|(customer-accounts|restoration|unfinished-replays|pending-openings|registry|claimed-names)\.json|marks|download\.lock|reserved-epoch\.json(\.lock)?|generate\.(lock|tmp|snapshot\.tmp.*)`

	loopbackHost = "127.0.0.1"
)

// Options configure a Local.
type Options struct {
	// RootDirectory and CredentialFile are absolute paths.
	RootDirectory  string
	CredentialFile string
	// CredentialUpdateFile is where an agent stores rotations and revocations.
	CredentialUpdateFile string
	// ReleaseKey, unless nil, lets WriteFile store the releases that its private half has signed, so that an upgrade needs no
	// shell on the host. It is off because that key's holder can then run any program here. Set it where CI delivers the releases.
	// See journal/access.md.
	ReleaseKey ed25519.PublicKey
	Site       string
	LoadOnly   bool
	// EmulatesMachines lets each node's verdicts count as those of a machine of its own, for a network that has no other host.
	EmulatesMachines bool
	// BindHost is the address on which nodes listen. The default is 127.0.0.1.
	BindHost string
	// AdvertiseHost is the address that peers and clients are told. The default is
	// CreateRequest.AdvertiseHost, or else BindHost.
	AdvertiseHost string
	// Ports is the range from which nodes get their ports. The default is DefaultLocalPorts.
	Ports PortRange
	// Environment is by default the operating system.
	Environment process.Environment
}

// Validate checks the names in o.
func (o Options) Validate() error {
	if o.AdvertiseHost != "" && !IsHostName(o.AdvertiseHost) {
		return fmt.Errorf("advertised host %q must be a host name or an IP address, without a port", o.AdvertiseHost)
	}
	if o.Site == "" {
		return nil
	}
	return ValidateLabel("site", o.Site)
}

// Local is the Host of this machine. It keeps all its state in the root directory.
type Local struct {
	Environment process.Environment

	// Credential is the host credential of the nodes.
	Credential *credential.Source

	options     Options
	startedAt   time.Time
	probeClient *http.Client
	// inspectedReleases maps a release's name to its inspectedRelease.
	inspectedReleases  sync.Map
	releaseInspections singleflight.Group
	// pushMutex guards incomingReleaseName.
	pushMutex sync.Mutex
}

// NewLocal returns the Host of options.RootDirectory.
func NewLocal(options Options) *Local {
	options.BindHost = cmp.Or(options.BindHost, loopbackHost)
	options.Ports = cmp.Or(options.Ports, DefaultLocalPorts)
	environment := options.Environment.ApplyDefaults()
	local := &Local{Environment: environment, options: options, startedAt: time.Now(), Credential: credential.NewSource(options.CredentialFile, options.CredentialUpdateFile)}
	local.probeClient = inventory.NewHTTPClient(local.GetConnector(), 1)
	return local
}

// GetConnector returns the means to call any node's API as this host.
func (l *Local) GetConnector() credential.Connector {
	return credential.Connector{Dialer: l.Environment.Transport, Source: l.Credential}
}

func (l *Local) getPath(elements ...string) string {
	return filepath.Join(l.options.RootDirectory, filepath.Join(elements...))
}

// WriteCredentialUpdate replaces Options.CredentialUpdateFile.
func (l *Local) WriteCredentialUpdate(updated *credential.Credential) error {
	return statefile.WriteReserved(l.Environment.Files, l.options.CredentialUpdateFile, updated.Encode())
}

// ReserveCredentialSpace lets WriteCredentialUpdate store the successors of own on a full disk.
func (l *Local) ReserveCredentialSpace(own *credential.Credential) error {
	// A rotation adds about 4 KiB, and a grant about 200 bytes.
	const growthBytes = 16 << 10
	return statefile.ReserveSpace(l.Environment.Files, l.options.CredentialUpdateFile, len(own.Encode())+growthBytes)
}

// HasNodes reports whether a node has been created since the last Uninstall.
func (l *Local) HasNodes() bool { return statefile.Exists(l.getPath(nodesDirectoryName)) }

// hostIdentity is the contents of identityFileName.
type hostIdentity struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
}

// CreateID gives the host a Description.ID, unless it has one.
func (l *Local) CreateID() error {
	if path := l.getPath(identityFileName); !statefile.Exists(path) {
		return statefile.WriteJSON(l.Environment.Files, path, hostIdentity{Version: 1, ID: rand.Text()})
	}
	return nil
}

// ReadID returns the ID that CreateID stored.
func (l *Local) ReadID() (string, error) {
	identity, err := statefile.ReadJSON[hostIdentity](l.getPath(identityFileName))
	return identity.ID, err
}

// Describe implements Host.
func (l *Local) Describe(context.Context) (Description, error) {
	genesisHash, err := l.GetGenesisHash()
	if err != nil {
		return Description{}, err
	}
	releases, err := l.ListReleases()
	if err != nil {
		return Description{}, err
	}
	settings, err := os.ReadFile(l.getPath(settingsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Description{}, err
	}
	hostID, err := l.ReadID()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Description{}, err
	}
	return Description{
		ID: hostID, AgentVersion: GetProgramVersion().Version, Platform: GetProgramVersion().Platform, ReleaseKey: l.options.ReleaseKey,
		Site: l.options.Site, LoadOnly: l.options.LoadOnly, Releases: releases, IncompatibleReleases: l.listIncompatibleReleases(releases), EarlierReleases: listEarlierReleases(releases),
		GenesisHash: genesisHash, Settings: settings, UnmigratedNodes: l.listUnmigratedNodes(), KeepsRegistry: true, Policy: l.summarizePolicy(), LastStop: new(l.readLastStop()),
		MemoryBytes: memory.GetTotalBytes(), HasAccounts: statefile.Exists(l.getPath(GenesisDirectoryName, chain.AccountsFileName)),
	}, nil
}

// Install implements Host.
func (l *Local) Install(ctx context.Context, installation Installation) error {
	genesis, err := chain.DecodeGenesis(installation.Genesis)
	if err != nil {
		return err
	}
	return l.runHostLocked(ctx, func() error {
		if err := cmp.Or(l.checkNotCanceled(installation.CommandStart), l.CheckNetwork(genesis.Hash)); err != nil {
			return err
		}
		genesisPath := l.getPath(GenesisDirectoryName, chain.GenesisFileName)
		if !statefile.Exists(genesisPath) { // An interrupted deletion may have left another network's.
			if err := l.deleteRegistry(); err != nil {
				return err
			}
		}
		if err := statefile.Write(l.Environment.Files, genesisPath, genesis.Bytes()); err != nil {
			return err
		}
		return l.writeSettings(installation.Settings)
	})
}

func (l *Local) writeSettings(settings json.RawMessage) error {
	return statefile.WriteJSON(l.Environment.Files, l.getPath(settingsFileName), settings)
}

// Uninstall implements Host.
func (l *Local) Uninstall(ctx context.Context) error {
	return l.runHostLocked(ctx, func() error { return l.deleteNetwork(ctx, Preconditions{}) })
}

// deleteNetwork must be called under the host's lock.
func (l *Local) deleteNetwork(ctx context.Context, preconditions Preconditions) error {
	failures, err := l.ApplyAction(ctx, ActionRequest{Action: Delete, Preconditions: preconditions})
	if err != nil {
		return err
	}
	if len(failures) > 0 {
		return fmt.Errorf("delete %s: %s", failures[0].Name, failures[0].Reason)
	}
	err = errors.Join(
		statefile.RemoveMatching(l.Environment.Files, l.getPath(nodesDirectoryName), nodeEntryPattern),
		statefile.RemoveMatchingOrUnlink(l.Environment.Files, l.getPath(snapshotsDirectoryName), snapshotEntryPattern),
		statefile.RemoveTree(l.Environment.Files, l.getPath(settingsFileName)), l.deleteRegistry())
	// An operator who shares the root directory still needs the genesis.
	if err == nil && !statefile.Exists(l.getPath(OperatorStateFileName)) {
		err = l.RemoveGenesis()
	}
	if err != nil {
		return err
	}
	return l.Environment.Files.Remove(l.getPath(hostLockName))
}

// runHostLocked serializes the calls that bind the host to a network and create its nodes.
func (l *Local) runHostLocked(ctx context.Context, run func() error) error {
	if err := l.Environment.Files.MakeDirectory(l.options.RootDirectory); err != nil {
		return err
	}
	return statefile.RunLocked(ctx, l.Environment.Files, l.getPath(hostLockName), run)
}
