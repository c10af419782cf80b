package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
)

const (
	startTimeout   = 10 * time.Minute
	cleanupTimeout = 3 * time.Minute

	// logDirectoryName, in the output directory, receives the last savedLogLineCount lines of up to
	// maxSavedLogCount nodes that diverged, crashed or did not serve.
	logDirectoryName  = "logs"
	savedLogLineCount = 500
	maxSavedLogCount  = 20
)

// startNetwork creates the network with its releases, and returns when its nodes serve.
func (r *rehearsal) startNetwork(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("the network did not start within %s", startTimeout))
	defer cancel()
	r.network.ReportProgress("rehearsing %q with seed %d in %s", r.Name, r.Seed, r.network.GetDirectory())
	if !r.isOnHosts() {
		if err := r.addReleases(ctx); err != nil {
			return err
		}
	}
	if err := r.network.Create(ctx, r.Network); err != nil {
		return err
	}
	if err := r.checkStepsAgainstNetwork(ctx); err != nil {
		return err
	}
	_, err := r.network.Up(ctx, r.Network)
	return err
}

func (r *rehearsal) isOnHosts() bool { return len(r.Network.HostAddresses) > 0 }

func (r *rehearsal) addReleases(ctx context.Context) (err error) {
	r.binaryHashes = map[string]chain.Hash{}
	for name, path := range r.Releases {
		if path == selfPath {
			if path, err = os.Executable(); err != nil {
				return err
			}
		}
		if err := r.network.AddRelease(ctx, name, path); err != nil {
			return fmt.Errorf("release %s: %w", name, err)
		}
		if r.binaryHashes[name], err = host.HashFile(path); err != nil {
			return err
		}
	}
	return nil
}

// checkStepsAgainstNetwork finds the mistakes that only the hosts can reveal, before any node starts.
func (r *rehearsal) checkStepsAgainstNetwork(ctx context.Context) error {
	releases, releasesErr := r.network.ListReleases(ctx)
	nodes, nodesErr := r.network.ListNodes()
	if err := errors.Join(releasesErr, nodesErr); err != nil {
		return err
	}
	for _, step := range r.Timeline {
		for _, name := range []string{step.Restart.Release, step.Add.Release, step.Selector.Release} {
			isComplete := func(release cluster.ReleaseSummary) bool {
				return release.Name == name && len(release.MissingHosts) == 0
			}
			if name != "" && !slices.ContainsFunc(releases, isComplete) {
				return &LineError{step.Line, fmt.Errorf("release %q is not on every host: run 'snownet release add %[1]s BINARY --dir AGENT_DIRECTORY' on each", name)}
			}
		}
		site := step.Selector.Site
		if site != "" && r.isOnHosts() && !slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Site == site }) {
			return &LineError{step.Line, fmt.Errorf("no node is in site %q", site)}
		}
	}
	return nil
}

// saveLogs copies the ends of the logs that explain a failure, before the network is deleted.
func (r *rehearsal) saveLogs(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	names := r.listSuspectNodes(ctx)
	if len(names) == 0 {
		return
	}
	linesByNode := map[string][]string{}
	options := cluster.LogOptions{Selector: cluster.Selector{Names: names[:min(len(names), maxSavedLogCount)]}, LineCount: savedLogLineCount}
	readErr := r.network.ReadLogs(ctx, options, func(name, line string) error {
		linesByNode[name] = append(linesByNode[name], line)
		return nil
	})
	directory := filepath.Join(r.outputDirectory, logDirectoryName)
	err := errors.Join(readErr, os.MkdirAll(directory, 0o755))
	for name, lines := range linesByNode {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name+".log"), []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	}
	if err != nil {
		r.network.ReportProgress("save the logs in %s: %v", directory, err)
	}
}

// listSuspectNodes returns the existing nodes that diverged or crashed, then those that do not serve.
func (r *rehearsal) listSuspectNodes(ctx context.Context) (names []string) {
	statuses, err := r.network.GetStatus(ctx, cluster.Selector{})
	if err != nil {
		return nil // The network was not created.
	}
	failed := map[string]string{}
	if r.monitor != nil {
		failed = r.monitor.findCrashes(r.events)
		maps.Copy(failed, r.monitor.divergences)
	}
	var notServing []string
	for _, status := range statuses.Nodes {
		if _, hasFailed := failed[status.Name]; hasFailed {
			names = append(names, status.Name)
		} else if status.State == cluster.Active && !status.IsServing() {
			notServing = append(notServing, status.Name)
		}
	}
	return append(names, notServing...)
}

// deleteNetwork stops every node and deletes the network's files, and its directory if that is new.
func (r *rehearsal) deleteNetwork(ctx context.Context, isNewDirectory bool) error {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	r.network.ReportProgress("deleting the network")
	directory := r.network.GetDirectory()
	if _, err := r.network.Down(ctx, cluster.DownOptions{Delete: true}); err != nil && !errors.Is(err, cluster.ErrNoNetwork) {
		return fmt.Errorf("%w; run 'snownet down --delete --dir %s'", err, directory)
	}
	if isNewDirectory {
		return os.RemoveAll(directory)
	}
	return nil
}
