package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	requestTimeout        = 3 * time.Second
	maxConcurrentRequests = 256
	idleConnectionCount   = 2
)

// observation is a height that a node stated in an answer, timed on the audit's own clock. Its
// fields are exported for encoding/gob.
type observation struct {
	Node                       string
	SentUnixMs, AnsweredUnixMs int64
	Height                     uint64
	// IsRead is false for a status, which a node also gives while it is catching up.
	IsRead bool
	// IsVoting is true for a status in which the node serves and votes.
	IsVoting bool
}

// nodeView is the latest that the audit has heard from a node.
type nodeView struct {
	// status is the last one received, and statusError the result of the last request.
	status       client.Status
	statusError  error
	statusUnixMs int64
	// processes are those that gave a status, oldest first.
	processes []observedProcess
	// silence runs from the node's previous answer to the last request that got none. A status clears it.
	silence interval
	// startTimes has a lower bound, on the audit's clock, for each start of a process that the audit saw.
	startTimes []int64
	// account is the last successful read, answered at readUnixMs.
	account    client.Account
	readUnixMs int64
	// height is the highest that the node has stated since its last status.
	height uint64
}

// auditedNode is one node of the network. Only one goroutine at a time polls it.
type auditedNode struct {
	inventory.Node
	api *client.Client

	mutex sync.Mutex
	view  nodeView
	// lastReadHeight belongs to the polling goroutine.
	lastReadHeight uint64

	// The remaining fields belong to the goroutine that owns the reference chain.
	departed, compared, forked bool
	uncomparedReason           string
	checkedReadUnixMs          int64
	// The node had accepted aheadHeight when the reference chain ended at aheadReferenceHeight.
	aheadHeight, aheadReferenceHeight uint64
}

func (n *auditedNode) getView() nodeView {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.view
}

func (n *auditedNode) getLocation(height uint64) finding.Location {
	return finding.Location{Node: n.Name, Height: height}
}

func (n *auditedNode) updateView(change func(*nodeView)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.view)
}

// isAnswering reports whether the last request for a status succeeded.
func (v nodeView) isAnswering() bool { return v.statusUnixMs != 0 && v.statusError == nil }

// findUnmanagedNodes lists the nodes that were started by hand or by another operator. It asks
// every host and node, so it runs only at the beginning and at the end of following.
func (a *auditor) findUnmanagedNodes(ctx context.Context) error {
	sentUnixMs := time.Now().UnixMilli()
	current, err := a.network.GetInventory(ctx)
	query := interval{sentUnixMs, time.Now().UnixMilli()}
	a.unmanagedNodes, a.linkFaultNodes, a.emptyNodes = nil, nil, nil
	for _, status := range current.Nodes {
		if status.DataLost {
			a.emptyNodes = append(a.emptyNodes, status.Name)
		}
		if status.HasNetworkFault() {
			a.linkFaultNodes = append(a.linkFaultNodes, status.Name)
		}
		for action, faultCount := range map[events.Action]int{events.Partition: len(status.Cuts), events.Degrade: len(status.LinkFaults)} {
			if faultCount == 0 && !status.HostUnreachable && !status.Unmanaged && status.IsPresent() {
				key := linkFaultKey{status.Name, action}
				a.linkHealthTimes[key] = append(a.linkHealthTimes[key], query)
			}
		}
		if status.Unmanaged {
			a.unmanagedNodes = append(a.unmanagedNodes, status.Node)
		}
	}
	return err
}

// refreshNodes re-reads the network's directory, and returns its nodes. It forgets those that were
// drained or deleted, whose addresses other processes may take.
func (a *auditor) refreshNodes() ([]*auditedNode, error) {
	records, err := a.network.ListNodes()
	if err != nil {
		return nil, err
	}
	departed := map[string]*auditedNode{}
	for _, node := range a.listNodes() {
		departed[node.Name] = node
	}
	var nodes []*auditedNode
	for _, record := range slices.Concat(records, a.unmanagedNodes) {
		if record.State == inventory.Drained {
			continue
		}
		node := departed[record.Name]
		if node == nil {
			node = &auditedNode{Node: record, api: client.New(record.APIURL).WithHTTPClient(a.httpClient).WithoutChainChecks()}
		}
		delete(departed, record.Name)
		nodes = append(nodes, node)
	}
	for _, node := range departed {
		if node.departed = true; node.compared || node.forked {
			a.departedCount++
		}
	}
	a.nodes.Store(&nodes)
	return nodes, nil
}

// listNodes returns a copy of the last result of refreshNodes.
func (a *auditor) listNodes() []*auditedNode {
	if nodes := a.nodes.Load(); nodes != nil {
		return slices.Clone(*nodes)
	}
	return nil
}

func (a *auditor) getViews() map[string]nodeView {
	views := map[string]nodeView{}
	for _, node := range a.listNodes() {
		views[node.Name] = node.getView()
	}
	return views
}

// listServingNodes returns, in random order, the nodes whose last status was serving or joining.
func (a *auditor) listServingNodes() []*auditedNode {
	var serving []*auditedNode
	for _, node := range a.listNodes() {
		if view := node.getView(); view.isAnswering() && client.IsServing(view.status.Health) {
			serving = append(serving, node)
		}
	}
	rand.Shuffle(len(serving), func(i, j int) { serving[i], serving[j] = serving[j], serving[i] })
	return serving
}

// pollStatus requests a node's status, which names its last accepted block.
func (a *auditor) pollStatus(ctx context.Context, node *auditedNode) {
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sent := time.Now().UnixMilli()
	status, err := inventory.Probe(requestContext, node.api, node.Name, a.genesis.Hash)
	if ctx.Err() != nil {
		return
	}
	now, previous := time.Now().UnixMilli(), node.getView()
	if err != nil {
		node.updateView(func(view *nodeView) {
			view.statusError = err
			view.recordSilence(sent, err)
		})
		return
	}
	if previous.statusError != nil && previous.statusUnixMs != 0 {
		a.outages.appendValue(outage{Node: node.Name, BeginUnixMs: previous.statusUnixMs, EndUnixMs: now, IsAssumed: true})
	}
	process := events.NewProcess(status)
	if knownUnixMs := events.NewProcess(previous.status).SuspensionBeginUnixMs; process.SuspensionBeginUnixMs != knownUnixMs {
		for _, suspension := range listSuspensions(node.Name, process, knownUnixMs) {
			a.outages.appendValue(suspension)
		}
	}
	node.updateView(func(view *nodeView) {
		view.recordStart(status.StartedAtUnixMs)
		view.status, view.statusError, view.statusUnixMs, view.height = status, nil, now, status.AcceptedHeight
		view.processes = recordProcess(view.processes, process, sent)
	})
	a.observations.appendValue(observation{node.Name, sent, now, status.AcceptedHeight, false, status.Voting && status.Health == client.HealthServing})
}

// pollAccount reads one account without a minimum height, as any client may, and reports whether
// the node served the read. It checks that the node's reads never go back in height.
func (a *auditor) pollAccount(ctx context.Context, node *auditedNode) bool {
	if errors.Is(node.getView().statusError, inventory.ErrOtherNode) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sent, index := time.Now().UnixMilli(), a.activeAccount.Load()
	account, err := node.api.GetAccount(ctx, index)
	if err != nil {
		node.updateView(func(view *nodeView) { view.recordSilence(sent, err) })
		return false
	}
	now := time.Now().UnixMilli()
	account.Index = index
	if account.AcceptedHeight < node.lastReadHeight {
		a.findings.recordViolation(checkReadOrder, node.getLocation(account.AcceptedHeight), "%s served a read at height %d after one at height %d", node.Name, account.AcceptedHeight, node.lastReadHeight)
	}
	node.lastReadHeight = account.AcceptedHeight
	node.updateView(func(view *nodeView) {
		view.account, view.readUnixMs, view.height = account, now, max(view.height, account.AcceptedHeight)
	})
	a.observations.appendValue(observation{node.Name, sent, now, account.AcceptedHeight, true, false})
	return true
}

// pollAllNodes requests one status and one read from every node.
func (a *auditor) pollAllNodes(ctx context.Context) error {
	nodes, err := a.refreshNodes()
	runConcurrently(nodes, func(node *auditedNode) {
		if a.pollStatus(ctx, node); node.getView().isAnswering() {
			a.pollAccount(ctx, node)
		}
	})
	return errors.Join(err, context.Cause(ctx))
}

// runConcurrently calls visit for each value, maxConcurrentRequests at a time, and waits for all.
func runConcurrently[T any](values []T, visit func(T)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for _, value := range values {
		group.Go(func() error {
			visit(value)
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
}
