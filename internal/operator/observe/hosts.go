package observe

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// Every call to an agent has its own timeout, so that a dead or slow host delays no other.
const (
	ConnectTimeout = 5 * time.Second
	QueryTimeout   = 5 * time.Second
	ActionTimeout  = 25 * time.Second

	// Each timeout grows with the network, because this machine and the path to the hosts set up all
	// connections at once: by 0.15 s for 10 hosts, and by 15 s for 1,000.
	ExtraTimeoutPerHost = 15 * time.Millisecond
	MaxExtraTimeout     = 20 * time.Second
)

// HostGroup is a set of hosts that are called together.
type HostGroup struct {
	Network     *Observer
	GenesisHash chain.Hash
	Addresses   []string
	// ExtraTimeout is added to every timeout. It depends on the size of the network, not of the group.
	ExtraTimeout time.Duration
	// records has the host ID that each address must answer with. Without them, any agent is served.
	records []inventory.HostRecord
}

func (o *Observer) NewHostGroup(current *spec.State, addresses []string) HostGroup {
	hostCount := max(len(current.Hosts), len(addresses))
	return HostGroup{o, current.GenesisHash, addresses, min(MaxExtraTimeout, time.Duration(hostCount)*ExtraTimeoutPerHost), slices.Clone(current.Hosts)}
}

// ConnectHost returns the host that Node.Host or HostRecord.Address names. It sends nothing yet.
func (o *Observer) ConnectHost(address string) (host.Host, error) {
	current, err := o.ReadState()
	if err != nil {
		return nil, err
	}
	return o.NewHostGroup(current, nil).ConnectHost(address)
}

func (g HostGroup) ConnectHost(address string) (host.Host, error) {
	if address == inventory.LocalHost {
		return g.Network.Local, nil
	}
	return g.ConnectAgent(address)
}

func (g HostGroup) ConnectAgent(address string) (*agent.Client, error) {
	n := g.Network
	n.agentClientMutex.Lock()
	defer n.agentClientMutex.Unlock()
	if n.AgentClient == nil {
		if _, err := n.ReadOperatorCredential(); err != nil {
			return nil, err
		}
		n.AgentClient = agent.NewHTTPClient(n.Environment.Transport, n.Credential, ConnectTimeout+g.ExtraTimeout)
	}
	target := agent.NewClient(n.AgentClient, address, g.GenesisHash)
	if index := slices.IndexFunc(g.records, func(record inventory.HostRecord) bool { return record.Address == address }); index >= 0 {
		target.ExpectHost(g.records[index].ID, func(hostID string) string { return FindHostAddress(g.records, hostID) })
	}
	return target, nil
}

// CloseAgentConnections makes the next calls authenticate again, which they must once an agent has changed its authority.
func (o *Observer) CloseAgentConnections() {
	o.agentClientMutex.Lock()
	defer o.agentClientMutex.Unlock()
	if o.AgentClient != nil {
		o.AgentClient.CloseIdleConnections()
	}
}

// FindHostAddress returns the address that records have for hostID, or "".
func FindHostAddress(records []inventory.HostRecord, hostID string) string {
	if index := slices.IndexFunc(records, func(record inventory.HostRecord) bool { return record.ID == hostID }); index >= 0 && hostID != "" {
		return records[index].Address
	}
	return ""
}

// IgnoreHostIDs returns the group for a caller that finds out which host has each address.
func (g HostGroup) IgnoreHostIDs() HostGroup {
	g.records = nil
	return g
}

// HasTimedOut reports whether the last call to the host at address has timed out.
func (o *Observer) HasTimedOut(address string) bool {
	_, hasTimedOut := o.timedOutHosts.Load(address)
	return hasTimedOut
}

// extendTimeout returns the timeout of one call to address. A host whose previous call timed out
// gets no extension, so that a command which polls waits long for a dead host only once.
func (g HostGroup) extendTimeout(address string, timeout time.Duration) time.Duration {
	if g.Network.HasTimedOut(address) {
		return timeout
	}
	return timeout + g.ExtraTimeout
}

// CallHost runs call on one host. timeout applies to agents only: the calls of this machine have
// their own limits.
func (g HostGroup) CallHost(ctx context.Context, address string, timeout time.Duration, call func(context.Context, host.Host) error) error {
	target, err := g.ConnectHost(address)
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
		g.Network.timedOutHosts.Delete(address)
	} else if ctx.Err() == nil && (callCtx.Err() != nil || os.IsTimeout(err)) {
		g.Network.timedOutHosts.Store(address, struct{}{})
	}
	return err
}

// CallHosts calls all hosts of group in parallel, and returns each one's result or error.
func CallHosts[T any](ctx context.Context, group HostGroup, timeout time.Duration,
	call func(ctx context.Context, address string, target host.Host) (T, error),
) (map[string]T, map[string]error) {
	results, failures := map[string]T{}, map[string]error{}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for _, address := range group.Addresses {
		workers.Go(func() {
			var result T
			err := group.CallHost(ctx, address, timeout, func(ctx context.Context, target host.Host) (err error) {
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

// GroupByHost returns the hosts of nodes, and the names of each one's nodes.
func (o *Observer) GroupByHost(current *spec.State, nodes []inventory.Node) (HostGroup, map[string][]string) {
	namesByHost := map[string][]string{}
	for _, node := range nodes {
		namesByHost[node.Host] = append(namesByHost[node.Host], node.Name)
	}
	return o.NewHostGroup(current, slices.Sorted(maps.Keys(namesByHost))), namesByHost
}

// GroupAllHosts returns every host of the network, those without nodes included.
func (o *Observer) GroupAllHosts(current *spec.State) HostGroup {
	if len(current.Hosts) == 0 {
		return o.NewHostGroup(current, []string{inventory.LocalHost})
	}
	return o.NewHostGroup(current, collections.Map(current.Hosts, func(record inventory.HostRecord) string { return record.Address }))
}

func DescribeHosts(ctx context.Context, group HostGroup) (map[string]host.Description, map[string]error) {
	return CallHosts(ctx, group, QueryTimeout, func(ctx context.Context, _ string, target host.Host) (host.Description, error) {
		return target.Describe(ctx)
	})
}

// HostSummary describes one host of the network.
type HostSummary struct {
	inventory.HostRecord
	AgentVersion string `json:"agent_version"`
	// NodeCount leaves out drained nodes.
	NodeCount int `json:"node_count"`
	// Error is empty if the agent answers.
	Error string `json:"error,omitempty"`
}

// SummarizeHosts describes every host that runs an agent. A one-machine network has none.
func (o *Observer) SummarizeHosts(ctx context.Context) ([]HostSummary, error) {
	if err := o.AdoptChanges(ctx); err != nil {
		return nil, err
	}
	current, err := o.ReadState()
	if err != nil {
		return nil, err
	}
	nodeCounts := map[string]int{}
	for _, entry := range collections.Filter(current.Nodes, func(entry spec.NodeEntry) bool { return entry.State != inventory.Drained }) {
		nodeCounts[entry.Host]++
	}
	descriptions, failures := DescribeHosts(ctx, o.GroupAllHosts(current))
	return collections.Map(current.Hosts, func(record inventory.HostRecord) HostSummary {
		summary := HostSummary{HostRecord: record, AgentVersion: descriptions[record.Address].AgentVersion, NodeCount: nodeCounts[record.Address]}
		if err := failures[record.Address]; err != nil {
			summary.Error = err.Error()
		}
		return summary
	}), context.Cause(ctx)
}
