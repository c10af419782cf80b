package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// needsCopySelection reports whether a node has several copies, or runs on another host than settings.ServingCopies says.
func needsCopySelection(s *spec.State, statuses []inventory.NodeStatus, unlistedCopies []observe.NodeCopy) bool {
	return len(s.Hosts) > 0 && (len(unlistedCopies) > 0 || slices.ContainsFunc(statuses, func(status inventory.NodeStatus) bool {
		stored, isStored := s.Settings.ServingCopies[status.Name]
		return isStored && status.PID != 0 && stored.HostID != s.GetHostID(status.Host)
	}))
}

// selectNodeCopies lists each node that has several copies on the host of the one that serves or served last,
// and stores that evidence on the hosts for other directories. It returns the nodes whose host has changed.
func selectNodeCopies(ctx context.Context, network *apply.Executor, observed observe.Observation) (moved []string, err error) {
	current, err := network.ReadState()
	if err != nil || !needsCopySelection(current, observed.Nodes, observed.UnlistedCopies) {
		return nil, err
	}
	addresses := collections.Filter(network.GroupAllHosts(current).Addresses, func(address string) bool { return observed.SilentHosts[address] == "" })
	answers := observe.CollectHostAnswers(ctx, network.NewHostGroup(current, addresses))
	var outdated []string
	err = network.UpdateState(ctx, func(latest *spec.State) error {
		moved = applyCopyEvidence(latest, answers, time.Now())
		outdated = collections.Filter(slices.Collect(maps.Keys(answers)), func(address string) bool {
			return !maps.Equal(spec.DecodeSettings(answers[address].Description).ServingCopies, latest.Settings.ServingCopies)
		})
		for _, entry := range latest.FindEntries(moved) {
			network.ReportProgress("the current copy of %s is on host %s", entry.Name, entry.Host)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return moved, network.PublishSettings(ctx, outdated)
}

// applyCopyEvidence is the change that selectNodeCopies makes to s.
func applyCopyEvidence(s *spec.State, answers map[string]observe.HostAnswer, now time.Time) (moved []string) {
	copiesByName := map[string][]observe.NodeCopy{}
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		if answer := answers[address]; answer.GenesisHash == s.GenesisHash {
			s.Settings.MergeChanges(spec.DecodeSettings(answer.Description))
			for _, report := range answer.Nodes {
				copiesByName[report.Name] = append(copiesByName[report.Name], observe.NodeCopy{NodeStatus: report, Address: address})
			}
		}
	}
	for index := range s.Nodes {
		entry := &s.Nodes[index]
		stored, isStored := s.Settings.ServingCopies[entry.Name]
		copies := collections.Filter(copiesByName[entry.Name], func(candidate observe.NodeCopy) bool { return candidate.WasStarted })
		isListed := func(candidate observe.NodeCopy) bool { return candidate.Address == entry.Host }
		if !entry.IsPresent() || !isStored && len(collections.Filter(copies, isListed)) == len(copies) {
			continue
		}
		isVoting := func(candidate observe.NodeCopy) bool { return candidate.IsServing() && candidate.Detail.Voting }
		hasServedLast := func(candidate observe.NodeCopy) bool {
			return stored.HostID != "" && answers[candidate.Address].ID == stored.HostID
		}
		// An old copy that its agent has restarted also serves, so an unlisted one must vote.
		isListedAndServing := func(candidate observe.NodeCopy) bool { return isListed(candidate) && candidate.IsServing() }
		isOnlyNonempty := func(candidate observe.NodeCopy) bool {
			return stored.HostID == "" && slices.ContainsFunc(copies, isListed) && !candidate.DataLost &&
				len(collections.Filter(copies, func(other observe.NodeCopy) bool { return !other.DataLost })) == 1
		}
		// The strongest evidence comes first.
		for _, isCurrent := range []func(observe.NodeCopy) bool{isVoting, hasServedLast, isListedAndServing, isOnlyNonempty} {
			candidates := collections.Filter(copies, isCurrent)
			if len(candidates) == 0 {
				continue
			}
			chosen := candidates[max(0, slices.IndexFunc(candidates, isListed))]
			if !isListed(chosen) {
				entry.Host, entry.Site, entry.DataDirectory = chosen.Address, chosen.Site, chosen.DataDirectory
				moved = append(moved, entry.Name)
			}
			if hostID := answers[chosen.Address].ID; chosen.IsServing() && hostID != "" && (hostID != stored.HostID || stored.SeenAtUnixMs == 0) {
				s.Settings.MergeServingCopy(entry.Name, spec.ServingCopy{HostID: hostID, SeenAtUnixMs: max(now.UnixMilli(), stored.SeenAtUnixMs+1)})
			}
			break
		}
	}
	return moved
}
