package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"rowena.example/snownet/internal/host"
)

const (
	// stragglerTimeout is how long Up waits for the remaining nodes once UpOptions.MinReady serve.
	stragglerTimeout = 3 * time.Second
	// maxStartAttempts bounds the calls that Up makes to start one node.
	maxStartAttempts = 2
)

// Up creates the network if there is none, starts or resumes all its nodes, and returns when
// options.MinReady of them serve. Nodes keep running if it fails.
func (n *Network) Up(ctx context.Context, options UpOptions) (*Report, error) {
	if err := n.Create(ctx, options); err != nil {
		return nil, err
	}
	statuses, err := n.collectStatuses(ctx, nil, processLimits)
	if err != nil {
		return nil, err
	}
	starter := nodeStarter{network: n, attemptCounts: map[string]int{}}
	starter.startNodes(ctx, statuses)
	if statuses, err = starter.waitUntilEnoughServe(ctx, cmp.Or(options.MinReady, DefaultMinReady)); err != nil {
		return nil, err
	}
	return buildReport(statuses), n.RecordEvent(Event{Action: EventReady, Nodes: listNames(filterSlice(statuses, NodeStatus.IsServing))})
}

// nodeStarter starts the nodes of one call of Up, those of a host that answers late included.
type nodeStarter struct {
	network *Network
	// attemptCounts is maxStartAttempts for a node that has been seen running, or has been started.
	attemptCounts map[string]int
}

// startNodes starts or resumes the nodes that need it and have attempts left, and reports whether there were any.
func (s nodeStarter) startNodes(ctx context.Context, statuses []NodeStatus) (attempted bool) {
	namesByAction := map[host.Action][]string{}
	for _, status := range statuses {
		switch {
		case s.attemptCounts[status.Name] >= maxStartAttempts:
		case status.Paused:
			namesByAction[host.Resume] = append(namesByAction[host.Resume], status.Name)
		case classifyMember(classifyStart)(status) == applicable:
			namesByAction[host.Start] = append(namesByAction[host.Start], status.Name)
		case status.PID != 0:
			s.attemptCounts[status.Name] = maxStartAttempts
		}
	}
	if stopped := namesByAction[host.Start]; len(stopped) > 0 {
		s.network.ReportProgress("starting %s", formatNodeCount(len(stopped)))
	}
	for _, action := range []host.Action{host.Resume, host.Start} {
		succeeded, err := s.network.applyAction(ctx, host.ActionRequest{Action: action, Names: namesByAction[action]})
		if err != nil {
			s.network.ReportProgress("%v", err)
		}
		for _, name := range namesByAction[action] {
			s.attemptCounts[name]++
		}
		for _, name := range succeeded {
			s.attemptCounts[name] = maxStartAttempts
		}
	}
	return len(namesByAction) > 0
}

func (s nodeStarter) waitUntilEnoughServe(ctx context.Context, minReady float64) (latest []NodeStatus, err error) {
	var enoughSince time.Time
	err = s.network.waitUntil(ctx, "serve", nil, func(statuses []NodeStatus) ([]NodeStatus, error) {
		latest = statuses
		active := filterSlice(statuses, func(status NodeStatus) bool { return status.State == Active })
		awaited := filterSlice(active, func(status NodeStatus) bool { return !status.IsServing() })
		if s.startNodes(ctx, active) {
			return awaited, nil
		}
		allowedCount := len(active) - int(math.Ceil(minReady*float64(len(active))-1e-9))
		if failed := filterSlice(awaited, hasFailed); len(failed) > allowedCount {
			return nil, newNodeFailure("serve", failed)
		}
		if len(awaited) > allowedCount {
			enoughSince = time.Time{}
		} else if enoughSince.IsZero() {
			enoughSince = time.Now()
		} else if time.Since(enoughSince) >= stragglerTimeout {
			return nil, nil
		}
		return awaited, nil
	})
	return latest, err
}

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
// secrets, because the agents still use the credential.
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
		names := []string{host.GenesisDirectoryName, eventsFileName, LeaseDirectoryName}
		if len(current.Hosts) == 0 {
			names = append(names, CredentialFileName, accountSeedFileName, OperatorFileName)
			err = n.local.RemoveReleases()
		}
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
