package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"

	"rowena.example/snownet/internal/operator/host"
)

// DownOptions modify Down.
type DownOptions struct {
	// Delete also deletes the network's files, here and on its hosts.
	Delete bool
	// Force deletes the files here even if a host does not answer, whose nodes may then keep running.
	Force bool
}

// Down stops every node and ends all partitions. It returns the nodes that were running, and an
// error that names each host which may still run some.
func (n *Network) Down(ctx context.Context, options DownOptions) ([]string, error) {
	statuses, err := n.collectStatuses(ctx, nil, processLimits)
	if err != nil {
		return nil, err
	}
	running := listNames(filterSlice(statuses, func(status NodeStatus) bool { return status.PID != 0 }))
	if options.Delete {
		return running, n.deleteNetwork(ctx, options.Force)
	}
	// Stopped nodes are included, so that no agent starts one that has crashed.
	created := filterSlice(statuses, func(status NodeStatus) bool { return status.State == Active || status.State == Draining })
	_, stopErr := n.applyAction(ctx, host.ActionRequest{Action: host.Stop, Names: listNames(created)})
	partitioned := filterSlice(created, func(status NodeStatus) bool { return len(status.Cuts) > 0 })
	_, healErr := n.applyAction(ctx, host.ActionRequest{Action: host.Heal, Names: listNames(partitioned)})
	return running, errors.Join(stopErr, healErr)
}

// deleteNetwork deletes only the files that this package wrote. A network on hosts keeps its
// credential, because the agents still use it. Its account keys go, so the next network gets new ones.
func (n *Network) deleteNetwork(ctx context.Context, force bool) error {
	err := n.runCreationLocked(ctx, func() error {
		current, err := n.readState()
		if err != nil {
			return err
		}
		_, failures := callHosts(ctx, n.groupAllHosts(current), actionTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
			return struct{}{}, target.Uninstall(ctx)
		})
		n.reportHostFailures(failures)
		for _, entry := range current.Nodes {
			if err := failures[entry.Host]; err != nil && entry.State != Drained && (!force || entry.Host == LocalHost) {
				return fmt.Errorf("host %s may still run %s, so the network is kept: run the command again, or pass --force", entry.Host, entry.Name)
			}
		}
		names := []string{host.GenesisDirectoryName, LeaseDirectoryName, accountSeedFileName, OperatorFileName}
		if len(current.Hosts) == 0 {
			names = append(names, CredentialFileName)
			err = n.local.RemoveReleases()
		}
		err = errors.Join(err, n.GetEventLog().Delete())
		for _, name := range append(names, stateFileName, stateLockName, creationLockName) {
			err = errors.Join(err, os.RemoveAll(n.getPath(name)))
		}
		return err
	})
	if err == nil {
		// This fails, as intended, if the directory holds other files.
		_ = os.Remove(n.directory)
	}
	return err
}
