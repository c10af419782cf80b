package observe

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
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// maxConcurrentDiskReads bounds the logs that are scanned at once, all of which may be on this machine.
const maxConcurrentDiskReads = 32

type HeaderRequest struct {
	Name   string `json:"name"`
	Height uint64 `json:"height"`
}

// ReadHeaderTask reads the header of an accepted block from a node's disk, whether or not the node runs.
var ReadHeaderTask = host.Task[HeaderRequest, chain.Header]{
	Name: "read-header",
	Run: func(_ context.Context, local *host.Local, request HeaderRequest) (chain.Header, error) {
		disk, err := local.InspectDisk(request.Name)
		if err != nil {
			return chain.Header{}, err
		}
		return disk.ReadAcceptedHeader(request.Height)
	},
}

// listChainSources returns the managed nodes that may have the network's chain, the most advanced first.
// Unless one follows a quorum, it reads their heads from their disks, and a later epoch precedes a longer
// chain. unread then names the nodes that may be further ahead.
func (o *Observer) listChainSources(ctx context.Context, current inventory.Inventory) (sources []inventory.NodeStatus, unread error) {
	sources = current.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && !status.Unmanaged && !status.DataLost && status.Health != client.HealthDiverged
	})
	epochs, failures := map[string]uint32{}, map[string]error{}
	if live := collections.Filter(sources, plan.FollowsQuorum); len(live) > 0 {
		sources = live
	} else {
		var mutex sync.Mutex
		var readers errgroup.Group
		readers.SetLimit(maxConcurrentDiskReads)
		for index, source := range sources {
			readers.Go(func() error {
				height, epoch, err := o.readStoredPosition(ctx, source)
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
	sources = collections.Filter(sources, func(status inventory.NodeStatus) bool { return failures[status.Name] == nil })
	slices.SortStableFunc(sources, func(a, b inventory.NodeStatus) int {
		return cmp.Or(cmp.Compare(epochs[b.Name], epochs[a.Name]), cmp.Compare(b.AcceptedHeight, a.AcceptedHeight))
	})
	return collections.Filter(sources, func(status inventory.NodeStatus) bool { return epochs[status.Name] == epochs[sources[0].Name] }), errors.Join(plan.GroupFailures("", failures)...)
}

// readStoredPosition returns the height and the epoch of the last accepted block on a node's disk.
func (o *Observer) readStoredPosition(ctx context.Context, node inventory.NodeStatus) (height uint64, epoch uint32, err error) {
	if node.HostUnreachable {
		return 0, 0, errors.New(node.Reason)
	}
	head, err := o.ReadStoredHead(ctx, node.Node)
	if err != nil || head.Height == 0 {
		return 0, 0, err
	}
	header, err := o.readHeader(ctx, node, head.Height)
	return head.Height, header.Epoch, err
}

// findHeader returns the result of readHeader from the first of sources that holds height.
func (o *Observer) findHeader(ctx context.Context, sources []inventory.NodeStatus, height uint64) (header chain.Header, err error) {
	for _, source := range sources {
		if header, err = o.readHeader(ctx, source, height); err == nil {
			break
		}
	}
	return header, err
}

// readHeader returns at least the Height, Epoch, Rules and SnapshotHash of a block that node has accepted.
func (o *Observer) readHeader(ctx context.Context, node inventory.NodeStatus, height uint64) (chain.Header, error) {
	if !plan.FollowsQuorum(node) {
		target, err := o.ConnectHost(node.Host)
		if err != nil {
			return chain.Header{}, err
		}
		return ReadHeaderTask.Call(ctx, target, HeaderRequest{node.Name, height})
	}
	ctx, cancel := context.WithTimeout(ctx, QueryTimeout)
	defer cancel()
	block, err := o.NewNodeClient(node.APIURL).GetBlock(ctx, height)
	header := chain.Header{Height: block.Height, Epoch: block.Epoch, Rules: chain.RuleVersion(block.RuleVersion)}
	if err == nil && block.SnapshotHash != "" {
		err = header.SnapshotHash.UnmarshalText([]byte(block.SnapshotHash))
	}
	return header, err
}
