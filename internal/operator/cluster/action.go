package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/host"
)

// Each host gets its own random bootstrap addresses, so that no node is contacted by all others.
const bootstrapAddressCount = 8

// eventsByAction has the event that records each action, if any.
var eventsByAction = map[host.Action]EventAction{
	host.Start: EventStart, host.Stop: EventStop, host.Kill: EventKill, host.Wipe: EventWipe,
	host.Pause: EventPause, host.Resume: EventResume, host.Drain: EventDrain,
	host.Partition: EventPartition, host.Heal: EventHeal,
}

// applyAction applies request to request.Names with one call to each host, and records the events.
// It returns the nodes on which the action succeeded, and an error that names the others.
// request.BootstrapAddresses are candidates; the default is those of all active nodes.
func (n *Network) applyAction(ctx context.Context, request host.ActionRequest) (succeeded []string, err error) {
	current, err := n.readState()
	if err != nil || len(request.Names) == 0 {
		return nil, err
	}
	candidates := request.BootstrapAddresses
	if len(candidates) == 0 {
		active := filterSlice(current.listNodes(), func(node Node) bool { return node.State == Active })
		candidates = mapSlice(active, func(node Node) string { return node.PeerAddress })
	}
	nodes := mapSlice(current.findEntries(request.Names), func(entry *nodeEntry) Node { return entry.Node })
	group, namesByHost := n.groupByHost(current, nodes)

	event := Event{Action: eventsByAction[request.Action], Cut: request.Cut}
	if request.Action == host.Heal {
		event.Heights = n.collectHeights(ctx)
	}
	event.BeginUnixMs = time.Now().UnixMilli()
	nodeFailures, hostFailures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) ([]host.Failure, error) {
		hostRequest := request
		hostRequest.Names, hostRequest.BootstrapAddresses = namesByHost[address], drawBootstrapAddresses(candidates)
		return target.ApplyAction(ctx, hostRequest)
	})
	event.EndUnixMs = time.Now().UnixMilli()
	if request.Action == host.Partition {
		event.Heights = n.collectHeights(ctx)
	}

	errorsByNode := map[string]error{}
	for _, node := range nodes {
		failures := nodeFailures[node.Host]
		if index := slices.IndexFunc(failures, func(failure host.Failure) bool { return failure.Name == node.Name }); index >= 0 {
			errorsByNode[node.Name] = errors.New(failures[index].Reason)
		} else if hostFailures[node.Host] == nil {
			event.Nodes = append(event.Nodes, node.Name)
		}
	}
	if err = errors.Join(joinHostFailures(hostFailures), errors.Join(groupFailures("", errorsByNode)...)); err != nil {
		err = fmt.Errorf("%s failed on %d of %d nodes: %w", request.Action, len(nodes)-len(event.Nodes), len(nodes), err)
	}
	if event.Action != "" {
		err = errors.Join(err, n.RecordEvent(event))
	}
	return event.Nodes, err
}

// restartNodes stops the named nodes, deletes their chain data if resync is set, and starts them on
// release, or on their own if that is empty. It runs to the end even if ctx ends.
func (n *Network) restartNodes(ctx context.Context, names []string, release string, resync bool) (restarted []string, err error) {
	ctx = context.WithoutCancel(ctx)
	names, err = n.applyAction(ctx, host.ActionRequest{Action: host.Stop, Names: names})
	var wipeErr error
	if resync {
		names, wipeErr = n.applyAction(ctx, host.ActionRequest{Action: host.Wipe, Names: names})
	}
	restarted, startErr := n.applyAction(ctx, host.ActionRequest{Action: host.Start, Names: names, Release: release})
	return restarted, errors.Join(err, wipeErr, startErr)
}

func drawBootstrapAddresses(candidates []string) []string {
	indexes := rand.Perm(len(candidates))
	return mapSlice(indexes[:min(len(indexes), bootstrapAddressCount)], func(index int) string { return candidates[index] })
}

// collectHeights returns the accepted height of each node that answers.
func (n *Network) collectHeights(ctx context.Context) map[string]uint64 {
	statuses, _ := n.collectStatuses(ctx, nil, reportLimits)
	heights := map[string]uint64{}
	for _, status := range statuses {
		if status.Detail != nil {
			heights[status.Name] = status.AcceptedHeight
		}
	}
	return heights
}
