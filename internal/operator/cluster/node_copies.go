package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// servingCopy identifies the copy of a node that served last. The zero value means that it is unknown.
type servingCopy struct {
	HostID string `json:"host_id,omitempty"`
	// SeenAtUnixMs orders the values of one node. It is 0 if HostID was inferred from network.json.
	SeenAtUnixMs int64 `json:"seen_at_unix_ms,omitempty"`
}

// mergeServingCopy stores value for the named node, unless s has a newer one.
func (s *settings) mergeServingCopy(name string, value servingCopy) {
	if stored, isStored := s.ServingCopies[name]; !isStored || value.SeenAtUnixMs > stored.SeenAtUnixMs || stored.HostID == "" && value.HostID != "" {
		merged := map[string]servingCopy{}
		maps.Copy(merged, s.ServingCopies)
		merged[name] = value
		s.ServingCopies = merged
	}
}

// getHostID returns the recorded ID of the host at address, or "".
func (s *state) getHostID(address string) string {
	if index := slices.IndexFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.Address == address }); index >= 0 {
		return s.Hosts[index].ID
	}
	return ""
}

// isStoppedSupersededCopy reports whether the node of report is stopped on the host at address, and has
// served later on another machine that may be one of s.Hosts.
func (s *state) isStoppedSupersededCopy(address string, report host.NodeStatus) bool {
	servingID := s.Settings.ServingCopies[report.Name].HostID
	if servingID == "" || report.PID != 0 || cmp.Or(s.getHostID(address), servingID) == servingID {
		return false
	}
	return slices.ContainsFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.ID == "" || record.ID == servingID })
}

// nodeCopy is the report on a node from the host at address.
type nodeCopy struct {
	host.NodeStatus
	address string
}

func (c nodeCopy) isServing() bool { return c.Detail != nil && client.IsServing(c.Detail.Health) }

// findUnlistedCopies returns the nodes in reports that have run, and that entries do not list on their host.
func findUnlistedCopies(entries []nodeEntry, reports map[string][]host.NodeStatus) (copies []nodeCopy) {
	hostsByNode := buildHostsByNode(entries)
	for _, address := range slices.Sorted(maps.Keys(reports)) {
		for _, report := range reports[address] {
			if report.WasStarted && hostsByNode[report.Name] != address {
				copies = append(copies, nodeCopy{report, address})
			}
		}
	}
	return copies
}

func buildHostsByNode(entries []nodeEntry) map[string]string {
	hostsByNode := map[string]string{}
	for _, entry := range entries {
		hostsByNode[entry.Name] = entry.Host
	}
	return hostsByNode
}

// ListUnlistedCopies returns the nodes whose data an answering host holds, although network.json does not list them on it.
func (n *Network) ListUnlistedCopies(ctx context.Context) ([]Node, error) {
	observed, err := n.observeNodes(ctx, nil, processLimits)
	return mapSlice(observed.unlistedCopies, func(found nodeCopy) Node { return buildEntry(found.address, found.NodeStatus).Node }), err
}

// needsCopySelection reports whether a node has several copies, or runs on another host than settings.ServingCopies says.
func (s *state) needsCopySelection(statuses []NodeStatus, unlistedCopies []nodeCopy) bool {
	return len(s.Hosts) > 0 && (len(unlistedCopies) > 0 || slices.ContainsFunc(statuses, func(status NodeStatus) bool {
		stored, isStored := s.Settings.ServingCopies[status.Name]
		return isStored && status.PID != 0 && stored.HostID != s.getHostID(status.Host)
	}))
}

// selectNodeCopies lists each node that has several copies on the host of the one that serves or served last,
// and stores that evidence on the hosts for other directories. It returns the nodes whose host has changed.
func (n *Network) selectNodeCopies(ctx context.Context, observed observation) (moved []string, err error) {
	current, err := n.readState()
	if err != nil || !current.needsCopySelection(observed.Nodes, observed.unlistedCopies) {
		return nil, err
	}
	addresses := filterSlice(n.groupAllHosts(current).addresses, func(address string) bool { return observed.SilentHosts[address] == "" })
	answers := collectHostAnswers(ctx, n.newHostGroup(current, addresses))
	var outdated []string
	err = n.updateState(ctx, func(latest *state) error {
		moved = latest.applyCopyEvidence(answers, time.Now())
		outdated = filterSlice(slices.Collect(maps.Keys(answers)), func(address string) bool {
			return !maps.Equal(decodeSettings(answers[address].Description).ServingCopies, latest.Settings.ServingCopies)
		})
		for _, entry := range latest.findEntries(moved) {
			n.ReportProgress("the current copy of %s is on host %s", entry.Name, entry.Host)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return moved, n.publishSettings(ctx, outdated)
}

// applyCopyEvidence is the change that selectNodeCopies makes to s.
func (s *state) applyCopyEvidence(answers map[string]hostAnswer, now time.Time) (moved []string) {
	copiesByName := map[string][]nodeCopy{}
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		if answer := answers[address]; answer.GenesisHash == s.GenesisHash {
			s.Settings.mergeChanges(decodeSettings(answer.Description))
			for _, report := range answer.nodes {
				copiesByName[report.Name] = append(copiesByName[report.Name], nodeCopy{report, address})
			}
		}
	}
	for index := range s.Nodes {
		entry := &s.Nodes[index]
		stored, isStored := s.Settings.ServingCopies[entry.Name]
		copies := filterSlice(copiesByName[entry.Name], func(candidate nodeCopy) bool { return candidate.WasStarted })
		isListed := func(candidate nodeCopy) bool { return candidate.address == entry.Host }
		if !entry.IsPresent() || !isStored && len(filterSlice(copies, isListed)) == len(copies) {
			continue
		}
		isVoting := func(candidate nodeCopy) bool { return candidate.isServing() && candidate.Detail.Voting }
		hasServedLast := func(candidate nodeCopy) bool {
			return stored.HostID != "" && answers[candidate.address].ID == stored.HostID
		}
		// An old copy that its agent has restarted also serves, so an unlisted one must vote.
		isListedAndServing := func(candidate nodeCopy) bool { return isListed(candidate) && candidate.isServing() }
		isOnlyNonempty := func(candidate nodeCopy) bool {
			return stored.HostID == "" && slices.ContainsFunc(copies, isListed) && !candidate.DataLost &&
				len(filterSlice(copies, func(other nodeCopy) bool { return !other.DataLost })) == 1
		}
		// The strongest evidence comes first.
		for _, isCurrent := range []func(nodeCopy) bool{isVoting, hasServedLast, isListedAndServing, isOnlyNonempty} {
			candidates := filterSlice(copies, isCurrent)
			if len(candidates) == 0 {
				continue
			}
			chosen := candidates[max(0, slices.IndexFunc(candidates, isListed))]
			if !isListed(chosen) {
				entry.Host, entry.Site, entry.DataDirectory = chosen.address, chosen.Site, chosen.DataDirectory
				moved = append(moved, entry.Name)
			}
			if hostID := answers[chosen.address].ID; chosen.isServing() && hostID != "" && (hostID != stored.HostID || stored.SeenAtUnixMs == 0) {
				s.Settings.mergeServingCopy(entry.Name, servingCopy{hostID, max(now.UnixMilli(), stored.SeenAtUnixMs+1)})
			}
			break
		}
	}
	return moved
}
