package observe

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// maxAddressBooks bounds the stopped nodes that findUnlistedPeers reads. A quorum has accepted each join, so most know of it.
const maxAddressBooks = 16

// AddressBook holds the peers that a node has heard of, and its lineage.Record.Members.
type AddressBook struct {
	Peers   []p2p.Peer `json:"peers"`
	Members []p2p.Peer `json:"members"`
}

// AddressBookTask reads the AddressBook of the named node from its disk.
var AddressBookTask = host.Task[string, AddressBook]{Name: "recovery-peers", Run: func(_ context.Context, local *host.Local, name string) (AddressBook, error) {
	genesisHash, hashErr := local.GetGenesisHash()
	disk, diskErr := local.InspectDisk(name)
	epochs, lineageErr := local.OpenLineage(name)
	if err := errors.Join(hashErr, diskErr, lineageErr); err != nil {
		return AddressBook{}, err
	}
	peers, _ := disk.ReadPeers(genesisHash) // A wiped node has none.
	return AddressBook{peers, epochs.GetRecord().Members}, nil
}}

// NewUnmanagedNode returns the Node of a peer that the directory does not list.
func NewUnmanagedNode(peer p2p.Peer) inventory.Node {
	return inventory.Node{Name: peer.Name, Site: peer.Site, APIURL: peer.APIURL, PeerAddress: peer.Address, State: inventory.Active, Unmanaged: true}
}

// findUnlistedPeers returns the validators that only the disks of the observed nodes name, as those on a host that is in no registry.
// A disk also names nodes that left long ago, so a silent one counts only if an agent has started it, and mayBeMember holds.
func (o *Observer) findUnlistedPeers(ctx context.Context, current *spec.State, observed inventory.Inventory) []inventory.NodeStatus {
	if len(current.Hosts) == 0 {
		return nil
	}
	sample := sampleReadableNodes(observed)
	books := callNodeTask(ctx, o, current, sample, AddressBookTask)
	isKnown, isAdded := collections.BuildSet(inventory.ListNames(observed.Nodes)), map[inventory.Node]bool{}
	var found []inventory.NodeStatus
	for _, holder := range sample {
		for _, peer := range slices.Concat(books[holder.Name].Members, books[holder.Name].Peers) {
			if node := NewUnmanagedNode(peer); !isKnown[node.Name] && !isAdded[node] {
				isAdded[node], found = true, append(found, inventory.NodeStatus{Node: node, Health: inventory.HealthUnreachable})
			}
		}
	}
	o.probeUnlistedNodes(ctx, current, found)
	answering := collections.Filter(found, func(status inventory.NodeStatus) bool { return status.Detail != nil })
	readHeads := sync.OnceValue(func() map[string]StoredHead { return callNodeTask(ctx, o, current, sample, ReadHeadTask) })
	members := collections.Filter(found, func(status inventory.NodeStatus) bool {
		return inventory.IsLauncherName(status.Name) && mayBeMember(status.Name, books, readHeads)
	})
	return collections.Filter(slices.Concat(answering, members), func(status inventory.NodeStatus) bool {
		wasKnown := isKnown[status.Name] // Two disks may give different addresses for one name.
		isKnown[status.Name] = true
		return !wasKnown
	})
}

// mayBeMember reports whether a roster in books has name, and has not been superseded. A disk that lacks it may predate its
// join, and a node records its roster some seconds after its blocks. So more disks must lack it than have it, at greater heights.
func mayBeMember(name string, books map[string]AddressBook, readHeads func() map[string]StoredHead) bool {
	var including, excluding []string
	for holder, book := range books {
		if slices.ContainsFunc(book.Members, func(member p2p.Peer) bool { return member.Name == name }) {
			including = append(including, holder)
		} else if len(book.Members) > 0 {
			excluding = append(excluding, holder)
		}
	}
	if len(including) == 0 || len(excluding) <= len(including) {
		return len(including) > 0
	}
	heads := readHeads()
	later := collections.Filter(excluding, func(holder string) bool {
		return !slices.ContainsFunc(including, func(other string) bool {
			head, isRead := heads[other]
			return !isRead || head.Height >= heads[holder].Height
		})
	})
	return len(later) <= len(including)
}

// sampleReadableNodes returns an even sample of the present nodes whose hosts answer.
func sampleReadableNodes(observed inventory.Inventory) (sample []inventory.Node) {
	readable := observed.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && !status.Unmanaged && !status.HostUnreachable && !status.RecordMissing
	})
	for index, count := 0, min(len(readable), maxAddressBooks); index < count; index++ {
		sample = append(sample, readable[index*len(readable)/count].Node)
	}
	return sample
}

// callNodeTask returns the result of task for each of nodes, by name. It leaves out a node for which task fails.
func callNodeTask[Result any](ctx context.Context, o *Observer, current *spec.State, nodes []inventory.Node, task host.Task[string, Result]) map[string]Result {
	group, namesByHost := o.GroupByHost(current, nodes)
	resultsByHost, _ := CallHosts(ctx, group, QueryTimeout, func(ctx context.Context, address string, target host.Host) (map[string]Result, error) {
		hostResults := map[string]Result{}
		for _, name := range namesByHost[address] {
			if result, err := task.Call(ctx, target, name); err == nil {
				hostResults[name] = result
			}
		}
		return hostResults, nil
	})
	results := map[string]Result{}
	for _, hostResults := range resultsByHost {
		maps.Copy(results, hostResults)
	}
	return results
}

// probeUnlistedNodes stores the answer and the release of each of statuses that runs.
func (o *Observer) probeUnlistedNodes(ctx context.Context, current *spec.State, statuses []inventory.NodeStatus) {
	inventory.ProbeNodes(ctx, o.GetConnector(), statuses, current.GenesisHash, func(inventory.NodeStatus) bool { return true })
	for index, status := range statuses {
		if status.Detail != nil {
			statuses[index].Release = status.Detail.Release
		}
	}
}
