package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// markUnwritableLeavers sets Unmanaged for those of leavers whose host can store no instruction, so that
// they are announced on the other hosts and asked through their API.
func markUnwritableLeavers(ctx context.Context, network *apply.Executor, leavers []inventory.NodeStatus) error {
	current, err := network.ReadState()
	if err != nil {
		return err
	}
	controlled := collections.Filter(leavers, func(status inventory.NodeStatus) bool { return !plan.IsUncontrolled(status) })
	group, namesByHost := network.GroupByHost(current, collections.Map(controlled, func(status inventory.NodeStatus) inventory.Node { return status.Node }))
	// The drain itself reports a failure.
	unwritableByHost, _ := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) ([]string, error) {
		return host.ListUnwritableTask.Call(ctx, target, namesByHost[address])
	})
	for index, leaver := range leavers {
		if slices.Contains(unwritableByHost[leaver.Host], leaver.Name) {
			leavers[index].Unmanaged, leavers[index].IsUnwritable, leavers[index].Reason = true, true, "its host cannot write its files"
		}
	}
	return nil
}

// retireUnwritableLeavers stops those of leavers that markUnwritableLeavers has marked. If a host
// cannot record that, its nodes have NodeStatus.MissedDrain.
func retireUnwritableLeavers(ctx context.Context, network *apply.Executor, leavers []inventory.NodeStatus) {
	names := inventory.ListNames(collections.Filter(leavers, func(status inventory.NodeStatus) bool { return status.IsUnwritable }))
	if _, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.Retire, Names: names}); err != nil {
		network.ReportProgress("%v. Repeat the drain once that disk is writable", err)
	}
}
