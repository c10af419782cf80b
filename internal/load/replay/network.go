package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// probeCount nodes are asked for their status. After the first that serves, the others get
	// probeGracePeriod, so that a paused node delays nothing for long.
	probeCount       = 32
	probeTimeout     = 2 * time.Second
	probeGracePeriod = 150 * time.Millisecond
	// readTimeout bounds the search for a node that serves reads.
	readTimeout = 15 * time.Second
	// attemptTimeout bounds one read from one node.
	attemptTimeout = 5 * time.Second
	retryInterval  = 200 * time.Millisecond

	accountPageSize        = 50_000
	concurrentAccountPages = 4
)

// Network is the part of a *cluster.Network that this package uses.
type Network interface {
	GetDirectory() string
	GetGenesis() (*chain.Genesis, error)
	GetAccountSeed() (keys.Seed, error)
	ListNodes() ([]cluster.Node, error)
	ListHosts() ([]cluster.HostRecord, error)
	ConnectHost(address string) (host.Host, error)
	GetStatus(ctx context.Context, selector cluster.Selector) (*cluster.Report, error)
}

var errNetworkStopped = errors.New("the network is stopped; run `snownet up`")

// sender holds what a command needs to sign transfers with unused nonces.
type sender struct {
	network Network
	genesis *chain.Genesis
	signer  *keys.Signer
	lease   *nonceLease
}

// openSender returns a sender whose lease the caller must unlock.
func openSender(network Network) (*sender, error) {
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, err
	}
	seed, err := network.GetAccountSeed()
	if err != nil {
		return nil, err
	}
	lease, err := acquireNonceLease(network.GetDirectory(), genesis.Hash)
	if err != nil {
		return nil, err
	}
	return &sender{network: network, genesis: genesis, signer: keys.NewSigner(seed, genesis.Hash), lease: lease}, nil
}

// isStopped reports whether every host answers and runs no node.
func isStopped(ctx context.Context, network Network) bool {
	report, err := network.GetStatus(ctx, cluster.Selector{})
	return err == nil && report.HealthCounts[cluster.HealthStopped] == len(report.Nodes)
}

// listEndpoints returns the nodes that belong to the network, whether or not they run now.
func listEndpoints(network Network) ([]client.Endpoint, error) {
	nodes, err := network.ListNodes()
	var endpoints []client.Endpoint
	for _, node := range nodes {
		if node.State != cluster.Drained {
			endpoints = append(endpoints, client.Endpoint{Name: node.Name, Site: node.Site, URL: node.APIURL})
		}
	}
	return endpoints, err
}

// ledgerReader reads accounts at minHeight or above, with failover between nodes.
type ledgerReader struct {
	// nodes served reads when they were probed, highest first.
	nodes     []probedNode
	minHeight uint64
}

type probedNode struct {
	*client.Client
	status client.Status
	err    error
}

// newLedgerReader waits for a node that serves reads, unless the network is stopped. Its reads
// reflect every answer that an earlier command in the network's directory got.
func newLedgerReader(ctx context.Context, network Network, genesis *chain.Genesis) (*ledgerReader, error) {
	for deadline, isFirst := time.Now().Add(readTimeout), true; ; isFirst = false {
		endpoints, err := listEndpoints(network)
		if err != nil {
			return nil, err
		}
		nodes, err := probeNodes(ctx, endpoints, genesis.Hash)
		if len(nodes) > 0 {
			reader := &ledgerReader{nodes: nodes, minHeight: nodes[0].status.AcceptedHeight}
			// A recorded height far above a serving node's belongs to a chain that `recover` cut short.
			if recorded := readAnsweredHeight(network.GetDirectory(), genesis.Hash); recorded <= reader.minHeight+genesis.Parameters.Depth {
				reader.minHeight = max(reader.minHeight, recorded)
			}
			return reader, nil
		}
		if isFirst && isStopped(ctx, network) {
			return nil, errNetworkStopped
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
			return nil, fmt.Errorf("no node serves reads; see `snownet status`, or run `snownet up`: %w", errors.Join(context.Cause(ctx), err))
		}
	}
}

// probeNodes returns the nodes of a random sample that serve reads, and why one other does not.
func probeNodes(ctx context.Context, endpoints []client.Endpoint, genesisHash chain.Hash) (nodes []probedNode, cause error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sample := rand.Perm(len(endpoints))[:min(len(endpoints), probeCount)]
	probes := make(chan probedNode, len(sample))
	for _, index := range sample {
		go func() { probes <- probeNode(ctx, endpoints[index], genesisHash) }()
	}
	cause = errors.New("the network has no nodes")
	var graceTimer *time.Timer
	for range sample {
		node := <-probes
		if node.err != nil {
			cause = node.err
			continue
		}
		nodes = append(nodes, node)
		if graceTimer == nil && node.status.Health == client.HealthServing {
			graceTimer = time.AfterFunc(probeGracePeriod, cancel)
			defer graceTimer.Stop()
		}
	}
	slices.SortStableFunc(nodes, func(a, b probedNode) int { return cmp.Compare(b.status.AcceptedHeight, a.status.AcceptedHeight) })
	return nodes, cause
}

func probeNode(ctx context.Context, endpoint client.Endpoint, genesisHash chain.Hash) probedNode {
	node := probedNode{Client: client.New(endpoint.URL)}
	switch node.status, node.err = node.GetStatus(ctx); {
	case node.err != nil:
		node.err = fmt.Errorf("%s: %w", endpoint.Name, node.err)
	case node.status.Health == client.HealthCatchingUp || node.status.Health == client.HealthDiverged:
		node.err = fmt.Errorf("%s is %s", endpoint.Name, node.status.Health)
	case node.status.GenesisHash != genesisHash.String():
		node.err = fmt.Errorf("the address of %s, %s, belongs to another network", endpoint.Name, endpoint.URL)
	}
	return node
}

// readWithFailover calls read on one node after another, starting at nodeIndex, until it succeeds.
func (r *ledgerReader) readWithFailover(ctx context.Context, nodeIndex int, read func(context.Context, *client.Client) error) error {
	for deadline := time.Now().Add(readTimeout); ; nodeIndex++ {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := read(attemptCtx, r.nodes[nodeIndex%len(r.nodes)].WithMinHeight(r.minHeight))
		cancel()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
			return fmt.Errorf("read accounts at height %d: %w", r.minHeight, err)
		}
	}
}

// accountTable holds balances and next nonces, indexed by account.
type accountTable struct {
	balances, nextNonces []uint64
}

// readAccounts reads the accounts from index 0 to count-1, in pages.
func (r *ledgerReader) readAccounts(ctx context.Context, count int) (accountTable, error) {
	table := accountTable{balances: make([]uint64, count), nextNonces: make([]uint64, count)}
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(concurrentAccountPages)
	for from := 0; from < count; from += accountPageSize {
		to := min(from+accountPageSize, count)
		pages.Go(func() error {
			return r.readWithFailover(ctx, from/accountPageSize%concurrentAccountPages, func(ctx context.Context, node *client.Client) error {
				page, err := node.ListAccounts(ctx, uint32(from), to-from)
				if err != nil {
					return err
				}
				return errors.Join(parseIntegers(table.balances[from:to], page.Balances), parseIntegers(table.nextNonces[from:to], page.NextNonces))
			})
		})
	}
	return table, pages.Wait()
}

func parseIntegers(values []uint64, texts []string) (err error) {
	if len(texts) != len(values) {
		return fmt.Errorf("the page has %d accounts, expected %d", len(texts), len(values))
	}
	for index, text := range texts {
		if values[index], err = strconv.ParseUint(text, 10, 64); err != nil {
			return err
		}
	}
	return nil
}
