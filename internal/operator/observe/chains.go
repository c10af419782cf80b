package observe

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
)

var (
	ErrNoHolder  = errors.New("no serving node holds")
	errAboveHead = errors.New("no serving node has reached")
)

// headLagTimeout covers the time by which the serving nodes may trail one that has just drained.
const headLagTimeout = 2 * time.Second

// StoredHead is the highest accepted block in a data directory. Height is 0 if there is none.
type StoredHead struct {
	Height uint64     `json:"height"`
	ID     chain.Hash `json:"id"`
}

// ReadHeadTask reads the StoredHead of the named node on its host, whether or not the node runs.
var ReadHeadTask = host.Task[string, StoredHead]{
	Name: "read-head",
	Run: func(_ context.Context, local *host.Local, name string) (head StoredHead, err error) {
		disk, err := local.InspectDisk(name)
		if err == nil {
			head.Height, head.ID, err = disk.ReadHead()
		}
		return head, err
	},
}

// ReadHistoryHeadTask reads the highest block of a node's history, up to the requested height.
var ReadHistoryHeadTask = host.Task[HeaderRequest, StoredHead]{
	Name: "read-history-head",
	Run: func(_ context.Context, local *host.Local, request HeaderRequest) (head StoredHead, err error) {
		disk, err := local.InspectDisk(request.Name)
		if err == nil {
			head.Height, head.ID, err = disk.ReadHistoryHead(request.Height)
		}
		return head, err
	},
}

// ReadStoredHead runs ReadHeadTask on the host of node.
func (o *Observer) ReadStoredHead(ctx context.Context, node inventory.Node) (StoredHead, error) {
	target, err := o.ConnectHost(node.Host)
	if err != nil {
		return StoredHead{}, err
	}
	return ReadHeadTask.Call(ctx, target, node.Name)
}

// CheckChainsAreShared fails with inventory.ErrFork unless the last accepted block of each named
// node is in a serving node's chain. Heights alone cannot show that: after a fork, or when the others
// have lost their newest blocks, they hold other blocks at the same heights.
func (o *Observer) CheckChainsAreShared(ctx context.Context, current inventory.Inventory, names []string) error {
	for _, status := range current.Filter(func(status inventory.NodeStatus) bool {
		return slices.Contains(names, status.Name) && !status.IsServing()
	}) {
		height, blockID, err := o.findLastBlock(ctx, current, status)
		if err != nil {
			return fmt.Errorf("%w, or it may: the last block of %s cannot be read: %w. Start the node, which repairs its files, or discard them with --force",
				inventory.ErrFork, status.Name, err)
		}
		if height > 0 {
			if err := o.checkBlockIsShared(ctx, current, height, blockID); err != nil {
				return fmt.Errorf("%w: %s has accepted block %.16s at height %d, but %w. Only --force discards its chain",
					inventory.ErrFork, status.Name, blockID, height, err)
			}
		}
	}
	return nil
}

// CheckDrainedChains is CheckChainsAreShared for the drained nodes for which isMatch holds. A drain compares only
// heights, since it deletes nothing. Whether a height that no serving node holds may go is for the host to decide,
// unless it is above their head: the host takes every such height for a later block of the same chain.
func (o *Observer) CheckDrainedChains(ctx context.Context, current inventory.Inventory, isMatch func(inventory.NodeStatus) bool) error {
	for _, status := range current.Filter(func(status inventory.NodeStatus) bool {
		return plan.IsDrainedWithData(status) && isMatch(status)
	}) {
		err := o.CheckChainsAreShared(ctx, current, []string{status.Name})
		if errors.Is(err, errAboveHead) {
			clock.Sleep(ctx, headLagTimeout)
			if current, err = o.GetInventory(ctx); err == nil {
				err = o.CheckChainsAreShared(ctx, current, []string{status.Name})
			}
		}
		if err != nil && !errors.Is(err, ErrNoHolder) {
			return err
		}
	}
	return nil
}

// findLastBlock returns the highest block that node reports or has in its log, or in its history, which outlives a damaged log.
func (o *Observer) findLastBlock(ctx context.Context, current inventory.Inventory, node inventory.NodeStatus) (height uint64, blockID string, err error) {
	if node.Detail != nil && node.Detail.AcceptedBlockID != "" {
		height, blockID = node.AcceptedHeight, node.Detail.AcceptedBlockID
	} else if head, err := o.ReadStoredHead(ctx, node.Node); err == nil {
		height, blockID = head.Height, head.ID.String()
	} else {
		return 0, "", err
	}
	target, err := o.ConnectHost(node.Host)
	if err != nil || plan.FollowsQuorum(node) {
		return height, blockID, err
	}
	request := HeaderRequest{node.Name, math.MaxUint64}
	if node.Health == client.HealthCatchingUp { // It may have passed the heights in current by now.
		request.Height, _ = current.GetHead()
	}
	if head, err := ReadHistoryHeadTask.Call(ctx, target, request); head.Height > height || err != nil {
		return head.Height, head.ID.String(), err
	}
	return height, blockID, nil
}

func (o *Observer) checkBlockIsShared(ctx context.Context, current inventory.Inventory, height uint64, blockID string) error {
	serving := current.Filter(inventory.NodeStatus.IsServing)
	if len(serving) > 0 && !slices.ContainsFunc(serving, func(status inventory.NodeStatus) bool { return status.AcceptedHeight >= height }) {
		return fmt.Errorf("%w height %d", errAboveHead, height)
	}
	err := fmt.Errorf("%w height %d", ErrNoHolder, height)
	for _, holder := range collections.Filter(serving, func(status inventory.NodeStatus) bool { return status.ListHeldHeights().Contains(height) }) {
		readCtx, cancel := context.WithTimeout(ctx, QueryTimeout)
		block, readErr := o.NewNodeClient(holder.APIURL).GetBlock(readCtx, height)
		cancel()
		switch {
		case readErr != nil:
			err = readErr
		case block.ID != blockID:
			return fmt.Errorf("%s has block %.16s there", holder.Name, block.ID)
		default:
			return nil
		}
	}
	return err
}
