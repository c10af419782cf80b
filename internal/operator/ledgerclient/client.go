// Package ledgerclient is how the commands use a network's ledger: reads with failover, leases of
// accounts, single transfers and the look-up of a transfer.
//
// A read reflects every answer that an earlier command in the network's directory got, or fails with client.ErrChainReplaced.
// A command
// that signs transfers first leases their accounts, so that it alone chooses their nonces and can
// continue from each next nonce without a gap. The state is in the directory's leases/:
//
//	position.json  the latest block in any answer
//	ID.lease       a holder and its accounts, locked while the holder runs
//	ID.pending     the nonces of the holder's transfers that may be undecided
//	ID.awaited     exists once a later command has waited for those transfers
//	ID.refunds     the holder's payments whose effect must not last
//
// A Client is safe for concurrent use, and so is one directory by several processes.
package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
)

// Network is the part of a *apply.Executor that this package uses.
type Network interface {
	GetEnvironment() process.Environment
	GetConnector() credential.Connector
	GetDirectory() string
	GetGenesis() (*chain.Genesis, error)
	GetAccountSeed() (keys.Seed, error)
	GetClientAccounts() (accountset.Set, error)
	GetAnnouncedEpoch() (uint32, error)
	ListNodes() ([]inventory.Node, error)
	ListRunningNodes(ctx context.Context) ([]inventory.Node, error)
	ListHosts() ([]inventory.HostRecord, error)
	ConnectHost(address string) (host.Host, error)
	GetStatus(ctx context.Context, selector plan.Selector) (*observe.Report, error)
}

// displacementTimeout bounds the probe of a stopped node's address. A free port refuses it at once.
const displacementTimeout = 2 * time.Second

// ErrNetworkStopped means that every host answers and runs no node.
var ErrNetworkStopped = errors.New("the network is stopped; run `snownet up`")

// ErrNetworkDeleted means that the directory no longer holds the network of Client.Genesis.
var ErrNetworkDeleted = errors.New("the network was deleted while the command ran")

// Client uses the ledger of one network.
type Client struct {
	Genesis *chain.Genesis
	// ReportProgress receives a line when a call has to wait. Set it before calling any method.
	ReportProgress func(format string, arguments ...any)

	network    Network
	httpClient *http.Client
	// poolHTTPClient carries the streams of openPool.
	poolHTTPClient *http.Client
	// leaseTimeoutOverride replaces leaseTimeout unless it is 0.
	leaseTimeoutOverride time.Duration
	// discovered is nil until DiscoverNodes has succeeded.
	discovered atomic.Pointer[discovery]
	positions  answerPositions
	// hasSeenOwnRules is set by any probe.
	hasSeenOwnRules atomic.Bool
	// givenKey, unless it is nil, signs for givenAccount.
	givenKey     ed25519.PrivateKey
	givenAccount uint32
}

// discovery is what the hosts report.
type discovery struct {
	running []inventory.Node
	// displaced names the stopped nodes at whose address another process answers, such as the same
	// node of a copy of the directory.
	displaced []string
}

// New returns a Client for network, without contacting it.
func New(network Network) (*Client, error) {
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, err
	}
	httpClient := inventory.NewHTTPClient(network.GetConnector(), concurrentLookups)
	httpClient.Transport = idleTransport{httpClient.Transport}
	c := &Client{Genesis: genesis, ReportProgress: func(string, ...any) {}, network: network, httpClient: httpClient}
	c.poolHTTPClient = NewPoolHTTPClient(network.GetConnector())
	return c, c.loadPositions()
}

// NewPoolHTTPClient returns a value for client.PoolOptions.HTTPClient.
func NewPoolHTTPClient(connector credential.Connector) *http.Client {
	return connector.NewHTTPClient(&http.Transport{DisableKeepAlives: true, DisableCompression: true})
}

// CheckNetworkExists returns ErrNetworkDeleted if the directory now holds no network, or another one.
func (c *Client) CheckNetworkExists() error {
	if genesis, err := c.network.GetGenesis(); errors.Is(err, fs.ErrNotExist) || err == nil && genesis.Hash != c.Genesis.Hash {
		return ErrNetworkDeleted
	}
	return nil
}

// NewSigner returns a signer for the accounts whose keys the directory derives.
func (c *Client) NewSigner() (*keys.Signer, error) {
	seed, err := c.network.GetAccountSeed()
	if err != nil {
		return nil, err
	}
	return keys.NewSigner(seed, c.Genesis.Hash), nil
}

// DiscoverNodes asks the hosts for the nodes that this directory has no record of, such as another
// operator's, and makes ListEndpoints return them.
func (c *Client) DiscoverNodes(ctx context.Context) error {
	running, runningErr := c.network.ListRunningNodes(ctx)
	recorded, recordedErr := c.network.ListNodes()
	if err := errors.Join(runningErr, recordedErr); err != nil {
		return err
	}
	answering := c.filterAnswering(ctx, excludeNodes(recorded, running))
	if len(answering) > 0 {
		// They may have been started meanwhile.
		if running, runningErr = c.network.ListRunningNodes(ctx); runningErr != nil {
			return runningErr
		}
	}
	found := &discovery{running: running}
	for _, node := range excludeNodes(answering, running) {
		found.displaced = append(found.displaced, node.Name)
	}
	if len(running) == 0 && len(found.displaced) > 0 {
		return ErrNetworkStopped
	}
	c.discovered.Store(found)
	return nil
}

// excludeNodes returns the present nodes that are not among excluded.
func excludeNodes(nodes, excluded []inventory.Node) []inventory.Node {
	isExcluded := map[string]bool{}
	for _, node := range excluded {
		isExcluded[node.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node inventory.Node) bool { return !node.IsPresent() || isExcluded[node.Name] })
}

// filterAnswering returns the nodes at whose address any validator answers.
func (c *Client) filterAnswering(ctx context.Context, nodes []inventory.Node) []inventory.Node {
	ctx, cancel := context.WithTimeout(ctx, displacementTimeout)
	defer cancel()
	answering := make([]inventory.Node, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() {
			if _, err := c.connectNode(node.APIURL).GetStatus(ctx); err == nil {
				answering[index] = node
			}
		})
	}
	probes.Wait()
	return excludeNodes(answering, nil)
}

// ListEndpoints returns the nodes that belong to the network, whether or not they run now. Only
// its first call contacts a host.
func (c *Client) ListEndpoints(ctx context.Context) (endpoints []client.Endpoint, err error) {
	if c.discovered.Load() == nil {
		if err := c.DiscoverNodes(ctx); err != nil {
			return nil, err
		}
	}
	recorded, err := c.network.ListNodes()
	isListed := map[string]bool{}
	discovered := c.discovered.Load()
	for _, name := range discovered.displaced {
		isListed[name] = true
	}
	for _, node := range slices.Concat(recorded, discovered.running) {
		if node.IsPresent() && !isListed[node.Name] {
			endpoints = append(endpoints, client.Endpoint{Name: node.Name, Site: node.Site, URL: node.APIURL})
		}
		isListed[node.Name] = true
	}
	return endpoints, err
}

func (c *Client) connectNode(url string) *client.Client {
	return client.New(url).WithHTTPClient(c.httpClient).WithTracker(c.positions.tracker)
}

// openPool returns a pool of all nodes, which the caller must close.
func (c *Client) openPool(ctx context.Context) (*client.Pool, error) {
	endpoints, err := c.ListEndpoints(ctx)
	if err != nil {
		return nil, err
	}
	if len(c.listUnprovenPositions()) > 0 { // A pool sends only the latest.
		if _, err := c.OpenReader(ctx); err != nil {
			return nil, err
		}
	}
	return client.NewPool(endpoints, client.PoolOptions{GenesisHash: c.Genesis.Hash.String(), Tracker: c.positions.tracker, HTTPClient: c.poolHTTPClient})
}

func (c *Client) isStopped(ctx context.Context) bool {
	report, err := c.network.GetStatus(ctx, plan.Selector{})
	return err == nil && report.HealthCounts[inventory.HealthStopped] == len(report.Nodes)
}

func (c *Client) getLeaseDirectory() string {
	return filepath.Join(c.network.GetDirectory(), spec.LeaseDirectoryName)
}

func (c *Client) getLeasePath(name string) string { return filepath.Join(c.getLeaseDirectory(), name) }

// listLeasePaths returns the files of the lease directory that have extension.
func (c *Client) listLeasePaths(extension string) (paths []string) {
	entries, _ := os.ReadDir(c.getLeaseDirectory()) // The directory is missing until the first lease.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == extension {
			paths = append(paths, c.getLeasePath(entry.Name()))
		}
	}
	return paths
}

// runLocked calls run while it excludes other changes to the lease directory. An interrupted
// command still records its effects, so the cancellation of ctx is ignored.
func (c *Client) runLocked(ctx context.Context, run func() error) error {
	if err := c.CheckNetworkExists(); err != nil {
		return err
	}
	if err := os.Mkdir(c.getLeaseDirectory(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
	defer cancel()
	return statefile.RunDirectoryLocked(ctx, c.network.GetEnvironment().Files, c.getLeaseDirectory(), run)
}
