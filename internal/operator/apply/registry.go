package apply

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// registryCopyCount hosts store each name claim and each departure of a node. A churn makes too many of those for all hosts.
const registryCopyCount = 7

// PublishRegistry registers the hosts that have answered in observed, and sends the registry to those that lack it.
// isPublished is false if hosts with nodes have answered that can keep a registry, and none of them has this one.
func (e *Executor) PublishRegistry(ctx context.Context, observed observe.Observation) (isPublished bool, err error) {
	current, err := e.registerHosts(ctx, func(address string) bool { return observed.SilentHosts[address] == "" })
	if err != nil || len(current.Hosts) == 0 {
		return true, err
	}
	ownDigest := host.ComputeRegistryDigest(e.SignRegistry(current).Encode())
	addresses := slices.Collect(maps.Keys(observed.RegistryDigests))
	isStored, _ := e.SendRegistry(ctx, current, collections.Filter(addresses, func(address string) bool { return observed.RegistryDigests[address] != ownDigest }))
	withNodes := collections.Filter(addresses, func(address string) bool { return observed.RegistryDigests[address] != "" })
	return len(withNodes) == 0 || slices.ContainsFunc(withNodes, func(address string) bool {
		return isStored[address] || observed.RegistryDigests[address] == ownDigest
	}), context.Cause(ctx)
}

// PublishHosts is PublishRegistry for a command that has no observation of all hosts.
func (e *Executor) PublishHosts(ctx context.Context) error {
	if current, err := e.ReadState(); err != nil || len(current.Hosts) == 0 {
		return err
	}
	observed, err := e.QueryNodes(ctx, nil, observe.ProcessLimits)
	if err != nil {
		return err
	}
	_, err = e.PublishRegistry(ctx, observed)
	return err
}

// PublishDepartures sends the registry to some hosts of active nodes, after nodes have drained or were deleted.
func (e *Executor) PublishDepartures(ctx context.Context) error {
	current, err := e.ReadState()
	if err != nil {
		return err
	}
	group, _ := e.GroupByHost(current, collections.Filter(current.ListNodes(), func(node inventory.Node) bool { return node.State == inventory.Active }))
	addresses := collections.Filter(group.Addresses, func(address string) bool { return !e.HasTimedOut(address) })
	e.SendRegistry(ctx, current, addresses[:min(len(addresses), registryCopyCount)])
	return context.Cause(ctx)
}

// registerHosts registers the hosts that an earlier release has added, if hasAnswered holds. It returns the resulting state.
func (e *Executor) registerHosts(ctx context.Context, hasAnswered func(address string) bool) (*spec.State, error) {
	current, err := e.ReadState()
	if err != nil {
		return nil, err
	}
	unregistered := collections.Filter(current.Hosts, func(record inventory.HostRecord) bool {
		_, isRegistered := current.Registry.Hosts[record.ID]
		return record.ID != "" && !isRegistered && hasAnswered(record.Address)
	})
	if len(unregistered) == 0 {
		return current, nil
	}
	err = e.UpdateState(ctx, func(latest *spec.State) error {
		latest.Registry, current = latest.Registry.RegisterHosts(unregistered, unregistered), latest
		return nil
	})
	return current, err
}

// SendRegistry merges the registry of current into the copies at addresses. It reports and returns the hosts that
// fail. One copy suffices, because every reader merges those of all hosts. An agent of release 4 keeps none,
// so it neither fails nor has stored one.
func (e *Executor) SendRegistry(ctx context.Context, current *spec.State, addresses []string) (isStored map[string]bool, failures map[string]error) {
	if len(current.Hosts) == 0 {
		return nil, nil
	}
	signed := e.SignRegistry(current)
	isStored, failures = observe.CallHosts(ctx, e.NewHostGroup(current, addresses), observe.QueryTimeout, func(ctx context.Context, _ string, target host.Host) (bool, error) {
		description, err := target.Describe(ctx)
		if err := cmp.Or(err, current.CheckNotRestoredSince(description)); err != nil || !description.KeepsRegistry {
			return false, err
		}
		_, err = host.MergeRegistryTask.Call(ctx, target, signed)
		return err == nil, err
	})
	if err := plan.JoinHostFailures(failures); err != nil {
		e.ReportProgress("the network's registry was not stored on %v", err)
	}
	return isStored, failures
}

// ClaimNames returns the first of count consecutive name indexes, from minIndex on, that no other directory gets.
// descriptions has the hosts that answer. Two claims exclude each other if their first registryCopyCount hosts share one.
func (e *Executor) ClaimNames(ctx context.Context, descriptions map[string]host.Description, minIndex, count int) (int, error) {
	current, err := e.registerHosts(ctx, func(address string) bool { return descriptions[address].ID != "" })
	for _, description := range descriptions {
		if err == nil {
			err = current.CheckNotRestoredSince(description)
		}
	}
	if err != nil {
		return 0, err
	}
	candidates := collections.Filter(slices.Collect(maps.Keys(descriptions)), func(address string) bool {
		return descriptions[address].GenesisHash == current.GenesisHash && descriptions[address].KeepsRegistry
	})
	if len(candidates) == 0 {
		return minIndex, nil
	}
	slices.SortFunc(candidates, func(a, b string) int { return cmp.Compare(descriptions[a].ID, descriptions[b].ID) })
	claim, allFailures := host.NameClaim{MinIndex: uint64(minIndex), Count: uint64(count), Registry: e.SignRegistry(current)}, map[string]error{}
	claimOn := func(addresses []string) []uint64 {
		grants, failures := observe.CallHosts(ctx, e.NewHostGroup(current, addresses), observe.QueryTimeout, func(ctx context.Context, _ string, target host.Host) (uint64, error) {
			return host.ClaimNamesTask.Call(ctx, target, claim)
		})
		maps.Copy(allFailures, failures)
		return slices.Collect(maps.Values(grants))
	}
	// The first host chooses, so that concurrent claims do not refute each other on the rest.
	for ; len(candidates) > 0 && ctx.Err() == nil; candidates = collections.Filter(candidates, func(address string) bool { return allFailures[address] == nil }) {
		chosen := claimOn(candidates[:1])
		if len(chosen) == 0 {
			continue
		}
		claim.MinIndex = chosen[0]
		highest := slices.Max(append(claimOn(candidates[1:min(len(candidates), registryCopyCount)]), claim.MinIndex))
		if highest == claim.MinIndex {
			return int(highest), nil
		}
		claim.MinIndex = highest + claim.Count
	}
	return 0, cmp.Or(context.Cause(ctx), fmt.Errorf("no host has recorded the new nodes' names: %w", plan.JoinHostFailures(allFailures)))
}
