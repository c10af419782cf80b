package cluster

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/store"
)

// maxConcurrentDiskReads bounds the logs that are scanned at once, all of which may be on this machine.
const maxConcurrentDiskReads = 32

type headerRequest struct {
	Name   string `json:"name"`
	Height uint64 `json:"height"`
}

// ReadHeaderTask reads the header of an accepted block from a node's disk, whether or not the node runs.
var ReadHeaderTask = host.Task[headerRequest, chain.Header]{
	Name: "read-header",
	Run: func(_ context.Context, local *host.Local, request headerRequest) (chain.Header, error) {
		dataDirectory, err := local.GetDataDirectory(request.Name)
		if err != nil {
			return chain.Header{}, err
		}
		return store.ReadAcceptedHeader(dataDirectory, request.Height)
	},
}

// listChainSources returns the managed nodes that may have the network's chain, the most advanced first.
// Unless one follows a quorum, it reads their heads from their disks, and a later epoch precedes a longer
// chain. unread then names the nodes that may be further ahead.
func (n *Network) listChainSources(ctx context.Context, current inventory.Inventory) (sources []NodeStatus, unread error) {
	sources = current.Filter(func(status NodeStatus) bool {
		return status.IsPresent() && !status.Unmanaged && !status.DataLost && status.Health != client.HealthDiverged
	})
	epochs, failures := map[string]uint32{}, map[string]error{}
	if live := filterSlice(sources, followsQuorum); len(live) > 0 {
		sources = live
	} else {
		var mutex sync.Mutex
		var readers errgroup.Group
		readers.SetLimit(maxConcurrentDiskReads)
		for index, source := range sources {
			readers.Go(func() error {
				height, epoch, err := n.readStoredPosition(ctx, source)
				mutex.Lock()
				defer mutex.Unlock()
				if sources[index].AcceptedHeight, epochs[source.Name] = height, epoch; err != nil {
					failures[source.Name] = err
				}
				return nil
			})
		}
		_ = readers.Wait() // The errors are in failures.
	}
	sources = filterSlice(sources, func(status NodeStatus) bool { return failures[status.Name] == nil })
	slices.SortStableFunc(sources, func(a, b NodeStatus) int {
		return cmp.Or(cmp.Compare(epochs[b.Name], epochs[a.Name]), cmp.Compare(b.AcceptedHeight, a.AcceptedHeight))
	})
	return filterSlice(sources, func(status NodeStatus) bool { return epochs[status.Name] == epochs[sources[0].Name] }), errors.Join(groupFailures("", failures)...)
}

func followsQuorum(status NodeStatus) bool {
	return inventory.GetRecency(status.Health) == inventory.RecencyCurrent
}

// readStoredPosition returns the height and the epoch of the last accepted block on a node's disk.
func (n *Network) readStoredPosition(ctx context.Context, node NodeStatus) (height uint64, epoch uint32, err error) {
	if node.HostUnreachable {
		return 0, 0, errors.New(node.Reason)
	}
	head, err := n.ReadStoredHead(ctx, node.Node)
	if err != nil || head.Height == 0 {
		return 0, 0, err
	}
	header, err := n.readHeader(ctx, node, head.Height)
	return head.Height, header.Epoch, err
}

// findHeader returns the result of readHeader from the first of sources that holds height.
func (n *Network) findHeader(ctx context.Context, sources []NodeStatus, height uint64) (header chain.Header, err error) {
	for _, source := range sources {
		if header, err = n.readHeader(ctx, source, height); err == nil {
			break
		}
	}
	return header, err
}

// readHeader returns at least the Height, Epoch, Rules and SnapshotHash of a block that node has accepted.
func (n *Network) readHeader(ctx context.Context, node NodeStatus, height uint64) (chain.Header, error) {
	if !followsQuorum(node) {
		target, err := n.ConnectHost(node.Host)
		if err != nil {
			return chain.Header{}, err
		}
		return ReadHeaderTask.Call(ctx, target, headerRequest{node.Name, height})
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	block, err := n.newNodeClient(node.APIURL).GetBlock(ctx, height)
	header := chain.Header{Height: block.Height, Epoch: block.Epoch, Rules: chain.RuleVersion(block.RuleVersion)}
	if err == nil && block.SnapshotHash != "" {
		err = header.SnapshotHash.UnmarshalText([]byte(block.SnapshotHash))
	}
	return header, err
}
