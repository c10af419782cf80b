package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/storage/snapshot"
)

// AddOptions describe the nodes that Add creates.
type AddOptions struct {
	// Count is 1 by default.
	Count int
	// Site is by default the one with the fewest nodes, chosen for each node.
	Site    string
	Archive bool
	// Release is by default that of a rollout in progress, or else the one that most nodes run.
	Release string
	// SnapshotFile replaces the nodes' snapshot download.
	SnapshotFile string
	// PartitionOf names a node whose side of the current partitions the new nodes are on.
	PartitionOf string
	// NoWait returns once the processes have started.
	NoWait bool
}

// Add creates and starts fresh nodes, and returns their names when they vote and serve. Matching
// nodes that an interrupted process was adding count towards options.Count.
func Add(ctx context.Context, network *apply.Executor, options AddOptions) ([]string, error) {
	options.Count = cmp.Or(options.Count, 1)
	if options.Count < 0 || options.Count > chain.MaxRosterSize {
		return nil, plan.NewOptionError("count %d must be 1 to %d", options.Count, chain.MaxRosterSize)
	}
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	statuses, err := network.CollectStatuses(ctx, nil, observe.ProcessLimits)
	if err != nil {
		return nil, err
	}
	current, err := network.ReadState()
	if err != nil {
		return nil, err
	}
	if options.Site != "" && !slices.Contains(current.ListSites(), options.Site) {
		return nil, plan.NewOptionError("there is no site %q: the network has %s", options.Site, inventory.FormatNames(current.ListSites()))
	}
	inputs, err := buildProvisioning(options, statuses)
	if err != nil {
		return nil, err
	}
	reachable := collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		return status.IsPresent() && status.PID != 0 && !status.Paused && slices.Equal(status.Cuts, inputs.cuts)
	})
	contacts := collections.Filter(reachable, func(status inventory.NodeStatus) bool { return status.State == inventory.Active })
	if len(contacts) == 0 { // Overlapping drains can leave only nodes that wait for a successor.
		contacts = reachable
	}
	if len(contacts) == 0 {
		return nil, errors.New("no running node is reachable for a new one: run 'snownet up' or 'snownet fault heal', or pass --partition-of")
	}
	mostCommonRelease, err := chooseDefaultRelease(ctx, network, statuses, options.Release, current.Settings.FirstRelease)
	if err != nil {
		return nil, err
	}
	if options.Release, err = chooseJoinRelease(ctx, network, options.Release, mostCommonRelease); err != nil {
		return nil, err
	}
	descriptions, failures := access.DescribeCurrentHosts(ctx, network.GroupAllHosts(current))
	if err := checkRunsBeside(ctx, network, options.Release, descriptions, statuses); err != nil {
		network.ReportHostFailures(failures)
		return nil, err
	}
	if options.Release != mostCommonRelease {
		// This records the present release, to which the new nodes can then be rolled back.
		if _, err := classifyReleaseChange(ctx, network, nil, options.Release); err != nil {
			return nil, err
		}
	}
	if err := access.UpdateEarlierAgents(ctx, network, descriptions); err != nil {
		return nil, err
	}
	locations := listLocations(current, descriptions, failures, options.Release)
	names, err := allocateNodes(ctx, network, options, current.Settings, statuses, locations, descriptions, failures)
	if err != nil {
		return nil, err
	}
	network.ReportHostFailures(failures)
	network.ReportProgress("adding %s", inventory.FormatNames(names))
	if err := createReservedNodes(ctx, network, names, locations, inputs, contacts); err != nil {
		return names, err
	} else if err := access.CheckNewNodes(network, names, contacts); err != nil {
		return names, err
	}
	addresses := collections.Map(contacts, func(status inventory.NodeStatus) string { return status.PeerAddress })
	_, err = network.ApplyAction(ctx, host.ActionRequest{Action: host.Start, Names: names, BootstrapAddresses: addresses})
	if err == nil && !options.NoWait {
		err = network.WaitUntilVoting(ctx, names)
	}
	if ctx.Err() != nil || errors.Is(err, spec.ErrNetworkStopped) {
		return names, err
	}
	// A node that has failed is not taken over by the next Add, which would fail in the same way.
	return names, errors.Join(err, network.UpdateNodes(ctx, names, func(entry *spec.NodeEntry) { entry.Owner = process.Identity{} }))
}

// chooseJoinRelease returns requested if it is set, or else the release of a rollout in progress, or
// else mostCommon. A rollout to another release waits until createReservedNodes has returned.
func chooseJoinRelease(ctx context.Context, network *apply.Executor, requested, mostCommon string) (release string, err error) {
	err = network.UpdateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
		release = cmp.Or(requested, mostCommon)
		if rollout := table.FindCommand(func(other *reservation.Command) bool { return other.RolloutRelease != "" }); rollout != nil {
			release = cmp.Or(requested, rollout.RolloutRelease)
		}
		self.JoinRelease = release
		return nil
	})
	return release, err
}

// createReservedNodes reserves the named nodes until the end of the command, and provisions them.
// Some hosts of contacts also store that the names are used, in case the nodes' own hosts are lost.
func createReservedNodes(ctx context.Context, network *apply.Executor, names []string, locations []location, inputs provisioning, contacts []inventory.NodeStatus) error {
	var counterHosts []string
	for _, contact := range contacts {
		if len(counterHosts) < nameCounterCopyCount && contact.Host != inventory.LocalHost {
			counterHosts = collections.AppendUnique(counterHosts, contact.Host)
		}
	}
	admit := func(_ *reservation.Table, self *reservation.Command) *reservation.Command {
		self.Reserve(reservation.Stop, names)
		return nil
	}
	err := network.RunExclusively(ctx, names, admit, func() error {
		var group errgroup.Group
		group.Go(func() error { return network.PublishSettings(ctx, counterHosts) })
		return cmp.Or(provisionNodes(ctx, network, names, locations, inputs), group.Wait())
	})
	if err != nil {
		return err
	}
	return network.UpdateCommand(ctx, func(_ *reservation.Table, self *reservation.Command) error {
		self.JoinRelease = ""
		return nil
	})
}

func buildProvisioning(options AddOptions, statuses []inventory.NodeStatus) (inputs provisioning, err error) {
	if options.SnapshotFile != "" {
		inputs.snapshotPath = options.SnapshotFile
		if _, _, err = snapshot.ReadFile(options.SnapshotFile); err == nil {
			inputs.snapshotHash, err = host.HashFile(options.SnapshotFile)
		}
		if err != nil {
			return inputs, plan.NewOptionError("read snapshot: %w", err)
		}
	}
	if options.PartitionOf != "" {
		neighbors, err := plan.Selector{Names: []string{options.PartitionOf}}.SelectNodes(statuses, plan.MatchAnyNode)
		if err != nil {
			return inputs, err
		}
		inputs.cuts = neighbors[0].Cuts
	}
	return inputs, nil
}

// allocateNodes takes over orphaned nodes, gives names and locations to the rest, and returns all names.
// surveyed has the settings that the hosts have stored.
func allocateNodes(ctx context.Context, network *apply.Executor, options AddOptions, surveyed spec.Settings, statuses []inventory.NodeStatus, locations []location,
	descriptions map[string]host.Description, failures map[string]error,
) (names []string, err error) {
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, err
	}
	owner := network.Environment.IdentifySelf()
	isUnusable := collections.BuildSet(inventory.ListNames(collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		if status.State == inventory.Creating { // It can move to another host of its site.
			return !slices.ContainsFunc(locations, func(candidate location) bool { return candidate.site == status.Site })
		}
		return plan.IsUncontrolled(status)
	})))
	// The names on hosts are claimed once all checks have passed, so that a refusal uses none up.
	var firstIndex, claimedCount, addedCount int
	allocate := func(current *spec.State) error {
		names = nil
		for index := range current.Nodes {
			entry := &current.Nodes[index]
			isMatch := (entry.State == inventory.Creating || entry.State == inventory.Active) && entry.Archive == options.Archive &&
				entry.FirstRelease == options.Release && cmp.Or(options.Site, entry.Site) == entry.Site
			if len(names) < options.Count && isMatch && entry.IsOrphaned(network.Environment) && !isUnusable[entry.Name] {
				entry.Owner, names = owner, append(names, entry.Name)
			}
		}
		if err := checkGrowth(current, genesis, options.Count-len(names)); err != nil {
			return err
		}
		current.Settings.MergeChanges(surveyed)
		placer := newPlacer(excludeRetiringHosts(current, locations), current.Nodes)
		addedCount = options.Count - len(names)
		isClaimed := claimedCount >= addedCount && !slices.ContainsFunc(current.Nodes, func(entry spec.NodeEntry) bool {
			index := inventory.ParseNodeIndex(entry.Name)
			return firstIndex <= index && index < firstIndex+addedCount
		})
		if !isClaimed {
			firstIndex = current.Settings.NextNodeIndex
		}
		for offset := range addedCount {
			chosen, found := placer.placeNode(options.Site)
			if !found {
				return newPlacementError(options.Site, failures)
			}
			names = append(names, current.AppendNode(firstIndex+offset, spec.NodeEntry{
				Node: inventory.Node{Site: chosen.site, Host: chosen.host, Archive: options.Archive}, FirstRelease: options.Release, Owner: owner,
			}))
		}
		spec.SortEntries(current.Nodes)
		if err := checkMemory(current, locations, genesis.AccountCount, genesis.Parameters.OpenedAccounts, addedCount); err != nil || isClaimed || len(current.Hosts) == 0 {
			return err
		}
		return errNamesUnclaimed
	}
	for {
		if err := network.UpdateState(ctx, allocate); !errors.Is(err, errNamesUnclaimed) {
			return names, err
		}
		if firstIndex, err = network.ClaimNames(ctx, descriptions, firstIndex, addedCount); err != nil {
			return nil, err
		}
		claimedCount = addedCount
	}
}

var errNamesUnclaimed = errors.New("the names are not claimed on the hosts")

// checkGrowth refuses addedCount more nodes if the genesis parameters are unsafe at the resulting size.
func checkGrowth(s *spec.State, genesis *chain.Genesis, addedCount int) error {
	nodeCount := addedCount + len(collections.Filter(s.Nodes, func(entry spec.NodeEntry) bool { return entry.State != inventory.Drained }))
	if nodeCount <= len(genesis.Validators) { // Create has checked that size.
		return nil
	}
	if err := snow.CheckSafety(genesis.Parameters, nodeCount); err != nil {
		return plan.NewOptionError("cannot add %d nodes: %w. Both are fixed at genesis, so that takes a new network", addedCount, err)
	}
	return nil
}
