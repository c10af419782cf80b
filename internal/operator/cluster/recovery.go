package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/reservation"
)

// BeginRecovery registers the directory's only recovery. The returned context ends when another
// command's Down cancels it.
func (n *Network) BeginRecovery(ctx context.Context) (_ context.Context, endRecovery func(), err error) {
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return ctx, nil, err
	}
	err = n.updateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
		if other := table.FindCommand(func(other *reservation.Command) bool { return other.RecoversNetwork }); other != nil {
			return fmt.Errorf("another recovery is running: wait for %s, or cancel it with 'snownet down'", other.Description)
		}
		self.RecoversNetwork = true
		return nil
	})
	if err != nil {
		endCommand()
		return ctx, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { cancel(n.sleepUntil(ctx, time.Now().Add(math.MaxInt64))) })
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
		endCommand()
	}, nil
}

// StartRecovered is the Up that ends a recovery. FinishRecovery repeats it after an interruption.
func (n *Network) StartRecovered(ctx context.Context, minReady float64) error {
	err := n.setRecoveryMinReady(ctx, cmp.Or(minReady, DefaultMinReady))
	if err == nil {
		_, err = n.Up(ctx, UpOptions{MinReady: minReady})
	}
	return err
}

// FinishRecovery repeats StartRecovered unless an Up has completed since. A quorum serves before that has copied any history.
func (n *Network) FinishRecovery(ctx context.Context) error {
	current, err := n.readState()
	if err != nil || current.RecoveryMinReady == 0 {
		return err
	}
	n.ReportProgress("finishing the last step of an interrupted recovery")
	return n.StartRecovered(ctx, current.RecoveryMinReady)
}

func (n *Network) setRecoveryMinReady(ctx context.Context, minReady float64) error {
	if current, err := n.readState(); err != nil || current.RecoveryMinReady == minReady {
		return err
	}
	return n.updateState(ctx, func(latest *state) error {
		latest.RecoveryMinReady = minReady
		return nil
	})
}

// RunWithAllNodes calls run while no other command starts or changes a node. Down waits for run, which
// must end soon after ctx does. Its argument applies an action to nodes.
func (n *Network) RunWithAllNodes(ctx context.Context, run func(applyAction func(context.Context, host.ActionRequest) ([]string, error)) error) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	names := mapSlice(current.Nodes, func(entry nodeEntry) string { return entry.Name })
	return n.runExclusively(ctx, names, admitAfterFaults(nil), func() error { return run(n.callHostsWithAction) })
}

// IsLauncherName reports whether name has the form of the names that the launcher gives its nodes.
func IsLauncherName(name string) bool {
	_, isLauncherName := parseLauncherName(name)
	return isLauncherName
}

// ListUnmanagedNodes returns the unmanaged members of the last roster that a command has read.
func (n *Network) ListUnmanagedNodes() ([]Node, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	return current.UnmanagedNodes, nil
}

// recordUnmanagedNodes stores the unmanaged nodes among statuses, which come from a roster. Only a running
// node can name them, and a recovery may find none.
func (n *Network) recordUnmanagedNodes(ctx context.Context, current *state, statuses []NodeStatus, isMember map[string]bool) {
	nodes := mapSlice(filterSlice(statuses, func(status NodeStatus) bool { return status.Unmanaged }), func(status NodeStatus) Node {
		// The roster gives no address for a member that has long been silent.
		if index := slices.IndexFunc(current.UnmanagedNodes, func(node Node) bool { return node.Name == status.Name }); index >= 0 && status.APIURL == "" {
			return current.UnmanagedNodes[index]
		}
		return status.Node
	})
	members := filterSlice(nodes, func(node Node) bool { return isMember[node.Name] })
	diverged := filterSlice(nodes, func(node Node) bool { return !isMember[node.Name] })
	if slices.Equal(members, current.UnmanagedNodes) && slices.Equal(diverged, current.DivergedNodes) {
		return
	}
	err := n.updateState(ctx, func(latest *state) error {
		latest.UnmanagedNodes, latest.DivergedNodes = members, diverged
		return nil
	})
	if err != nil {
		n.ReportProgress("record the validators that no host manages: %v", err)
	}
}
