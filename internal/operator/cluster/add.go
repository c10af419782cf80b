package cluster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/reservation"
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
func (n *Network) Add(ctx context.Context, options AddOptions) ([]string, error) {
	options.Count = cmp.Or(options.Count, 1)
	if options.Count < 0 || options.Count > chain.MaxRosterSize {
		return nil, newOptionError("count %d must be 1 to %d", options.Count, chain.MaxRosterSize)
	}
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return nil, err
	}
	defer endCommand()
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	if options.Site != "" && !slices.Contains(current.listSites(), options.Site) {
		return nil, newOptionError("there is no site %q: the network has %s", options.Site, inventory.FormatNames(current.listSites()))
	}
	statuses, err := n.collectStatuses(ctx, nil, processLimits)
	if err != nil {
		return nil, err
	}
	inputs, err := buildProvisioning(options, statuses)
	if err != nil {
		return nil, err
	}
	contacts := filterSlice(statuses, func(status NodeStatus) bool {
		return status.State == inventory.Active && status.PID != 0 && !status.Paused && slices.Equal(status.Cuts, inputs.cuts)
	})
	if len(contacts) == 0 {
		return nil, errors.New("no running node is reachable for a new one: run 'snownet up' or 'snownet fault heal', or pass --partition-of")
	}
	mostCommonRelease, err := n.chooseDefaultRelease(ctx, statuses, options.Release, current.Settings.FirstRelease)
	if err != nil {
		return nil, err
	}
	if options.Release, err = n.chooseJoinRelease(ctx, options.Release, mostCommonRelease); err != nil {
		return nil, err
	}
	if err := n.checkRunsBeside(ctx, options.Release); err != nil {
		return nil, err
	}
	if options.Release != mostCommonRelease {
		// This records the present release, to which the new nodes can then be rolled back.
		if _, err := n.classifyReleaseChange(ctx, nil, options.Release); err != nil {
			return nil, err
		}
	}
	locations, failures := n.surveyHosts(ctx, current, options.Release)
	names, err := n.allocateNodes(ctx, options, current.Settings, statuses, locations, failures)
	if err != nil {
		return nil, err
	}
	n.reportHostFailures(failures)
	n.ReportProgress("adding %s", inventory.FormatNames(names))
	if err := n.createReservedNodes(ctx, names, locations, inputs, contacts); err != nil {
		return names, err
	}
	addresses := mapSlice(contacts, func(status NodeStatus) string { return status.PeerAddress })
	_, err = n.applyAction(ctx, host.ActionRequest{Action: host.Start, Names: names, BootstrapAddresses: addresses})
	if err == nil && !options.NoWait {
		err = n.waitUntilVoting(ctx, names)
	}
	if ctx.Err() != nil || errors.Is(err, ErrNetworkStopped) {
		return names, err
	}
	// A node that has failed is not taken over by the next Add, which would fail in the same way.
	return names, errors.Join(err, n.updateNodes(ctx, names, func(entry *nodeEntry) { entry.Owner = process.Identity{} }))
}

// chooseJoinRelease returns requested if it is set, or else the release of a rollout in progress, or
// else mostCommon. A rollout to another release waits until createReservedNodes has returned.
func (n *Network) chooseJoinRelease(ctx context.Context, requested, mostCommon string) (release string, err error) {
	err = n.updateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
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
func (n *Network) createReservedNodes(ctx context.Context, names []string, locations []location, inputs provisioning, contacts []NodeStatus) error {
	var counterHosts []string
	for _, contact := range contacts {
		if len(counterHosts) < nameCounterCopyCount && contact.Host != inventory.LocalHost {
			counterHosts = appendUnique(counterHosts, contact.Host)
		}
	}
	admit := func(_ *reservation.Table, self *reservation.Command) *reservation.Command {
		self.Reserve(reservation.Stop, names)
		return nil
	}
	err := n.runExclusively(ctx, names, admit, func() error {
		return cmp.Or(n.provisionNodes(ctx, names, locations, inputs), n.publishSettings(ctx, counterHosts))
	})
	if err != nil {
		return err
	}
	return n.updateCommand(ctx, func(_ *reservation.Table, self *reservation.Command) error {
		self.JoinRelease = ""
		return nil
	})
}

func buildProvisioning(options AddOptions, statuses []NodeStatus) (inputs provisioning, err error) {
	if options.SnapshotFile != "" {
		inputs.snapshotPath = options.SnapshotFile
		if _, _, err = snapshot.ReadFile(options.SnapshotFile); err == nil {
			inputs.snapshotHash, err = host.HashFile(options.SnapshotFile)
		}
		if err != nil {
			return inputs, newOptionError("read snapshot: %w", err)
		}
	}
	if options.PartitionOf != "" {
		neighbors, err := Selector{Names: []string{options.PartitionOf}}.selectNodes(statuses, matchAnyNode)
		if err != nil {
			return inputs, err
		}
		inputs.cuts = neighbors[0].Cuts
	}
	return inputs, nil
}

// allocateNodes takes over orphaned nodes, gives names and locations to the rest, and returns all names.
// surveyed has the settings that the hosts have stored.
func (n *Network) allocateNodes(ctx context.Context, options AddOptions, surveyed settings, statuses []NodeStatus, locations []location, failures map[string]error) (names []string, err error) {
	genesis, err := n.GetGenesis()
	if err != nil {
		return nil, err
	}
	owner := n.Environment.IdentifySelf()
	isUnusable := buildSet(inventory.ListNames(filterSlice(statuses, func(status NodeStatus) bool {
		if status.State == inventory.Creating { // It can move to another host of its site.
			return !slices.ContainsFunc(locations, func(candidate location) bool { return candidate.site == status.Site })
		}
		return isUncontrolled(status)
	})))
	err = n.updateState(ctx, func(current *state) error {
		for index := range current.Nodes {
			entry := &current.Nodes[index]
			isMatch := (entry.State == inventory.Creating || entry.State == inventory.Active) && entry.Archive == options.Archive &&
				entry.FirstRelease == options.Release && cmp.Or(options.Site, entry.Site) == entry.Site
			if len(names) < options.Count && isMatch && entry.isOrphaned(n.Environment) && !isUnusable[entry.Name] {
				entry.Owner, names = owner, append(names, entry.Name)
			}
		}
		if err := current.checkGrowth(genesis, options.Count-len(names)); err != nil {
			return err
		}
		current.Settings.mergeChanges(surveyed)
		placer := newPlacer(current.excludeRetiringHosts(locations), current.Nodes)
		addedCount := options.Count - len(names)
		for len(names) < options.Count {
			chosen, found := placer.placeNode(options.Site)
			if !found {
				return newPlacementError(options.Site, failures)
			}
			names = append(names, current.appendNode(nodeEntry{
				Node: Node{Site: chosen.site, Host: chosen.host, Archive: options.Archive}, FirstRelease: options.Release, Owner: owner,
			}))
		}
		return current.checkMemory(locations, genesis.AccountCount, addedCount)
	})
	return names, err
}

// checkGrowth refuses addedCount more nodes if the genesis parameters are unsafe at the resulting size.
func (s *state) checkGrowth(genesis *chain.Genesis, addedCount int) error {
	nodeCount := addedCount + len(filterSlice(s.Nodes, func(entry nodeEntry) bool { return entry.State != inventory.Drained }))
	if nodeCount <= len(genesis.Validators) { // Create has checked that size.
		return nil
	}
	if err := snow.CheckSafety(genesis.Parameters, nodeCount); err != nil {
		return newOptionError("cannot add %d nodes: %w. Both are fixed at genesis, so that takes a new network", addedCount, err)
	}
	return nil
}

// listSites returns the genesis sites, and those of hosts that were added later.
func (s *state) listSites() []string {
	sites := slices.Clone(s.Settings.Sites)
	for _, record := range s.Hosts {
		if record.Site != "" {
			sites = appendUnique(sites, record.Site)
		}
	}
	return sites
}

// findMostCommonRelease returns the release of most active nodes, or fallback if none is known.
func findMostCommonRelease(statuses []NodeStatus, fallback string) string {
	counts := map[string]int{fallback: 0}
	for _, status := range statuses {
		if status.State == inventory.Active && status.Release != "" {
			counts[status.Release]++
		}
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b string) int { return counts[a] - counts[b] })
}
