package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// markUnwritableLeavers sets Unmanaged for those of leavers whose host can store no instruction, so that
// they are announced on the other hosts and asked through their API.
func (n *Network) markUnwritableLeavers(ctx context.Context, leavers []NodeStatus) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	controlled := filterSlice(leavers, func(status NodeStatus) bool { return !isUncontrolled(status) })
	group, namesByHost := n.groupByHost(current, mapSlice(controlled, func(status NodeStatus) Node { return status.Node }))
	// The drain itself reports a failure.
	unwritableByHost, _ := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) ([]string, error) {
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
func (n *Network) retireUnwritableLeavers(ctx context.Context, leavers []NodeStatus) {
	names := inventory.ListNames(filterSlice(leavers, func(status NodeStatus) bool { return status.IsUnwritable }))
	if _, err := n.applyAction(ctx, host.ActionRequest{Action: host.Retire, Names: names}); err != nil {
		n.ReportProgress("%v. Repeat the drain once that disk is writable", err)
	}
}
