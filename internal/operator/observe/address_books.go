package observe

import (
	"context"
	"errors"
	"slices"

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
// A disk also names nodes that left long ago, so a silent one counts only if an agent has started it, and every disk has it in its roster.
func (o *Observer) findUnlistedPeers(ctx context.Context, current *spec.State, observed inventory.Inventory) []inventory.NodeStatus {
	if len(current.Hosts) == 0 {
		return nil
	}
	books := o.readAddressBooks(ctx, current, observed)
	isKnown, isAdded := collections.BuildSet(inventory.ListNames(observed.Nodes)), map[inventory.Node]bool{}
	var found []inventory.NodeStatus
	for _, book := range books {
		for _, peer := range slices.Concat(book.Members, book.Peers) {
			if node := NewUnmanagedNode(peer); !isKnown[node.Name] && !isAdded[node] {
				isAdded[node], found = true, append(found, inventory.NodeStatus{Node: node, Health: inventory.HealthUnreachable})
			}
		}
	}
	o.probeUnlistedNodes(ctx, current, found)
	answering := collections.Filter(found, func(status inventory.NodeStatus) bool { return status.Detail != nil })
	books = collections.Filter(books, func(book AddressBook) bool { return len(book.Members) > 0 })
	members := collections.Filter(found, func(status inventory.NodeStatus) bool {
		return inventory.IsLauncherName(status.Name) && len(books) > 0 && !slices.ContainsFunc(books, func(book AddressBook) bool {
			return !slices.ContainsFunc(book.Members, func(member p2p.Peer) bool { return member.Name == status.Name })
		})
	})
	return collections.Filter(slices.Concat(answering, members), func(status inventory.NodeStatus) bool {
		wasKnown := isKnown[status.Name] // Two disks may give different addresses for one name.
		isKnown[status.Name] = true
		return !wasKnown
	})
}

// readAddressBooks reads an even sample of the present nodes. It leaves out a disk that cannot be read.
func (o *Observer) readAddressBooks(ctx context.Context, current *spec.State, observed inventory.Inventory) (books []AddressBook) {
	readable := observed.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && !status.Unmanaged && !status.HostUnreachable && !status.RecordMissing
	})
	var sample []inventory.Node
	for index, count := 0, min(len(readable), maxAddressBooks); index < count; index++ {
		sample = append(sample, readable[index*len(readable)/count].Node)
	}
	group, namesByHost := o.GroupByHost(current, sample)
	booksByHost, _ := CallHosts(ctx, group, QueryTimeout, func(ctx context.Context, address string, target host.Host) (hostBooks []AddressBook, _ error) {
		for _, name := range namesByHost[address] {
			if book, err := AddressBookTask.Call(ctx, target, name); err == nil {
				hostBooks = append(hostBooks, book)
			}
		}
		return hostBooks, nil
	})
	for _, address := range group.Addresses {
		books = append(books, booksByHost[address]...)
	}
	return books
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
