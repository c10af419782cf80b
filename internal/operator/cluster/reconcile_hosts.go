package cluster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// addHosts adds the addresses that the network lacks, and learns the sites of those that answer.
func addHosts(ctx context.Context, network *apply.Executor, addresses []string) error {
	if len(addresses) == 0 {
		return nil
	}
	surveyed, err := network.ReadState()
	if err != nil {
		return err
	}
	surveyed.AppendHosts(addresses)
	surveyHosts(ctx, network, surveyed, surveyed.Settings.FirstRelease)
	return updateHosts(ctx, network, func(current *spec.State) error {
		records := slices.Clone(current.Hosts)
		for _, record := range surveyed.Hosts {
			if index := slices.IndexFunc(records, func(other inventory.HostRecord) bool { return other.Address == record.Address }); index >= 0 {
				records[index] = record
			} else if slices.Contains(addresses, record.Address) {
				records = append(records, record)
			}
		}
		current.SetHosts(records)
		return nil
	})
}

// updateHosts is UpdateState for a change of the hosts, which the operator file lists too.
func updateHosts(ctx context.Context, network *apply.Executor, change func(*spec.State) error) error {
	var addresses []string
	err := network.UpdateState(ctx, func(current *spec.State) error {
		err := change(current)
		addresses = network.GroupAllHosts(current).Addresses
		return err
	})
	if err != nil {
		return err
	}
	return network.WriteOperatorFile(addresses)
}

// moveHosts records the new address of each known host that answers at another host's or at one of
// addresses, and of its nodes. It stops those that must start again to be found.
func moveHosts(ctx context.Context, network *apply.Executor, addresses []string) error {
	current, err := network.ReadState()
	if err != nil || len(current.Hosts) == 0 {
		return err
	}
	answers := observe.CollectHostAnswers(ctx, network.NewHostGroup(current, collections.AppendAllUnique(network.GroupAllHosts(current).Addresses, addresses)).IgnoreHostIDs())
	if err := checkNotRestoredSince(current, answers); err != nil {
		return err
	}
	moves, err := findMoves(current, answers)
	if err != nil && len(addresses) > 0 {
		return err
	} else if err != nil {
		// A stored network may have repeated IDs, and must still start.
		network.ReportProgress("%v", err)
		return nil
	}
	if len(moves) > 0 { // Another directory may have registered the address of a host that these moves displace.
		adoptErr := network.AdoptChanges(ctx)
		if latest, err := network.ReadState(); adoptErr != nil || err != nil {
			return errors.Join(adoptErr, err)
		} else if !slices.Equal(latest.Hosts, current.Hosts) {
			return moveHosts(ctx, network, addresses)
		}
	}
	hasNewID := func(record inventory.HostRecord) bool {
		return cmp.Or(answers[record.Address].ID, record.ID) != record.ID
	}
	if len(moves) == 0 && !slices.ContainsFunc(current.Hosts, hasNewID) {
		return nil
	}
	err = network.UpdateState(ctx, func(latest *spec.State) error {
		previous := slices.Clone(latest.Hosts)
		latest.ApplyMoves(moves)
		for index, record := range latest.Hosts {
			if record.ID != "" && hasNewID(record) {
				latest.ReplacedHostIDs = collections.AppendUnique(slices.Clip(latest.ReplacedHostIDs), record.ID)
				recordReplacedCopies(latest, record, answers[record.Address])
			}
			latest.Hosts[index].ID = cmp.Or(answers[record.Address].ID, record.ID)
		}
		latest.Registry = latest.Registry.RegisterHosts(previous, latest.Hosts)
		return nil
	})
	if err != nil {
		return err
	}
	var moved, unconnected []string
	for _, previous := range slices.Sorted(maps.Keys(moves)) {
		network.ReportProgress("host %s is now at %s", previous, moves[previous])
		for _, node := range answers[moves[previous]].Nodes {
			if entries := current.FindEntries([]string{node.Name}); len(entries) == 0 || entries[0].Host != previous {
				continue
			}
			// If all hosts have moved, such a node knows no peer's address.
			if moved = append(moved, node.Name); node.PID != 0 && (node.Detail == nil || !client.IsServing(node.Detail.Health)) {
				unconnected = append(unconnected, node.Name)
			}
		}
	}
	_, stopErr := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Stop, Names: unconnected})
	_, err = network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Readdress, Names: moved})
	return errors.Join(stopErr, err)
}

func checkNotRestoredSince(current *spec.State, answers map[string]observe.HostAnswer) (err error) {
	for _, answer := range answers {
		err = cmp.Or(err, current.CheckNotRestoredSince(answer.Description))
	}
	return err
}

// recordReplacedCopies records that the replaced machine holds the nodes that its successor lacks. Its
// copies stay the current ones until the new ones serve, because the quorum may need their keys.
func recordReplacedCopies(s *spec.State, replaced inventory.HostRecord, successor observe.HostAnswer) {
	for _, entry := range s.Nodes {
		if entry.Host == replaced.Address && entry.IsPresent() && !slices.ContainsFunc(successor.Nodes, func(node host.NodeStatus) bool { return node.Name == entry.Name }) {
			s.Settings.MergeServingCopy(entry.Name, spec.ServingCopy{HostID: replaced.ID})
		}
	}
}

// checkHostIDsDiffer fails if two of records have the same ID.
func checkHostIDsDiffer(records []inventory.HostRecord) error {
	addressesByID := map[string]string{}
	for _, record := range records {
		if other := addressesByID[record.ID]; other != "" && record.ID != "" {
			return plan.NewOptionError("%s and %s have the same host ID: list a host once, and delete host-id.json from an agent's directory that was cloned", other, record.Address)
		}
		addressesByID[record.ID] = record.Address
	}
	return nil
}

// findMoves maps the recorded address of each host that answers at another one to that address. If two
// machines match one host, as a spare and the machine that it replaced do, the one at the recorded
// address is that host, or else the one with the recorded ID. selectNodeCopies then decides for each node.
func findMoves(s *spec.State, answers map[string]observe.HostAnswer) (map[string]string, error) {
	hostsByNode, moves := spec.BuildHostsByNode(s.Nodes), map[string]string{}
	var answered []inventory.HostRecord
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		answer := answers[address]
		answered = append(answered, inventory.HostRecord{ID: answer.ID, Address: address})
		previous := observe.FindHostAddress(s.Hosts, answer.ID)
		hasKnownID := previous != "" || slices.Contains(s.ReplacedHostIDs, answer.ID)
		// A stored record may lack an ID, and an agent gets a new one if its file is deleted.
		if index := slices.IndexFunc(answer.Nodes, func(node host.NodeStatus) bool { return node.WasStarted && hostsByNode[node.Name] != "" }); index >= 0 && !hasKnownID {
			previous = hostsByNode[answer.Nodes[index].Name]
		}
		if rival := moves[previous]; previous != "" && (rival == "" || address == previous || hasKnownID && rival != previous) {
			moves[previous] = address
		}
	}
	maps.DeleteFunc(moves, func(previous, address string) bool { return previous == address })
	return moves, checkHostIDsDiffer(answered)
}
