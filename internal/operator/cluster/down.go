package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
)

// ErrUnchecked is the cause of the error for a Down that has stopped every node that it knows of, but may have missed others.
var ErrUnchecked = errors.New("the listed nodes are stopped, but others may still run")

// DownOptions modify Down.
type DownOptions struct {
	// Delete also deletes the network's files, here and on its hosts.
	Delete bool
	// Force deletes the files here even if a host does not answer, whose nodes may then keep running.
	Force bool
}

// cancellationTimeout is how long Down waits for canceled commands that are not calling a host. Those
// can start no node any more.
const cancellationTimeout = 5 * time.Second

// Down cancels every other command, stops every node and ends all partitions. It returns the nodes
// that were running, and an error that names each host which may still run some.
func Down(ctx context.Context, network *apply.Executor, options DownOptions) ([]string, error) {
	if err := restoreLostState(ctx, network); err != nil {
		return nil, err
	}
	commandCtx, endCommand, err := network.RegisterCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
		self.StopsNetwork = true
		for _, other := range table.Commands {
			if !other.StopsNetwork && ctx.Value(spec.CommandKey{}) != other.ID {
				other.CanceledBy = self.Description
			}
		}
		return nil
	})
	if statefile.IsDiskFull(err) {
		network.ReportProgress("other commands cannot be canceled: %v", err)
	} else if err != nil {
		return nil, err
	} else {
		defer endCommand()
	}
	if err := waitForCanceledCommands(commandCtx, network); err != nil {
		return nil, err
	}
	limits := observe.StatusLimits{HostTimeout: observe.ProcessLimits.HostTimeout, DiscoveryTimeout: observe.ReportLimits.DiscoveryTimeout, RecordsStop: true}
	observed, err := network.QueryNodes(ctx, nil, limits)
	if observed.HasMovedHosts {
		if err := runCreationLocked(ctx, network, func() error { return moveHosts(ctx, network, nil) }); err != nil {
			network.ReportProgress("record the hosts' new addresses: %v", err)
		}
		observed, err = network.QueryNodes(ctx, nil, limits)
	}
	if err != nil {
		return nil, err
	}
	// Only running nodes show which copy of a node is the current one.
	moved, err := selectNodeCopies(ctx, network, observed)
	if err != nil {
		network.ReportProgress("record which copies of the nodes serve: %v", err)
	}
	if len(moved) > 0 {
		if observed, err = network.QueryNodes(ctx, nil, limits); err != nil {
			return nil, err
		}
	}
	statuses := observed.Nodes
	running := inventory.ListNames(collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.PID != 0 }))
	if options.Delete {
		return running, deleteNetwork(ctx, network, options.Force)
	}
	present := collections.Filter(statuses, inventory.NodeStatus.IsPresent)
	steps := plan.DecideShutdown(statuses)
	var heights map[string]uint64
	if slices.ContainsFunc(present, func(status inventory.NodeStatus) bool { return len(status.Cuts) > 0 }) {
		probed, _ := network.CollectStatuses(ctx, nil, observe.ReportLimits) // After an error, an audit lacks this evidence of a stall.
		heights = apply.ListAcceptedHeights(probed)
	}
	_, stopErr := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Stop, Names: steps.ListNames(host.Stop)})
	stopErr = errors.Join(stopErr, stopCopies(ctx, network, observed.UnlistedCopies))
	_, healErr := network.CallHostsWithHeights(ctx, host.ActionRequest{Action: host.Heal, Names: steps.ListNames(host.Heal)}, heights)
	return running, cmp.Or(errors.Join(stopErr, healErr), checkNoNodeIsMissed(network, observed.Inventory))
}

// checkNoNodeIsMissed fails with ErrUnchecked if validators that an agent started may run where Down
// could not stop them. It only reports those that were started by hand, which are their owner's to stop.
func checkNoNodeIsMissed(network *apply.Executor, current inventory.Inventory) error {
	if hosts := current.ListUnknownHosts(); len(hosts) > 0 {
		return fmt.Errorf("%w: host %s does not answer. Start its agent and run 'snownet down' again, or forget it with 'snownet host remove'",
			ErrUnchecked, inventory.FormatNames(hosts))
	}
	unmanaged := current.Filter(func(status inventory.NodeStatus) bool { return status.Unmanaged && status.Detail != nil })
	// Only a host gives a node both a release and such a name.
	launched := collections.Filter(unmanaged, func(status inventory.NodeStatus) bool {
		_, isLauncherName := inventory.ParseLauncherName(status.Name)
		return isLauncherName && status.Release != ""
	})
	if len(launched) > 0 {
		return fmt.Errorf("%w: no listed host controls %s. Add their hosts with 'snownet up --hosts', and run 'snownet down' again",
			ErrUnchecked, inventory.FormatNames(inventory.ListNames(launched)))
	} else if len(unmanaged) > 0 {
		network.ReportProgress("validators that were started by hand keep running: %s", inventory.FormatNames(inventory.ListNames(unmanaged)))
	}
	return nil
}

func waitForCanceledCommands(ctx context.Context, network *apply.Executor) error {
	for startedAt := time.Now(); ; {
		table, err := network.GetReservations().Read()
		if err != nil {
			return err
		}
		awaited := table.FindCommand(func(other *reservation.Command) bool {
			return other.CanceledBy != "" && (len(other.Nodes[reservation.Call]) > 0 || time.Since(startedAt) < cancellationTimeout)
		})
		if awaited == nil {
			return nil
		}
		if !clock.Sleep(ctx, apply.LockPollInterval) {
			return fmt.Errorf("%w while waiting for %s, which may start nodes", context.Cause(ctx), awaited.Description)
		}
	}
}

// deleteNetwork deletes only the files that this package wrote. A network on hosts keeps its
// credential, because the agents still use it. Its account keys go, so the next network gets new ones.
func deleteNetwork(ctx context.Context, network *apply.Executor, force bool) error {
	err := runCreationLocked(ctx, network, func() error {
		current, err := network.ReadState()
		if err != nil {
			return err
		}
		_, failures := observe.CallHosts(ctx, network.GroupAllHosts(current), observe.ActionTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
			return struct{}{}, target.Uninstall(ctx)
		})
		network.ReportHostFailures(failures)
		for _, entry := range current.Nodes {
			if err := failures[entry.Host]; err != nil && entry.State != inventory.Drained && (!force || entry.Host == inventory.LocalHost) {
				if entry.Host == inventory.LocalHost { // force does not apply to it.
					return fmt.Errorf("host %s may still run %s, so the network is kept: %w", entry.Host, entry.Name, err)
				}
				return fmt.Errorf("host %s may still run %s, so the network is kept: run the command again, or pass --force", entry.Host, entry.Name)
			}
		}
		names := []string{spec.AccountSeedFileName, spec.OperatorFileName}
		if len(current.Hosts) == 0 {
			names = append(names, spec.CredentialFileName, spec.OperatorCredentialFileName)
			err = network.Local.RemoveReleases()
		}
		err = errors.Join(err, network.GetEventLog().Delete(), network.Local.RemoveGenesis(), statefile.RemoveMatchingOrUnlink(network.Environment.Files, network.GetPath(spec.LeaseDirectoryName), spec.LeaseEntryPattern),
			statefile.RemoveMatchingOrUnlink(network.Environment.Files, network.GetPath(spec.ManifestDirectoryName), spec.ManifestEntryPattern))
		for _, name := range append(names, statefile.GetSparePath(spec.StateFileName), spec.StateFileName, spec.StateLockName, spec.CredentialLockName, spec.ReservationsFileName, creationLockName) {
			err = errors.Join(err, statefile.RemoveTree(network.Environment.Files, network.GetPath(name)))
		}
		return err
	})
	if err == nil {
		// This fails, as intended, if the directory holds other files.
		_ = network.Environment.Files.Remove(network.GetDirectory())
	}
	return err
}
