package cluster

import (
	"context"
	"errors"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// leaverRestartInterval is the least time between two starts of a leaver that keeps exiting.
	leaverRestartInterval = 10 * time.Second
	// maxLeaverRestarts lets the drain of such a node time out, since each restart begins a new wait.
	maxLeaverRestarts = 5
)

// errLeaversRestarted ends a wait whose leavers run again.
var errLeaversRestarted = errors.New("exited leavers were restarted")

// leaverRestarter starts the exited leavers of one drain while the chain has no quorum to evict them.
// No other command starts them, because the drain has reserved them.
type leaverRestarter struct {
	network       *apply.Executor
	startedAt     map[string]time.Time
	restartCounts map[string]int
	hasDiverged   map[string]bool
}

func newLeaverRestarter(network *apply.Executor) leaverRestarter {
	return leaverRestarter{network, map[string]time.Time{}, map[string]int{}, map[string]bool{}}
}

// shouldRestart records status, and reports whether the node has exited although the quorum may need its vote.
func (r leaverRestarter) shouldRestart(status inventory.NodeStatus, observeNetwork func() inventory.Inventory) bool {
	if status.Health == client.HealthDiverged {
		r.hasDiverged[status.Name] = true
	}
	if !plan.HasExited(status) || plan.IsUncontrolled(status) || r.hasDiverged[status.Name] ||
		r.restartCounts[status.Name] >= maxLeaverRestarts || time.Since(r.startedAt[status.Name]) < leaverRestartInterval {
		return false
	}
	observed := observeNetwork()
	return !observed.HasServingQuorum() && (observed.IsMember == nil || observed.IsMember[status.Name])
}

// restartLeavers returns errLeaversRestarted unless leavers is empty. It only reports a failed start, since
// other nodes may still return and evict the leavers.
func (r leaverRestarter) restartLeavers(ctx context.Context, leavers []inventory.NodeStatus) error {
	if len(leavers) == 0 {
		return nil
	}
	names := inventory.ListNames(leavers)
	r.network.ReportProgress("starting %s again, because the chain has no quorum for an eviction", inventory.FormatNames(names))
	if _, err := r.network.ApplyAction(ctx, host.ActionRequest{Action: host.Drain, Names: names}); err != nil {
		r.network.ReportProgress("%v", err)
	}
	for _, name := range names {
		r.startedAt[name] = time.Now()
		r.restartCounts[name]++
	}
	return errLeaversRestarted
}

func recordExitedLeavers(network *apply.Executor, leavers []inventory.NodeStatus) {
	if err := network.RecordEvent(events.Event{Action: events.Exit, Nodes: inventory.ListNames(collections.Filter(leavers, plan.HasExited))}); err != nil {
		network.ReportProgress("warning: %v", err)
	}
}
