package spec

import (
	"path/filepath"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/process"
)

const (
	// CredentialFileName is the file that every host needs.
	CredentialFileName = "credential.pem"
	// OperatorCredentialFileName has the credential with which the directory's commands call agents and nodes.
	OperatorCredentialFileName = "operator.pem"
	// CredentialLockName serializes the changes of the credentials.
	CredentialLockName = "credential.lock"
	// LeaseDirectoryName holds the state of package ledgerclient.
	LeaseDirectoryName = "leases"
	// ManifestDirectoryName holds the manifests of replays. It outlives the network, since a restored one can resume them.
	ManifestDirectoryName = "replays"
	// OperatorFileName is the file that Attach reads.
	OperatorFileName = "operator.json"

	AccountSeedFileName = "account-seed"
	// LeaseEntryPattern matches the files in LeaseDirectoryName: those named after a lease's ID, the position, and its earlier formats.
	LeaseEntryPattern = `[A-Z2-7]{26,}\.[a-z.]+|(position|height)\.json|[0-9]{1,3}\.(json|lock)|kept\.nonces`

	stateLockTimeout = 30 * time.Second
)

// Directory is a handle on a network's directory. Every method reads the directory's current contents.
type Directory struct {
	// ReportProgress receives progress messages, possibly from several goroutines. Set it before
	// calling any method. The default discards them.
	ReportProgress func(format string, arguments ...any)

	// Origin is recorded with every event.
	Origin events.Origin
	// Environment is the machine on which the operations run. It must not be changed.
	Environment process.Environment

	directory string

	Local *host.Local
	// Credential follows OperatorCredentialFileName. Releases 1 to 3 wrote only CredentialFileName.
	Credential *credential.Source
	// lastRead saves decoding the state file again while its contents are the same.
	lastRead atomic.Pointer[decodedState]
}

// NewDirectory returns a handle on directory, which need not hold a network yet.
func NewDirectory(environment process.Environment, directory string) (*Directory, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	local := host.NewLocal(host.Options{RootDirectory: absolute, CredentialFile: filepath.Join(absolute, CredentialFileName), EmulatesMachines: true, Environment: environment})
	return &Directory{
		Environment: local.Environment, directory: absolute, Local: local,
		Credential:     credential.NewSourceWithFallback(filepath.Join(absolute, OperatorCredentialFileName), filepath.Join(absolute, CredentialFileName)),
		ReportProgress: func(string, ...any) {},
	}, nil
}

// CheckExists returns an error that matches ErrNoNetwork if the directory holds no network.
func (d *Directory) CheckExists() error {
	_, err := d.ReadState()
	return err
}

// GetEnvironment returns n.Environment.
func (d *Directory) GetEnvironment() process.Environment { return d.Environment }

// GetConnector returns the means to call any node's API with the directory's credential.
func (d *Directory) GetConnector() credential.Connector {
	return credential.Connector{Dialer: d.Environment.Transport, Source: d.Credential}
}

// GetDirectory returns the absolute path of the network's directory.
func (d *Directory) GetDirectory() string { return d.directory }

func (d *Directory) GetPath(elements ...string) string {
	return filepath.Join(d.directory, filepath.Join(elements...))
}

// ListNodes returns the nodes that have an address, drained ones included, in order of creation.
func (d *Directory) ListNodes() ([]inventory.Node, error) {
	current, err := d.ReadState()
	if err != nil {
		return nil, err
	}
	// The node of a restored data directory has no address until it is created.
	return collections.Filter(current.ListNodes(), func(node inventory.Node) bool { return node.State != inventory.Creating && node.APIURL != "" }), nil
}

// ListHosts returns the hosts that run an agent. A one-machine network has none.
func (d *Directory) ListHosts() ([]inventory.HostRecord, error) {
	current, err := d.ReadState()
	if err != nil {
		return nil, err
	}
	return current.Hosts, nil
}

// GetGenesis reads the genesis.
func (d *Directory) GetGenesis() (*chain.Genesis, error) {
	return d.Local.ReadGenesis()
}

// GetOpeningBalances returns the genesis balance of each account.
func (d *Directory) GetOpeningBalances() ([]uint64, error) {
	genesis, err := d.GetGenesis()
	if err != nil {
		return nil, err
	}
	balances := make([]uint64, 0, genesis.AccountCount)
	err = d.Local.ScanAccounts(genesis, func(part chain.Accounts) {
		for index := range uint32(part.Count()) {
			balances = append(balances, part.GetOpeningBalance(index))
		}
	})
	return balances, err
}

// GetAccountSeed reads the secret from which the account keys are derived.
func (d *Directory) GetAccountSeed() (keys.Seed, error) {
	return keys.ReadSeed(d.GetPath(AccountSeedFileName))
}
