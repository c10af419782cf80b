// Package cluster creates and operates a network of validator processes, on this machine or on
// hosts that run an agent. The commands, the scenario runner and the dashboard all use it.
//
// No process has to stay alive between operations. Everything is in the network's directory:
//
//	network.json     the nodes' names, hosts and addresses, replaced under network.lock
//	events.jsonl     the faults and membership changes that operations caused; see package events
//	reservations.json  the running operations and their nodes; see package reservation
//	genesis/         genesis.json and accounts.bin
//	account-seed     the secret from which account keys are derived
//	credential.pem   the secret that authenticates peers, agents and operators
//	operator.json    both secrets and the host list, for Attach
//
// A one-machine network also uses the directory as the root of its host.Local.
//
// A Network is safe for concurrent use, and so is one directory by several processes. An operation
// that was interrupted finishes its work when it is called again.
package cluster

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/process"
)

const (
	// CredentialFileName is the file that every host needs.
	CredentialFileName = "credential.pem"
	// LeaseDirectoryName holds the state of package ledgerclient.
	LeaseDirectoryName = "leases"
	// ManifestDirectoryName holds the manifests of replays.
	ManifestDirectoryName = "replays"
	// OperatorFileName is the file that Attach reads.
	OperatorFileName = "operator.json"

	accountSeedFileName = "account-seed"
	// leaseEntryPattern matches the files in LeaseDirectoryName: those named after a lease's ID, the position, and its earlier formats.
	leaseEntryPattern    = `[A-Z2-7]{26,}\.[a-z.]+|(position|height)\.json|[0-9]{1,3}\.(json|lock)|kept\.nonces`
	manifestEntryPattern = `[0-9T.]+Z-[0-9]+\.json`

	stateLockTimeout = 30 * time.Second
)

// OptionError reports an invalid or contradictory option. Nothing has been changed.
type OptionError struct{ error }

func newOptionError(format string, arguments ...any) error {
	return OptionError{fmt.Errorf(format, arguments...)}
}

// Network is a handle on a network's directory. Every method reads the directory's current contents.
type Network struct {
	// ReportProgress receives progress messages, possibly from several goroutines. Set it before
	// calling any method. The default discards them.
	ReportProgress func(format string, arguments ...any)

	// Origin is recorded with every event.
	Origin events.Origin
	// Environment is the machine on which the operations run. It must not be changed.
	Environment process.Environment

	directory string

	local *host.Local
	// nodeClient calls the nodes' APIs.
	nodeClient      *http.Client
	progressTimeout time.Duration
	repairInterval  time.Duration

	agentClientMutex sync.Mutex
	agentClient      *http.Client // created on first use
	// timedOutHosts holds the address of each host whose last call timed out.
	timedOutHosts sync.Map

	// lastRead saves decoding the state file again while its contents are the same.
	lastRead    atomic.Pointer[decodedState]
	lastGenesis atomic.Pointer[chain.Genesis]
	// disputedHeights holds each height for which recordDisagreement has written an event.
	disputedHeights sync.Map
}

// New returns a handle on directory, which need not hold a network yet.
func New(directory string) (*Network, error) {
	return NewInEnvironment(process.Environment{}, directory)
}

// NewInEnvironment is New on another machine than the operating system's.
func NewInEnvironment(environment process.Environment, directory string) (*Network, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	local := host.NewLocal(host.Options{RootDirectory: absolute, CredentialFile: filepath.Join(absolute, CredentialFileName), Environment: environment})
	return &Network{
		Environment: local.Environment, directory: absolute, local: local, nodeClient: inventory.NewHTTPClient(local.Environment.Transport, 1),
		progressTimeout: defaultProgressTimeout, repairInterval: defaultRepairInterval,
		ReportProgress: func(string, ...any) {},
	}, nil
}

// Open returns a handle on the network in directory. Without one, the error matches ErrNoNetwork.
func Open(directory string) (*Network, error) {
	network, err := New(directory)
	if err != nil {
		return nil, err
	}
	return network, network.CheckExists()
}

// CheckExists returns an error that matches ErrNoNetwork if the directory holds no network.
func (n *Network) CheckExists() error {
	_, err := n.readState()
	return err
}

// GetEnvironment returns n.Environment.
func (n *Network) GetEnvironment() process.Environment { return n.Environment }

// GetDirectory returns the absolute path of the network's directory.
func (n *Network) GetDirectory() string { return n.directory }

func (n *Network) getPath(elements ...string) string {
	return filepath.Join(n.directory, filepath.Join(elements...))
}

// ListNodes returns the nodes that have an address, drained ones included, in order of creation.
func (n *Network) ListNodes() ([]Node, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	// The node of a restored data directory has no address until it is created.
	return filterSlice(current.listNodes(), func(node Node) bool { return node.State != inventory.Creating && node.APIURL != "" }), nil
}

// ListHosts returns the hosts that run an agent. A one-machine network has none.
func (n *Network) ListHosts() ([]inventory.HostRecord, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	return current.Hosts, nil
}

// GetGenesis reads the genesis.
func (n *Network) GetGenesis() (*chain.Genesis, error) {
	return n.local.ReadGenesis()
}

// GetAccounts reads the genesis accounts and checks them against the genesis.
func (n *Network) GetAccounts() (chain.Accounts, error) {
	genesis, err := n.GetGenesis()
	if err != nil {
		return nil, err
	}
	return n.local.ReadAccounts(genesis)
}

// GetAccountSeed reads the secret from which the account keys are derived.
func (n *Network) GetAccountSeed() (keys.Seed, error) {
	return keys.ReadSeed(n.getPath(accountSeedFileName))
}
