package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// headTimeout lets an idle network, which accepts one block a second, decide its undecided blocks.
	headTimeout      = time.Minute
	headPollInterval = 200 * time.Millisecond
)

func isConfirmed(status inventory.NodeStatus) bool {
	return status.Detail != nil && !bool(status.Detail.Unconfirmed)
}

// findMinHeadHeight returns a height above every block that any node has accepted, or 0 unless a quorum answers.
// A quorum has voted for each such block, and two quorums share a node. Fewer nodes may all be cut off without knowing it yet.
func findMinHeadHeight(current inventory.Inventory) (height uint64) {
	voterCount := 0
	for _, status := range current.Filter(isConfirmed) {
		height = max(height, status.AcceptedHeight+uint64(status.Detail.UndecidedBlocks)+1)
		if status.IsCastingVotes() {
			voterCount++
		}
	}
	if _, rosterSize := current.GetHead(); !current.IsQuorum(voterCount, rosterSize) {
		return 0
	}
	return height
}

// waitForHead returns a block on a readable disk whose chain has every answer given before the call.
func waitForHead(ctx context.Context, network *apply.Executor, genesisHash chain.Hash) (current inventory.Inventory, head ancestry.Head, err error) {
	for minHeight, deadline := uint64(0), time.Now().Add(headTimeout); ; clock.Sleep(ctx, headPollInterval) {
		current, err = network.GetInventory(ctx)
		inventory.ProbeNodes(ctx, network.GetConnector(), current.Nodes, genesisHash, func(status inventory.NodeStatus) bool { return status.HostUnreachable })
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return current, head, err
		}
		candidates := current.Filter(func(status inventory.NodeStatus) bool { return isReadable(status) && isConfirmed(status) })
		if len(candidates) == 0 {
			return current, head, errors.New("no node whose agent answers follows a quorum, so the head of the chain is unknown: run 'snownet up' first, or see 'snownet status'")
		}
		highest := slices.MaxFunc(candidates, func(a, b inventory.NodeStatus) int { return cmp.Compare(a.AcceptedHeight, b.AcceptedHeight) }).Detail.Position
		switch minHeight = cmp.Or(minHeight, findMinHeadHeight(current)); {
		case minHeight > 0 && highest.Height >= minHeight:
			head = ancestry.Head{Height: highest.Height, Epoch: highest.Epoch}
			err = head.BlockID.UnmarshalText([]byte(highest.BlockID))
			return current, head, err
		case time.Now().Before(deadline):
		case minHeight == 0:
			return current, head, errors.New("the validators that answer are no quorum, so the head of the chain is unknown: see 'snownet status'")
		default:
			return current, head, fmt.Errorf("no node whose agent answers has reached height %d within %s: see 'snownet status'", minHeight, headTimeout)
		}
	}
}
