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

// DownOptions modify Down.
type DownOptions struct {
	// Delete also deletes the network's files, here and on its hosts.
	Delete bool
	// Force deletes the files even if hosts or validators cannot be reached, which may then keep running.
	Force bool
	// IsForRecovery skips checkUpgradeMayBegin, since a recovery has its own guard, and knows the destroyed hosts.
	IsForRecovery bool
}

// cancellationTimeout is how long Down waits for canceled commands that are not calling a host. Those
// can start no node any more.
const cancellationTimeout = 5 * time.Second

// Down cancels every other command, stops every node and ends all partitions. It returns the nodes
// that were running, and an error that names each host which may still run some. It deletes nothing after such an error.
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
	observed, err := network.QueryWholeNetwork(ctx, limits)
	if observed.HasMovedHosts {
		if err := runCreationLocked(ctx, network, func() error { return moveHosts(ctx, network, nil) }); err != nil {
			network.ReportProgress("record the hosts' new addresses: %v", err)
		}
		observed, err = network.QueryWholeNetwork(ctx, limits)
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
		if observed, err = network.QueryWholeNetwork(ctx, limits); err != nil {
			return nil, err
		}
	}
	statuses := observed.Nodes
	running := inventory.ListNames(collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.PID != 0 }))
	missedErr := plan.CheckShutdownIsComplete(observed.Inventory)
	if options.Delete {
		if missedErr = plan.CheckNetworkIsDeletable(observed.Inventory); missedErr == nil || options.Force {
			if missedErr != nil {
				network.ReportProgress("--force ignores this: %v", missedErr)
			}
			reportUnmanagedNodes(network, observed.Inventory)
			return running, deleteNetwork(ctx, network, options.Force)
		}
	}
	var archiveErr error
	if isRunningArchive := func(status inventory.NodeStatus) bool { return status.Archive && status.PID != 0 }; !options.IsForRecovery && slices.ContainsFunc(statuses, isRunningArchive) {
		if err := checkUpgradeMayBegin(ctx, network, observed.Inventory); err != nil {
			statuses, archiveErr = slices.DeleteFunc(slices.Clone(statuses), isRunningArchive), fmt.Errorf("stop the archive nodes: %w", err)
		}
	}
	err = cmp.Or(errors.Join(stopNodes(ctx, network, statuses, observed.UnlistedCopies), archiveErr), missedErr)
	if options.Delete {
		return running, fmt.Errorf("%w\nNothing was deleted. --force gives up what cannot be reached", err)
	} else if err == nil {
		reportUnmanagedNodes(network, observed.Inventory)
	}
	return running, err
}

// stopNodes applies plan.DecideShutdown, and stops copies.
func stopNodes(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus, copies []observe.NodeCopy) error {
	steps := plan.DecideShutdown(collections.Filter(statuses, func(status inventory.NodeStatus) bool { return !status.Unmanaged }))
	var heights map[string]uint64
	if slices.ContainsFunc(statuses, func(status inventory.NodeStatus) bool { return status.IsPresent() && len(status.Cuts) > 0 }) {
		probed, _ := network.CollectStatuses(ctx, nil, observe.ReportLimits) // After an error, an audit lacks this evidence of a stall.
		heights = apply.ListAcceptedHeights(probed)
	}
	_, stopErr := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Stop, Names: steps.ListNames(host.Stop)})
	stopErr = errors.Join(stopErr, stopCopies(ctx, network, copies))
	_, healErr := network.CallHostsWithHeights(ctx, host.ActionRequest{Action: host.Heal, Names: steps.ListNames(host.Heal)}, heights)
	return errors.Join(stopErr, healErr)
}

func reportUnmanagedNodes(network *apply.Executor, whole inventory.Inventory) {
	if names := inventory.ListNames(whole.Filter(func(status inventory.NodeStatus) bool { return status.Unmanaged && status.Detail != nil })); len(names) > 0 {
		network.ReportProgress("validators that were started by hand keep running: %s", inventory.FormatNames(names))
	}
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

func setDeletionStarted(ctx context.Context, network *apply.Executor, isStarted bool) error {
	return network.UpdateState(ctx, func(latest *spec.State) error {
		latest.IsDeletionStarted = isStarted
		return nil
	})
}

// deleteNetwork deletes only the files that this package wrote. A network on hosts keeps its
// credential, because the agents still use it. Its account keys go, so the next network gets new ones.
func deleteNetwork(ctx context.Context, network *apply.Executor, force bool) error {
	err := runCreationLocked(ctx, network, func() error {
		current, err := network.ReadState()
		if err != nil {
			return err
		}
		if err := setDeletionStarted(ctx, network, true); err != nil { // A deletion must also work on a full disk.
			network.ReportProgress("if this command is interrupted, repeat it with --force: %v", err)
		}
		_, failures := observe.CallHosts(ctx, network.GroupAllHosts(current), observe.ActionTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
			return struct{}{}, target.Uninstall(ctx)
		})
		network.ReportHostFailures(failures)
		for _, entry := range current.Nodes {
			if err := failures[entry.Host]; err != nil && entry.Host == inventory.LocalHost && entry.State != inventory.Drained { // force does not apply to it.
				return fmt.Errorf("host %s may still run %s, so the network is kept: %w", entry.Host, entry.Name, err)
			} else if err != nil && !force && (entry.State != inventory.Drained || !errors.Is(err, host.ErrOtherNetwork)) {
				return fmt.Errorf("host %s may still hold %s, so the network is kept: run the command again, or pass --force", entry.Host, entry.Name)
			}
		}
		names := []string{spec.AccountSeedFileName, spec.OperatorFileName}
		if len(current.Hosts) == 0 {
			names = append(names, spec.CredentialFileName, spec.OperatorCredentialFileName)
			err = network.Local.RemoveReleases()
		}
		err = errors.Join(err, network.GetEventLog().Delete(), network.Local.RemoveGenesis(), statefile.RemoveMatchingOrUnlink(network.Environment.Files, network.GetPath(spec.LeaseDirectoryName), spec.LeaseEntryPattern))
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
