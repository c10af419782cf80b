package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// maxOpenDisks bounds the disks that are read at once. Each holds its log in memory.
const maxOpenDisks = 16

// Options modify Recover.
type Options struct {
	// Force starts an epoch even if a quorum's disks are intact.
	Force bool
	// Destroyed names the hosts that do not answer and never run again.
	Destroyed []string
	// Release verifies the undecided blocks. It may be empty if the nodes can be running only one.
	Release string
	// Confirm is called before a new epoch is written. An error cancels the recovery.
	Confirm func(*Report) error
}

// Report describes a recovery.
type Report struct {
	// Plan is nil if a quorum was serving, so that no node was stopped.
	*Plan
	// Release is the one that verified the locked blocks.
	Release string `json:"release,omitempty"`
	// Unreadable maps each node whose disk counts as lost, because it could not be read, to the cause.
	Unreadable map[string]string `json:"unreadable,omitempty"`
}

// Recover stops the network, makes and applies a Plan, and starts the network again. After an
// error the nodes may be stopped; calling Recover again finishes the work. A network in which a
// quorum serves is left alone.
func Recover(ctx context.Context, network *cluster.Network, options Options) (*Report, error) {
	beganAt := time.Now()
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, err
	}
	guard, err := newQuorumGuard(ctx, network, genesis.Hash, options.Destroyed)
	if err != nil {
		return nil, err
	}
	if guard.HasServingQuorum() && !options.Force {
		return &Report{}, nil
	}
	if err := guard.checkBeforeStopping(); err != nil {
		return nil, err
	}
	releases, err := network.ListReleases(ctx)
	if err != nil {
		return nil, err
	}
	hasUnknownNodes := slices.ContainsFunc(guard.Nodes, func(node inventory.NodeStatus) bool { return node.IsPresent() && node.Release == "" })
	release, err := chooseRelease(options.Release, releases, hasUnknownNodes)
	if err != nil {
		return nil, err
	}

	network.ReportProgress("stopping all nodes")
	if _, err := network.Down(ctx, cluster.DownOptions{}); err != nil {
		network.ReportProgress("%v", err) // The guard decides whether the nodes that were not stopped matter.
	}
	if guard, err = newQuorumGuard(ctx, network, genesis.Hash, options.Destroyed); err != nil {
		return nil, fmt.Errorf("%w; the other nodes stay stopped", err)
	}
	members := guard.Filter(func(node inventory.NodeStatus) bool { return node.IsPresent() && !node.Unmanaged })
	report, disks := &Report{Release: release.Name}, hostDisks{map[string]host.Host{}, release.Name}
	nodes, err := surveyNodes(ctx, network, members, disks, report)
	if err != nil {
		return nil, err
	}
	reservedEpoch, err := network.GetReservedEpoch()
	if err != nil {
		return nil, err
	}
	if report.Plan, err = BuildPlan(ctx, disks, genesis.Parameters, nodes, reservedEpoch, options.Force); err != nil {
		return nil, fmt.Errorf("%w; %d disks could not be read, and the nodes stay stopped", err, len(report.Unreadable))
	}
	if report.StartsEpoch {
		if err := guard.checkPlan(report.Plan); err != nil {
			return nil, fmt.Errorf("%w. No chain was changed, and 'snownet up' starts the other nodes again", err)
		}
		if err := options.Confirm(report); err != nil {
			return nil, err
		}
		if err := network.ReserveEpoch(ctx, report.Epoch); err != nil {
			return nil, err
		}
		if err := reserveOnHosts(ctx, disks, report.Survivors, report.Epoch); err != nil {
			return nil, fmt.Errorf("%w; run 'snownet recover' again", err)
		}
	}
	reachable := slices.DeleteFunc(members, func(node inventory.NodeStatus) bool { return node.HostUnreachable })
	if err := upgradeNodes(ctx, disks, reachable, releases, release); err != nil {
		return nil, fmt.Errorf("%w; run 'snownet recover' again", err)
	}
	applyErrors := runForEach(report.Survivors, func(_ int, name string) error { return report.Apply(ctx, disks, name) })
	if report.StartsEpoch {
		event := events.Event{BeginUnixMs: beganAt.UnixMilli(), Action: events.Recover, Nodes: report.Survivors}
		applyErrors = append(applyErrors, network.RecordEvent(event))
	}
	if err := errors.Join(applyErrors...); err != nil {
		return nil, fmt.Errorf("%w; run 'snownet recover' again", err)
	}
	expectedShare := float64(len(nodes)-len(report.Forked)) / float64(len(nodes)+len(report.Unreadable))
	_, err = network.Up(ctx, cluster.UpOptions{MinReady: cluster.DefaultMinReady * expectedShare})
	return report, err
}

func newQuorumGuard(ctx context.Context, network *cluster.Network, genesisHash chain.Hash, destroyed []string) (guard quorumGuard, err error) {
	if guard.Inventory, err = network.GetInventory(ctx); err != nil {
		return guard, err
	}
	probeUnreachableNodes(ctx, guard.Nodes, genesisHash)
	guard.destroyedNodes, err = listDestroyedNodes(guard.Nodes, destroyed)
	return guard, err
}

// surveyNodes returns the readable nodes, and fills disks and report.Unreadable.
func surveyNodes(ctx context.Context, network *cluster.Network, members []inventory.NodeStatus, disks hostDisks, report *Report) (nodes []Node, err error) {
	for _, member := range members {
		if disks.hosts[member.Name], err = network.ConnectHost(member.Host); err != nil {
			return nil, err
		}
	}
	network.ReportProgress("reading %d disks", len(members))
	surveys := make([]Survey, len(members))
	surveyErrors := runForEach(members, func(index int, member inventory.NodeStatus) (err error) {
		if member.HostUnreachable {
			return errors.New("the host does not answer")
		}
		surveys[index], err = surveyTask.Call(ctx, disks.hosts[member.Name], diskRequest{Name: member.Name})
		return err
	})
	report.Unreadable = map[string]string{}
	for index, member := range members {
		if err := surveyErrors[index]; err != nil {
			network.ReportProgress("%s: %v", member.Name, err)
			report.Unreadable[member.Name] = err.Error()
		} else {
			nodes = append(nodes, Node{member.Name, member.Site, surveys[index]})
		}
	}
	return nodes, context.Cause(ctx)
}

// runForEach calls run concurrently, and returns its result for each value.
func runForEach[T any](values []T, run func(index int, value T) error) []error {
	results := make([]error, len(values))
	var group errgroup.Group
	group.SetLimit(maxOpenDisks)
	for index, value := range values {
		group.Go(func() error {
			results[index] = run(index, value)
			return nil
		})
	}
	_ = group.Wait() // The errors are in results.
	return results
}
