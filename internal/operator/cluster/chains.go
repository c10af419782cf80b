package cluster

import (
	"context"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// StoredHead is the highest accepted block in a data directory. Height is 0 if there is none.
type StoredHead struct {
	Height uint64     `json:"height"`
	ID     chain.Hash `json:"id"`
}

// ReadHeadTask reads the StoredHead of the named node on its host, whether or not the node runs.
var ReadHeadTask = host.Task[string, StoredHead]{
	Name: "read-head",
	Run: func(_ context.Context, local *host.Local, name string) (head StoredHead, err error) {
		dataDirectory, err := local.GetDataDirectory(name)
		if err == nil {
			head.Height, head.ID, err = store.ReadHead(dataDirectory)
		}
		return head, err
	},
}

// ReadStoredHead runs ReadHeadTask on the host of node.
func (n *Network) ReadStoredHead(ctx context.Context, node inventory.Node) (StoredHead, error) {
	target, err := n.ConnectHost(node.Host)
	if err != nil {
		return StoredHead{}, err
	}
	return ReadHeadTask.Call(ctx, target, node.Name)
}

// checkChainsAreShared fails with inventory.ErrFork unless the last accepted block of each named
// node is in a serving node's chain. Heights alone cannot show that: after a fork, or when the others
// have lost their newest blocks, they hold other blocks at the same heights.
func (n *Network) checkChainsAreShared(ctx context.Context, current inventory.Inventory, names []string) error {
	for _, status := range current.Filter(func(status NodeStatus) bool { return slices.Contains(names, status.Name) && !status.IsServing() }) {
		var height uint64
		var blockID string
		if status.Detail != nil && status.Detail.AcceptedBlockID != "" {
			height, blockID = status.AcceptedHeight, status.Detail.AcceptedBlockID
		} else if head, err := n.ReadStoredHead(ctx, status.Node); err == nil {
			height, blockID = head.Height, head.ID.String()
		} else {
			return fmt.Errorf("%w, or it may: the last block of %s cannot be read: %w. Start the node, which repairs its files, or discard them with --force",
				inventory.ErrFork, status.Name, err)
		}
		if height > 0 {
			if err := n.checkBlockIsShared(ctx, current, height, blockID); err != nil {
				return fmt.Errorf("%w: %s has accepted block %.16s at height %d, but %w. Only --force discards its chain",
					inventory.ErrFork, status.Name, blockID, height, err)
			}
		}
	}
	return nil
}

func (n *Network) checkBlockIsShared(ctx context.Context, current inventory.Inventory, height uint64, blockID string) error {
	err := fmt.Errorf("no serving node holds height %d", height)
	for _, holder := range current.Filter(func(status NodeStatus) bool { return status.IsServing() && status.ListHeldHeights().Contains(height) }) {
		readCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		block, readErr := n.newNodeClient(holder.APIURL).GetBlock(readCtx, height)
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
