package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/collections"
)

// Each host gets its own random bootstrap addresses, so that no node is contacted by all others.
const bootstrapAddressCount = 8

// restartGroupSize is the number of hosts whose starts wait for each other's stops. The events of a node's stop and
// start must not overlap, and one pair of events for each host would fill the log.
const restartGroupSize = 24

// eventsByAction has the event that records each action, if any.
var eventsByAction = map[host.Action]events.Action{
	host.Start: events.Start, host.Stop: events.Stop, host.Kill: events.Kill, host.Wipe: events.Wipe, host.Adopt: events.Wipe,
	host.Pause: events.Pause, host.Resume: events.Resume, host.Drain: events.Drain,
	host.Partition: events.Partition, host.Degrade: events.Degrade, host.Heal: events.Heal,
}

// ApplyAction is CallHostsWithAction for the command of ctx. It waits for other commands' calls about
// the same nodes, and an action that starts or stops a process also waits for their faults to end.
func (e *Executor) ApplyAction(ctx context.Context, request host.ActionRequest) (succeeded []string, err error) {
	admit := AdmitAfterFaults(request.Names)
	if request.Action == host.RequestRules || request.Action == host.Delete {
		admit = AdmitAfterFaults(nil)
	}
	return e.CallAdmitted(ctx, request, admit)
}

// CallAdmitted is ApplyAction with another admission.
func (e *Executor) CallAdmitted(ctx context.Context, request host.ActionRequest, admit admission) (succeeded []string, err error) {
	if len(request.Names) == 0 {
		return nil, nil
	}
	err = e.RunExclusively(ctx, request.Names, admit, func() error {
		succeeded, err = e.CallHostsWithAction(ctx, request)
		return err
	})
	return succeeded, err
}

// CallHostsWithAction applies request to request.Names with one call to each host, and records the events.
// It returns the nodes on which the action succeeded, and an error that names the others.
// request.BootstrapAddresses are candidates; the default is those of all active nodes.
func (e *Executor) CallHostsWithAction(ctx context.Context, request host.ActionRequest) (succeeded []string, err error) {
	return e.CallHostsWithHeights(ctx, request, nil)
}

// CallHostsWithHeights is CallHostsWithAction. The event of a Heal gets earlierHeights for the nodes that no longer answer.
func (e *Executor) CallHostsWithHeights(ctx context.Context, request host.ActionRequest, earlierHeights map[string]uint64) (succeeded []string, err error) {
	current, err := e.ReadState()
	if err != nil || len(request.Names) == 0 {
		return nil, err
	}
	request.Preconditions = cmp.Or(request.Preconditions, getPreconditions(ctx, request.Action))
	candidates := request.BootstrapAddresses
	if len(candidates) == 0 {
		candidates = ListActiveAddresses(current.ListNodes())
	}
	nodes := collections.Map(current.FindEntries(request.Names), func(entry *spec.NodeEntry) inventory.Node { return entry.Node })
	group, namesByHost := e.GroupByHost(current, nodes)

	event := events.Event{Action: eventsByAction[request.Action], Cut: request.Cut}
	if request.Action == host.Heal || request.Action == host.Degrade || request.Action == host.Drain {
		queriedNames := request.Names
		if request.Action == host.Heal {
			queriedNames = nil // Heights covers all nodes.
		}
		statuses, _ := e.CollectStatuses(ctx, queriedNames, observe.ReportLimits) // After an error, the event lacks these fields.
		event.ActiveCuts, event.UndegradedNodes = listActiveCuts(statuses, request.Names), listUndegradedNodes(statuses, request.Names)
		if request.Action == host.Heal {
			event.Heights = ListAcceptedHeights(statuses)
			for name, height := range earlierHeights {
				event.Heights[name] = max(event.Heights[name], height)
			}
		}
	}
	if slices.Contains([]host.Action{host.Stop, host.Kill, host.Wipe, host.Drain, host.Pause}, request.Action) {
		recordProcesses(ctx, &event, group, namesByHost)
	}
	event.BeginUnixMs = time.Now().UnixMilli()
	nodeFailures, hostFailures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) ([]host.Failure, error) {
		hostRequest := request
		hostRequest.CommandStart = spec.GetStopWatch(ctx).GetCommandStart(address)
		hostRequest.Names, hostRequest.BootstrapAddresses = namesByHost[address], drawBootstrapAddresses(candidates)
		if request.Action == host.Stop {
			hostRequest.Instances = current.ListInstances(hostRequest.Names)
		}
		return target.ApplyAction(ctx, hostRequest)
	})
	event.EndUnixMs = time.Now().UnixMilli()
	if request.Action == host.Partition {
		statuses, _ := e.CollectStatuses(ctx, nil, observe.ReportLimits)
		event.Heights = ListAcceptedHeights(statuses)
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
	if err = errors.Join(plan.JoinHostFailures(hostFailures), errors.Join(plan.GroupFailures("", errorsByNode)...)); err != nil {
		err = fmt.Errorf("%s failed on %d of %d nodes: %w", request.Action, len(nodes)-len(event.Nodes), len(nodes), err)
	}
	if event.Action != "" {
		err = errors.Join(err, e.RecordEvent(event))
	}
	return event.Nodes, err
}

// RestartNodes stops the nodes of start, deletes their chain data if resync is set, and applies start
// to them. Once it has begun it runs to the end, even if ctx ends.
func (e *Executor) RestartNodes(ctx context.Context, start host.ActionRequest, resync *host.Resync) (restarted []string, err error) {
	err = e.RunExclusively(ctx, start.Names, AdmitAfterFaults(start.Names), func() error {
		current, err := e.ReadState()
		if err != nil {
			return err
		}
		hosts, namesByHost := e.GroupByHost(current, collections.Map(current.FindEntries(start.Names), func(entry *spec.NodeEntry) inventory.Node { return entry.Node }))
		defer cleanup.Begin(ctx)()
		groups := slices.Collect(slices.Chunk(hosts.Addresses, restartGroupSize))
		results, errs := make([][]string, len(groups)), make([]error, len(groups))
		var workers sync.WaitGroup
		for index, addresses := range groups {
			request := start
			request.Names = slices.Concat(collections.Map(addresses, func(address string) []string { return namesByHost[address] })...)
			workers.Go(func() { results[index], errs[index] = e.restartGroup(context.WithoutCancel(ctx), request, resync) })
		}
		workers.Wait()
		restarted = slices.Concat(results...)
		return errors.Join(errs...)
	})
	return restarted, err
}

func (e *Executor) restartGroup(ctx context.Context, start host.ActionRequest, resync *host.Resync) (restarted []string, err error) {
	names, stopErr := e.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Stop, Names: start.Names})
	var wipeErr, startErr error
	if resync != nil {
		// A node whose host refuses the wipe starts again with its data.
		_, wipeErr = e.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Wipe, Names: names, Resync: resync})
	}
	start.Action, start.Names = host.Start, names
	restarted, startErr = e.CallHostsWithAction(ctx, start)
	return restarted, errors.Join(stopErr, wipeErr, startErr)
}

// ConfigureNodes changes the configuration for the next starts of the named nodes.
func (e *Executor) ConfigureNodes(ctx context.Context, names []string, change host.ConfigChange) error {
	current, err := e.ReadState()
	if err != nil || change.IsEmpty() {
		return err
	}
	group, namesByHost := e.GroupByHost(current, collections.Map(current.FindEntries(names), func(entry *spec.NodeEntry) inventory.Node { return entry.Node }))
	_, failures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
		return host.ConfigureTask.Call(ctx, target, host.ConfigureRequest{Names: namesByHost[address], ConfigChange: change})
	})
	return plan.JoinHostFailures(failures)
}

// ListActiveAddresses returns the peer addresses of the active ones of nodes.
func ListActiveAddresses(nodes []inventory.Node) []string {
	active := collections.Filter(nodes, func(node inventory.Node) bool { return node.State == inventory.Active && node.PeerAddress != "" })
	return collections.Map(active, func(node inventory.Node) string { return node.PeerAddress })
}

func drawBootstrapAddresses(candidates []string) []string {
	indexes := rand.Perm(len(candidates))
	return collections.Map(indexes[:min(len(indexes), bootstrapAddressCount)], func(index int) string { return candidates[index] })
}

// recordProcesses sets the ExitedNodes, SilentNodes and Processes of event. It omits the nodes of a host that does not answer.
func recordProcesses(ctx context.Context, event *events.Event, group observe.HostGroup, namesByHost map[string][]string) {
	reports, _ := observe.CallHosts(ctx, group, observe.ReportLimits.HostTimeout, func(ctx context.Context, address string, target host.Host) ([]host.NodeStatus, error) {
		return target.GetStatus(ctx, host.StatusRequest{Names: namesByHost[address], ProbeTimeoutMs: observe.ReportLimits.ProbeTimeout.Milliseconds()})
	})
	event.Processes = map[string]events.Process{}
	for _, statuses := range reports {
		for _, status := range statuses {
			switch {
			case status.Detail != nil:
				event.Processes[status.Name] = events.NewProcess(*status.Detail)
			case status.PID != 0:
				event.SilentNodes = append(event.SilentNodes, status.Name)
			case status.WasStarted:
				event.ExitedNodes = append(event.ExitedNodes, status.Name)
			}
		}
	}
	slices.Sort(event.SilentNodes)
	slices.Sort(event.ExitedNodes)
}

// listActiveCuts returns the partitions of the named nodes, or nil if some host has not reported them.
func listActiveCuts(statuses []inventory.NodeStatus, names []string) []uint64 {
	isUnreported, cuts := collections.BuildSet(names), []uint64{}
	for _, status := range statuses {
		if isUnreported[status.Name] && !status.HostUnreachable {
			delete(isUnreported, status.Name)
			cuts = append(cuts, status.Cuts...)
		}
	}
	if len(isUnreported) > 0 {
		return nil
	}
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

// listUndegradedNodes returns those of names whose hosts report no link fault.
func listUndegradedNodes(statuses []inventory.NodeStatus, names []string) []string {
	isNamed := collections.BuildSet(names)
	return inventory.ListNames(collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		return isNamed[status.Name] && !status.HostUnreachable && len(status.LinkFaults) == 0
	}))
}

// ListAcceptedHeights returns the accepted height of each node that answers.
func ListAcceptedHeights(statuses []inventory.NodeStatus) map[string]uint64 {
	heights := map[string]uint64{}
	for _, status := range statuses {
		if status.Detail != nil {
			heights[status.Name] = status.AcceptedHeight
		}
	}
	return heights
}

// ApplySteps calls ApplyAction once for each action of steps, with the other fields of template. It returns the steps that have succeeded.
func (e *Executor) ApplySteps(ctx context.Context, steps plan.Steps, template host.ActionRequest) (succeeded plan.Steps, err error) {
	for _, action := range slices.Compact(slices.Sorted(slices.Values(collections.Map(steps, func(step plan.Step) host.Action { return step.Action })))) {
		if action == "" {
			continue
		}
		template.Action, template.Names = action, steps.ListNames(action)
		names, actionErr := e.ApplyAction(ctx, template)
		hasSucceeded := collections.BuildSet(names)
		succeeded = append(succeeded, collections.Filter(steps, func(step plan.Step) bool { return step.Action == action && hasSucceeded[step.Name] })...)
		err = errors.Join(err, actionErr)
	}
	return succeeded, err
}
