package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
)

// AdoptHistory makes the chain record the IDs of the blocks at heights that the named node withholds. It
// returns once the node serves them, and fails if it makes no progress for archiveChangeTimeout.
func (n *Network) AdoptHistory(ctx context.Context, name string, heights client.HeightRange) error {
	requested := inventory.Heights{heights}
	var previous inventory.Heights
	for progressAt := time.Now(); ; {
		current, err := n.GetInventory(ctx)
		if err != nil {
			return err
		}
		if current.Nodes = current.Filter(func(status NodeStatus) bool { return status.Name == name && status.IsServing() }); len(current.Nodes) == 0 {
			return fmt.Errorf("no serving node is called %s", name)
		}
		withheld := requested.Subtract(requested.Subtract(current.Nodes[0].Detail.WithheldRanges))
		switch {
		case len(withheld) == 0 && slices.Equal(requested.Subtract(current.Nodes[0].ListHeldHeights()), requested):
			return fmt.Errorf("%s stores no block at heights %s", name, requested)
		case len(withheld) == 0:
			return nil
		case !slices.Equal(withheld, previous):
			previous, progressAt = withheld, time.Now()
		case time.Since(progressAt) > archiveChangeTimeout:
			return fmt.Errorf("%s still withholds heights %s: only blocks whose span has no hash on the chain can be adopted; start a node that has their ID lists", name, withheld)
		}
		err = n.submitArchiveChanges(ctx, current, []client.ArchiveChange{{Kind: client.AdoptHistory, Heights: heights}})
		if client.HasCode(err, client.CodeForbidden) || !clock.Sleep(ctx, archiveChangeInterval) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}
