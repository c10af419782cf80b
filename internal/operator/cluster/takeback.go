package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	missingFilesReason       = "the host has no files for this node: 'snownet up' creates it again"
	missingLeaverFilesReason = "the host has no files for this node: 'snownet drain' finishes its drain"
	missingJoinerFilesReason = "the host has no files for this node: repeat its 'snownet add'"
)

// addHosts adds the addresses that the network lacks, and learns the sites of those that answer.
func (n *Network) addHosts(ctx context.Context, addresses []string) error {
	if len(addresses) == 0 {
		return nil
	}
	surveyed, err := n.readState()
	if err != nil {
		return err
	}
	surveyed.appendHosts(addresses)
	n.surveyHosts(ctx, surveyed, surveyed.Settings.FirstRelease)
	err = n.updateState(ctx, func(current *state) error {
		current.Hosts = surveyed.Hosts
		return nil
	})
	return errors.Join(err, n.writeOperatorFile(mapSlice(surveyed.Hosts, func(record inventory.HostRecord) string { return record.Address })))
}

// moveHosts records the new address of each known host that answers at another host's or at one of
// addresses, and of its nodes. It stops those that must start again to be found.
func (n *Network) moveHosts(ctx context.Context, addresses []string) error {
	current, err := n.readState()
	if err != nil || len(current.Hosts) == 0 {
		return err
	}
	answers := collectHostAnswers(ctx, n.newHostGroup(current, appendAllUnique(n.groupAllHosts(current).addresses, addresses)).ignoreHostIDs())
	moves, err := current.findMoves(answers)
	if err != nil && len(addresses) > 0 {
		return err
	} else if err != nil {
		// Release 2 created networks with repeated IDs, which must still start.
		n.ReportProgress("%v", err)
		return nil
	}
	hasNewID := func(record inventory.HostRecord) bool {
		return cmp.Or(answers[record.Address].ID, record.ID) != record.ID
	}
	if len(moves) == 0 && !slices.ContainsFunc(current.Hosts, hasNewID) {
		return nil
	}
	err = n.updateState(ctx, func(latest *state) error {
		latest.applyMoves(moves)
		for index, record := range latest.Hosts {
			if record.ID != "" && hasNewID(record) {
				latest.ReplacedHostIDs = appendUnique(slices.Clip(latest.ReplacedHostIDs), record.ID)
				latest.recordReplacedCopies(record, answers[record.Address])
			}
			latest.Hosts[index].ID = cmp.Or(answers[record.Address].ID, record.ID)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var moved, unconnected []string
	for _, previous := range slices.Sorted(maps.Keys(moves)) {
		n.ReportProgress("host %s is now at %s", previous, moves[previous])
		for _, node := range answers[moves[previous]].nodes {
			if entries := current.findEntries([]string{node.Name}); len(entries) == 0 || entries[0].Host != previous {
				continue
			}
			// If all hosts have moved, such a node knows no peer's address.
			if moved = append(moved, node.Name); node.PID != 0 && (node.Detail == nil || !client.IsServing(node.Detail.Health)) {
				unconnected = append(unconnected, node.Name)
			}
		}
	}
	_, stopErr := n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Stop, Names: unconnected})
	_, err = n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Readdress, Names: moved})
	return errors.Join(stopErr, err)
}

// recordReplacedCopies records that the replaced machine holds the nodes that its successor lacks. Its
// copies stay the current ones until the new ones serve, because the quorum may need their keys.
func (s *state) recordReplacedCopies(replaced inventory.HostRecord, successor hostAnswer) {
	for _, entry := range s.Nodes {
		if entry.Host == replaced.Address && entry.IsPresent() && !slices.ContainsFunc(successor.nodes, func(node host.NodeStatus) bool { return node.Name == entry.Name }) {
			s.Settings.mergeServingCopy(entry.Name, servingCopy{HostID: replaced.ID})
		}
	}
}

// recordAddresses stores the addresses and the archive roles of statuses, where they differ from those of entries.
func (n *Network) recordAddresses(ctx context.Context, entries []nodeEntry, statuses []NodeStatus) error {
	changed := map[string]Node{}
	for index, entry := range entries {
		if reported := statuses[index].Node; entry.IsPresent() && (reported.APIURL != entry.APIURL || reported.PeerAddress != entry.PeerAddress || reported.Archive != entry.Archive) {
			changed[entry.Name] = reported
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return n.updateNodes(ctx, slices.Collect(maps.Keys(changed)), func(entry *nodeEntry) {
		entry.APIURL, entry.PeerAddress = changed[entry.Name].APIURL, changed[entry.Name].PeerAddress
		entry.Archive = entry.Archive || changed[entry.Name].Archive
	})
}

type hostAnswer struct {
	host.Description
	nodes []host.NodeStatus
}

// collectHostAnswers returns the description and all the nodes of each host of group that answers.
func collectHostAnswers(ctx context.Context, group hostGroup) map[string]hostAnswer {
	answers, _ := callHosts(ctx, group, queryTimeout, func(ctx context.Context, _ string, target host.Host) (answer hostAnswer, err error) {
		if answer.Description, err = target.Describe(ctx); err == nil {
			answer.nodes, err = target.GetStatus(ctx, host.StatusRequest{ProbeTimeoutMs: reportLimits.probeTimeout.Milliseconds()})
		}
		return answer, err
	})
	return answers
}

// isSameHost reports whether two answers come from one agent. A clone of its directory has the same ID, but other nodes.
func (a hostAnswer) isSameHost(other hostAnswer) bool {
	return a.ID != "" && a.ID == other.ID && slices.EqualFunc(a.nodes, other.nodes, func(a, b host.NodeStatus) bool { return a.NodeInfo == b.NodeInfo })
}

// checkHostIDsDiffer fails if two of records have the same ID.
func checkHostIDsDiffer(records []inventory.HostRecord) error {
	addressesByID := map[string]string{}
	for _, record := range records {
		if other := addressesByID[record.ID]; other != "" && record.ID != "" {
			return newOptionError("%s and %s have the same host ID: list a host once, and delete host-id.json from an agent's directory that was cloned", other, record.Address)
		}
		addressesByID[record.ID] = record.Address
	}
	return nil
}

// findMoves maps the recorded address of each host that answers at another one to that address. If two
// machines match one host, as a spare and the machine that it replaced do, the one at the recorded
// address is that host, or else the one with the recorded ID. selectNodeCopies then decides for each node.
func (s *state) findMoves(answers map[string]hostAnswer) (map[string]string, error) {
	hostsByNode, moves := buildHostsByNode(s.Nodes), map[string]string{}
	var answered []inventory.HostRecord
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		answer := answers[address]
		answered = append(answered, inventory.HostRecord{ID: answer.ID, Address: address})
		previous := findHostAddress(s.Hosts, answer.ID)
		hasKnownID := previous != "" || slices.Contains(s.ReplacedHostIDs, answer.ID)
		// The first release recorded no IDs, and an agent gets a new one if its file is deleted.
		if index := slices.IndexFunc(answer.nodes, func(node host.NodeStatus) bool { return node.WasStarted && hostsByNode[node.Name] != "" }); index >= 0 && !hasKnownID {
			previous = hostsByNode[answer.nodes[index].Name]
		}
		if rival := moves[previous]; previous != "" && (rival == "" || address == previous || hasKnownID && rival != previous) {
			moves[previous] = address
		}
	}
	maps.DeleteFunc(moves, func(previous, address string) bool { return previous == address })
	return moves, checkHostIDsDiffer(answered)
}

// applyMoves changes the addresses at once, since two hosts may have swapped theirs. A silent host
// whose address another one has taken keeps its nodes under an address that nothing answers at.
func (s *state) applyMoves(moves map[string]string) {
	moves = maps.Clone(moves)
	taken := buildSet(slices.Collect(maps.Values(moves)))
	for index, record := range s.Hosts {
		if moves[record.Address] == "" && taken[record.Address] {
			moves[record.Address] = agent.FormatPlaceholderAddress(cmp.Or(record.ID, fmt.Sprint("host", index)))
		}
		s.Hosts[index].Address = cmp.Or(moves[record.Address], record.Address)
	}
	for index, entry := range s.Nodes {
		s.Nodes[index].Host = cmp.Or(moves[entry.Host], entry.Host)
	}
}

// replaceMissingNodes creates the nodes again whose files are gone from a host that answers, as if they
// had been wiped. release may be empty. It returns the error of each host that failed.
// It creates a draining or drained node only on a restored data directory.
func (n *Network) replaceMissingNodes(ctx context.Context, release string) (map[string]error, error) {
	observed, err := n.resolveNodeCopies(ctx)
	if err != nil {
		return nil, err
	}
	// The next call asks a host that fails again.
	restored, _, err := n.listRestoredNodes(ctx, observed.Filter(func(status NodeStatus) bool {
		return AreFilesMissing(status) && (status.State == inventory.Draining || status.State == inventory.Drained)
	}))
	if err != nil {
		return nil, err
	}
	// A drained node only supplies blocks, so its failure must not keep another node of its host from being created.
	failures, err := n.createMissingNodes(ctx, release, observed.Nodes, func(status NodeStatus) bool { return restored[status.Name] && !status.IsPresent() })
	if err := errors.Join(err, joinHostFailures(failures)); err != nil {
		n.ReportProgress("create the drained nodes of restored data directories: %v", err)
	}
	return n.createMissingNodes(ctx, release, observed.Nodes, func(status NodeStatus) bool {
		return hasLostFiles(status) || restored[status.Name] && status.IsPresent()
	})
}

// createMissingNodes creates those of statuses that match isSelected, and whose hosts have no record of them.
func (n *Network) createMissingNodes(ctx context.Context, release string, statuses []NodeStatus, isSelected func(NodeStatus) bool) (map[string]error, error) {
	missing := filterSlice(statuses, func(status NodeStatus) bool { return AreFilesMissing(status) && isSelected(status) })
	if len(missing) == 0 {
		return nil, nil
	}
	// Another directory may have run a recovery by release 2 since this one attached.
	if err := n.recordServingEpoch(ctx); err != nil {
		return nil, err
	}
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	for _, node := range missing {
		probeCtx, cancel := context.WithTimeout(ctx, decisionLimits.probeTimeout)
		detail, err := inventory.Probe(probeCtx, n.newNodeClient(node.APIURL), node.Name, current.GenesisHash)
		if cancel(); err == nil {
			return nil, fmt.Errorf("host %s has no files for %s, which still runs there as process %d: restore its files or the agent's previous --dir, or stop that process", node.Host, node.Name, detail.PID)
		}
	}
	release = cmp.Or(release, findMostCommonRelease(statuses, current.Settings.FirstRelease))
	_, failures := n.surveyHosts(ctx, current, release)
	listUnfailed := func() []string {
		return inventory.ListNames(filterSlice(missing, func(status NodeStatus) bool { return failures[status.Host] == nil }))
	}
	names := listUnfailed()
	if len(names) == 0 {
		return failures, nil
	}
	n.ReportProgress("creating %s again, because their hosts have no record of them", inventory.FormatNames(names))
	entries := mapSlice(current.findEntries(names), func(entry *nodeEntry) nodeEntry {
		entry.FirstRelease = release
		return *entry
	})
	err = n.updateState(ctx, func(latest *state) error {
		for _, name := range names {
			latest.Settings.mergeServingCopy(name, current.Settings.ServingCopies[name])
		}
		return nil
	})
	if err != nil {
		return failures, err
	}
	// The entries keep their state throughout, so that an interrupted call is repeated by the next one.
	created, creationFailures, err := n.createOnHosts(ctx, current, entries, provisioning{minEpoch: current.Settings.Epoch})
	maps.Copy(failures, creationFailures)
	if names = listUnfailed(); len(names) == 0 {
		return failures, err
	}
	return failures, errors.Join(err, n.recordRecreatedNodes(ctx, current.findEntries(names), slices.Concat(slices.Collect(maps.Values(created))...)))
}

// recordRecreatedNodes stores the addresses in created, and tells the hosts which of entries have drained.
func (n *Network) recordRecreatedNodes(ctx context.Context, entries []*nodeEntry, created []host.NodeInfo) error {
	infos := map[string]host.NodeInfo{}
	for _, info := range created {
		infos[info.Name] = info
	}
	err := n.updateNodes(ctx, slices.Collect(maps.Keys(infos)), func(entry *nodeEntry) {
		info := infos[entry.Name]
		entry.APIURL, entry.PeerAddress, entry.DataDirectory, entry.GenesisID = info.APIURL, info.PeerAddress, info.DataDirectory, 0
	})
	var present, drained []string
	for _, entry := range entries {
		if entry.State == inventory.Drained {
			drained = append(drained, entry.Name)
		} else {
			present = append(present, entry.Name)
		}
	}
	if len(drained) > 0 {
		_, retireErr := n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Retire, Names: drained})
		err = errors.Join(err, retireErr)
	}
	if len(present) > 0 {
		err = errors.Join(err, n.RecordEvent(events.Event{Action: events.Wipe, Nodes: present}))
	}
	return err
}

// listRestoredNodes returns the names of those of missing whose hosts hold a data directory without
// its record, and the error of each host that failed.
func (n *Network) listRestoredNodes(ctx context.Context, missing []NodeStatus) (map[string]bool, map[string]error, error) {
	current, err := n.readState()
	if err != nil {
		return nil, nil, err
	}
	// The host of a drained node may have been removed.
	addresses := n.groupAllHosts(current).addresses
	missing = filterSlice(missing, func(status NodeStatus) bool {
		return status.IsPresent() || !status.Unmanaged && slices.Contains(addresses, status.Host)
	})
	if len(missing) == 0 {
		return nil, nil, nil
	}
	group, namesByHost := n.groupByHost(current, mapSlice(missing, func(status NodeStatus) Node { return status.Node }))
	restoredByHost, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) ([]string, error) {
		return host.ListRestoredTask.Call(ctx, target, namesByHost[address])
	})
	return buildSet(slices.Concat(slices.Collect(maps.Values(restoredByHost))...)), failures, nil
}

// CreateRestoredNodes creates each node whose host holds its data directory without its record, so that a recovery reads
// that disk and announces its epoch there. It starts no node, and fails if one that is not in destroyedNames is not created.
func (n *Network) CreateRestoredNodes(ctx context.Context, release string, destroyedNames []string) error {
	observed, err := n.observeNodes(ctx, nil, processLimits)
	if err != nil {
		return err
	}
	if err := n.checkUnrecordedNodesAreListed(ctx, observed.SilentHosts); err != nil {
		return err
	}
	missing, isDestroyed := observed.Filter(AreFilesMissing), buildSet(destroyedNames)
	isRestored, failures, err := n.listRestoredNodes(ctx, missing)
	if err != nil {
		return err
	}
	maps.DeleteFunc(failures, func(address string, _ error) bool {
		isRequired := func(status NodeStatus) bool {
			return status.Host == address && status.IsPresent() && !isDestroyed[status.Name]
		}
		return !slices.ContainsFunc(missing, isRequired)
	})
	if len(failures) > 0 {
		return fmt.Errorf("look for restored data directories: %w", joinHostFailures(failures))
	} else if len(isRestored) == 0 {
		return context.Cause(ctx)
	}
	createNodes := func(areDestroyed bool) error {
		observed, err := n.resolveNodeCopies(ctx)
		if err != nil {
			return err
		}
		isSelected := func(status NodeStatus) bool {
			return isRestored[status.Name] && isDestroyed[status.Name] == areDestroyed
		}
		failures, err := n.createMissingNodes(ctx, release, observed.Nodes, isSelected)
		maps.DeleteFunc(failures, func(address string, _ error) bool {
			return !slices.ContainsFunc(observed.Nodes, func(status NodeStatus) bool { return status.Host == address && isSelected(status) })
		})
		return errors.Join(err, joinHostFailures(failures))
	}
	return n.runCreationLocked(ctx, func() error {
		if err := createNodes(false); err != nil || len(destroyedNames) == 0 {
			return err
		}
		// A destroyed node is no survivor, but its disk may supply blocks.
		if err := createNodes(true); err != nil {
			n.ReportProgress("%v", err)
		}
		return context.Cause(ctx)
	})
}

func hasLostFiles(status NodeStatus) bool {
	return status.State == inventory.Active && status.Reason == missingFilesReason
}

// AreFilesMissing reports whether the host of status has answered, and has no record of the node.
func AreFilesMissing(status NodeStatus) bool {
	return status.Reason == missingFilesReason || status.Reason == missingLeaverFilesReason || status.Reason == missingJoinerFilesReason
}
