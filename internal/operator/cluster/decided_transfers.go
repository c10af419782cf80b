package cluster

import (
	"context"
	"math/rand/v2"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
)

// decidedTransfers looks up the pending transfers of leavers that cannot follow the chain, and so never learn their outcomes.
type decidedTransfers struct {
	network *apply.Executor
	// isDecided is indexed by a transfer's ID.
	isDecided map[string]bool
}

// arePendingDecided reports whether a serving node has a final answer for each pending transfer of leaver.
func (d decidedTransfers) arePendingDecided(ctx context.Context, current inventory.Inventory, leaver *client.Status) bool {
	serving := current.Filter(inventory.NodeStatus.IsServing)
	if len(serving) == 0 || len(leaver.PendingIDs) < leaver.PendingTransfers {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, observe.QueryTimeout)
	defer cancel()
	api := d.network.NewNodeClient(serving[rand.IntN(len(serving))].APIURL)
	isNew := false
	for _, id := range leaver.PendingIDs {
		if d.isDecided[id] {
			continue
		}
		if result, err := api.GetTransfer(ctx, id); err != nil || !result.IsFinal() {
			return false
		}
		d.isDecided[id], isNew = true, true
	}
	if isNew {
		d.network.ReportProgress("other nodes have decided every pending transfer of %s", leaver.Name)
	}
	return true
}
