package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/protocol/snow"
)

// maxOpenDisks bounds the disks that are read at once. Each holds its log in memory.
const maxOpenDisks = 16

// Options modify Recover.
type Options struct {
	// Force starts an epoch even if a quorum's disks are intact.
	Force bool
	// Confirm is called before a new epoch is written. An error cancels the recovery.
	Confirm func(*Report) error
}

// Report describes a recovery.
type Report struct {
	// Plan is nil if a quorum was serving, so that no node was stopped.
	*Plan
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
	status, err := network.GetStatus(ctx, cluster.Selector{})
	if err != nil {
		return nil, err
	}
	if hasServingQuorum(status, genesis.Parameters.Theta) && !options.Force {
		return &Report{}, nil
	}
	network.ReportProgress("stopping all nodes")
	if _, err := network.Down(ctx, cluster.DownOptions{}); err != nil {
		network.ReportProgress("%v", err) // A node that was not stopped cannot be surveyed either.
	}
	report, disks := &Report{}, hostDisks{}
	nodes, err := surveyNodes(ctx, network, disks, report)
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
	applyErrors := runForEach(report.Survivors, func(_ int, name string) error { return report.Apply(ctx, disks, name) })
	if report.StartsEpoch {
		event := cluster.Event{BeginUnixMs: beganAt.UnixMilli(), Action: cluster.EventRecover, Nodes: report.Survivors}
		applyErrors = append(applyErrors, network.RecordEvent(event))
	}
	if err := errors.Join(applyErrors...); err != nil {
		return nil, fmt.Errorf("%w; run 'snownet recover' again", err)
	}
	expectedShare := float64(len(nodes)-len(report.Forked)) / float64(len(nodes)+len(report.Unreadable))
	_, err = network.Up(ctx, cluster.UpOptions{MinReady: cluster.DefaultMinReady * expectedShare})
	return report, err
}

func hasServingQuorum(status *cluster.Report, theta float64) bool {
	voters := slices.DeleteFunc(slices.Clone(status.Nodes), func(node cluster.NodeStatus) bool { return !node.IsVotingAndServing() })
	return len(voters) >= snow.GetQuorumSize(theta, status.RosterSize)
}

// surveyNodes returns the readable nodes, and fills disks and report.Unreadable.
func surveyNodes(ctx context.Context, network *cluster.Network, disks hostDisks, report *Report) (nodes []Node, err error) {
	members, err := network.ListNodes()
	if err != nil {
		return nil, err
	}
	members = slices.DeleteFunc(members, func(member cluster.Node) bool { return member.State == cluster.Drained })
	for _, member := range members {
		if disks[member.Name], err = network.ConnectHost(member.Host); err != nil {
			return nil, err
		}
	}
	network.ReportProgress("reading %d disks", len(members))
	surveys := make([]Survey, len(members))
	surveyErrors := runForEach(members, func(index int, member cluster.Node) (err error) {
		surveys[index], err = surveyTask.Call(ctx, disks[member.Name], diskRequest{Name: member.Name})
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
