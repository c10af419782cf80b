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
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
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
		// A stored network may have repeated IDs, and must still start.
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

// recordAddresses stores the addresses, instances and archive roles of statuses, where they differ from those of entries.
func (n *Network) recordAddresses(ctx context.Context, entries []nodeEntry, statuses []NodeStatus) error {
	changed := map[string]Node{}
	for index, entry := range entries {
		if reported := statuses[index].Node; entry.IsPresent() && (reported.APIURL != entry.APIURL || reported.PeerAddress != entry.PeerAddress || reported.Instance != entry.Instance || reported.Archive != entry.Archive) {
			changed[entry.Name] = reported
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return n.updateNodes(ctx, slices.Collect(maps.Keys(changed)), func(entry *nodeEntry) {
		entry.APIURL, entry.PeerAddress, entry.Instance = changed[entry.Name].APIURL, changed[entry.Name].PeerAddress, changed[entry.Name].Instance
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
		// A stored record may lack an ID, and an agent gets a new one if its file is deleted.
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
