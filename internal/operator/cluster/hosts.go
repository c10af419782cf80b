package cluster

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// Every call to an agent has its own timeout, so that a dead or slow host delays no other.
const (
	connectTimeout = 5 * time.Second
	queryTimeout   = 5 * time.Second
	actionTimeout  = 25 * time.Second

	// Each timeout grows with the network, because this machine and the path to the hosts set up all
	// connections at once: by 0.15 s for 10 hosts, and by 15 s for 1,000.
	extraTimeoutPerHost = 15 * time.Millisecond
	maxExtraTimeout     = 20 * time.Second
)

// hostGroup is a set of hosts that are called together.
type hostGroup struct {
	network     *Network
	genesisHash chain.Hash
	addresses   []string
	// extraTimeout is added to every timeout. It depends on the size of the network, not of the group.
	extraTimeout time.Duration
	// records has the host ID that each address must answer with. Without them, any agent is served.
	records []inventory.HostRecord
}

func (n *Network) newHostGroup(current *state, addresses []string) hostGroup {
	hostCount := max(len(current.Hosts), len(addresses))
	return hostGroup{n, current.GenesisHash, addresses, min(maxExtraTimeout, time.Duration(hostCount)*extraTimeoutPerHost), slices.Clone(current.Hosts)}
}

// ConnectHost returns the host that Node.Host or HostRecord.Address names. It sends nothing yet.
func (n *Network) ConnectHost(address string) (host.Host, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	return n.newHostGroup(current, nil).connectHost(address)
}

func (g hostGroup) connectHost(address string) (host.Host, error) {
	if address == inventory.LocalHost {
		return g.network.local, nil
	}
	return g.connectAgent(address)
}

func (g hostGroup) connectAgent(address string) (*agent.Client, error) {
	n := g.network
	n.agentClientMutex.Lock()
	defer n.agentClientMutex.Unlock()
	if n.agentClient == nil {
		credential, err := p2p.ReadCredential(n.getPath(CredentialFileName))
		if err != nil {
			return nil, err
		}
		n.agentClient = agent.NewHTTPClient(n.Environment.Transport, credential, connectTimeout+g.extraTimeout)
	}
	target := agent.NewClient(n.agentClient, address, g.genesisHash)
	if index := slices.IndexFunc(g.records, func(record inventory.HostRecord) bool { return record.Address == address }); index >= 0 {
		target.ExpectHost(g.records[index].ID, func(hostID string) string { return findHostAddress(g.records, hostID) })
	}
	return target, nil
}

// findHostAddress returns the address that records have for hostID, or "".
func findHostAddress(records []inventory.HostRecord, hostID string) string {
	if index := slices.IndexFunc(records, func(record inventory.HostRecord) bool { return record.ID == hostID }); index >= 0 && hostID != "" {
		return records[index].Address
	}
	return ""
}

// ignoreHostIDs returns the group for a caller that finds out which host has each address.
func (g hostGroup) ignoreHostIDs() hostGroup {
	g.records = nil
	return g
}

// extendTimeout returns the timeout of one call to address. A host whose previous call timed out
// gets no extension, so that a command which polls waits long for a dead host only once.
func (g hostGroup) extendTimeout(address string, timeout time.Duration) time.Duration {
	if _, hasTimedOut := g.network.timedOutHosts.Load(address); hasTimedOut {
		return timeout
	}
	return timeout + g.extraTimeout
}

// callHost runs call on one host. timeout applies to agents only: the calls of this machine have
// their own limits.
func (g hostGroup) callHost(ctx context.Context, address string, timeout time.Duration, call func(context.Context, host.Host) error) error {
	target, err := g.connectHost(address)
	if err != nil {
		return err
	}
	if address == inventory.LocalHost {
		return call(ctx, target)
	}
	timeout = g.extendTimeout(address, timeout)
	callCtx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %s", timeout))
	defer cancel()
	if err = call(callCtx, target); err == nil {
		g.network.timedOutHosts.Delete(address)
	} else if ctx.Err() == nil && (callCtx.Err() != nil || os.IsTimeout(err)) {
		g.network.timedOutHosts.Store(address, struct{}{})
	}
	return err
}

// callHosts calls all hosts of group in parallel, and returns each one's result or error.
func callHosts[T any](ctx context.Context, group hostGroup, timeout time.Duration,
	call func(ctx context.Context, address string, target host.Host) (T, error),
) (map[string]T, map[string]error) {
	results, failures := map[string]T{}, map[string]error{}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for _, address := range group.addresses {
		workers.Go(func() {
			var result T
			err := group.callHost(ctx, address, timeout, func(ctx context.Context, target host.Host) (err error) {
				result, err = call(ctx, address, target)
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[address] = err
			} else {
				results[address] = result
			}
		})
	}
	workers.Wait()
	return results, failures
}

// groupByHost returns the hosts of nodes, and the names of each one's nodes.
func (n *Network) groupByHost(current *state, nodes []Node) (hostGroup, map[string][]string) {
	namesByHost := map[string][]string{}
	for _, node := range nodes {
		namesByHost[node.Host] = append(namesByHost[node.Host], node.Name)
	}
	return n.newHostGroup(current, slices.Sorted(maps.Keys(namesByHost))), namesByHost
}

// groupAllHosts returns every host of the network, those without nodes included.
func (n *Network) groupAllHosts(current *state) hostGroup {
	if len(current.Hosts) == 0 {
		return n.newHostGroup(current, []string{inventory.LocalHost})
	}
	return n.newHostGroup(current, mapSlice(current.Hosts, func(record inventory.HostRecord) string { return record.Address }))
}

func describeHosts(ctx context.Context, group hostGroup) (map[string]host.Description, map[string]error) {
	return callHosts(ctx, group, queryTimeout, func(ctx context.Context, _ string, target host.Host) (host.Description, error) {
		return target.Describe(ctx)
	})
}
