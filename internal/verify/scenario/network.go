package scenario

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/generate"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/verify/conformance"
)

const (
	startTimeout   = 10 * time.Minute
	cleanupTimeout = 3 * time.Minute

	savedReleasesDirectoryName = "releases"
	savedNodesDirectoryName    = "nodes"
)

// startNetwork creates the network with its releases, and returns when its nodes serve.
func (r *rehearsal) startNetwork(ctx context.Context) error {
	r.network.ReportProgress("rehearsing %q with seed %d in %s", r.Name, r.Seed, r.network.GetDirectory())
	if r.BackupLocation != "" {
		return r.restoreNetwork(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("the network did not start within %s", startTimeout))
	defer cancel()
	options, err := r.createNetwork(ctx)
	if err != nil {
		return err
	}
	ledger, err := ledgerclient.New(r.network)
	if err == nil && len(r.CustomerAccounts) > 0 {
		_, err = ledger.ExchangeCustomerAccounts(ctx, r.CustomerAccounts)
	}
	if err != nil {
		return err
	}
	r.parameters = &ledger.Genesis.Parameters
	if err := r.checkStepsAgainstNetwork(ctx); err != nil {
		return err
	}
	_, err = cluster.Up(ctx, r.network, options)
	return err
}

// createNetwork returns the options with which the network starts.
func (r *rehearsal) createNetwork(ctx context.Context) (options cluster.UpOptions, err error) {
	if r.SavedDirectory != "" {
		if err := r.copySavedNetwork(ctx); err != nil {
			return options, fmt.Errorf("copy the network in %s: %w", r.SavedDirectory, err)
		}
		return cluster.UpOptions{ToRelease: r.Network.Release}, r.addReleases(ctx)
	}
	if !r.isOnHosts() {
		if err := r.addReleases(ctx); err != nil {
			return options, err
		}
	}
	if options = r.Network; len(r.CustomerAccounts) > 0 && options.AccountCount == 0 { // The audit's probes need unnamed accounts.
		options.AccountCount = max(len(options.Balances), customers.AddSpareAccounts(r.CustomerAccounts.GetEnd(), cluster.DefaultAccountCount))
	}
	if !r.SkipsConformance {
		options, r.conformanceAccounts = appendConformanceAccounts(options)
	}
	if r.GeneratedTransferCount == 0 {
		return options, cluster.Create(ctx, r.network, options)
	}
	_, err = generate.CreateNetwork(ctx, r.network, options, generate.Options{
		TransferCount: int64(r.GeneratedTransferCount), BlockTransfers: generate.DefaultBlockTransfers, Seed: r.Seed, CustomerAccounts: r.CustomerAccounts,
	})
	return options, err
}

// appendConformanceAccounts adds client accounts above those of the scenario, so that neither a
// generated load nor a trace shares any with the conformance checks.
func appendConformanceAccounts(options cluster.UpOptions) (cluster.UpOptions, accountset.Set) {
	firstIndex := options.GetAccountCount()
	options.AccountCount = firstIndex + conformance.AccountCount
	added := accountset.NewPrefix(options.AccountCount).Subtract(accountset.NewPrefix(firstIndex))
	options.ClientAccounts = accountset.Collect(slices.Values(slices.AppendSeq(slices.Collect(options.ClientAccounts.All()), added.All())))
	if len(options.Balances) > 0 {
		options.Balances = slices.Concat(options.Balances, make([]uint64, firstIndex-len(options.Balances)), slices.Repeat([]uint64{cluster.DefaultBalance}, conformance.AccountCount))
	}
	return options, added
}

// copySavedNetwork copies everything but the saved network's binaries, which the scenario replaces.
func (r *rehearsal) copySavedNetwork(ctx context.Context) error {
	saved, err := apply.OpenExecutor(r.SavedDirectory)
	if err != nil {
		return err
	}
	statuses, statusErr := saved.GetStatus(ctx, plan.Selector{})
	genesis, genesisErr := saved.GetGenesis()
	state, stateErr := saved.ReadState()
	if err := errors.Join(statusErr, genesisErr, stateErr); err != nil {
		return err
	}
	if slices.ContainsFunc(statuses.Nodes, func(node inventory.NodeStatus) bool { return node.PID != 0 || node.Host != inventory.LocalHost }) {
		return errors.New("it must be a one-machine network that is stopped")
	}
	r.savedState = describeSavedState(state.Settings, statuses.Nodes)
	r.Network.NodeCount = len(slices.DeleteFunc(statuses.Nodes, func(node inventory.NodeStatus) bool { return !node.IsPresent() }))
	r.Network.AccountCount, r.inputHashes["network.from"] = genesis.AccountCount, genesis.Hash.String()
	return copySavedFiles(ctx, r.SavedDirectory, r.network.GetDirectory())
}

// describeSavedState returns what commands can change in a stopped network without changing its genesis or its size.
func describeSavedState(settings spec.Settings, nodes []inventory.NodeStatus) string {
	var headHeight uint64
	var headID chain.Hash
	for _, node := range nodes {
		if height, blockID, err := store.ReadHead(node.DataDirectory); err == nil && height > headHeight {
			headHeight, headID = height, blockID
		}
	}
	return fmt.Sprintf("at height %d (%.16s) with verify %q, a retention of %d bytes and %d history stores",
		headHeight, headID, settings.GetVerification(), settings.RetentionBytes, len(settings.HistoryStores.URLs))
}

// copySavedFiles copies nothing if that would change a file in targetDirectory.
func copySavedFiles(ctx context.Context, savedDirectory, targetDirectory string) error {
	for _, visit := range []func(sourcePath, targetPath string) error{checkOverwrite, copyEntry} {
		err := walkSavedFiles(ctx, savedDirectory, ".", func(path string) error {
			return visit(filepath.Join(savedDirectory, path), filepath.Join(targetDirectory, path))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// walkSavedFiles visits path, which is relative to savedDirectory, and everything below it except the releases.
// It descends only into the symbolic links of the nodes and the genesis. A cycle of those fails with ELOOP.
func walkSavedFiles(ctx context.Context, savedDirectory, path string, visit func(path string) error) error {
	if path == savedReleasesDirectoryName {
		return nil
	}
	getFileInfo := os.Lstat
	if topName, _, _ := strings.Cut(path, "/"); topName == savedNodesDirectoryName || topName == host.GenesisDirectoryName || path == "." {
		getFileInfo = os.Stat
	}
	info, err := getFileInfo(filepath.Join(savedDirectory, path))
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	if err := visit(path); err != nil || !info.IsDir() {
		return err
	}
	entries, err := os.ReadDir(filepath.Join(savedDirectory, path))
	for _, entry := range entries {
		if err := walkSavedFiles(ctx, savedDirectory, filepath.Join(path, entry.Name()), visit); err != nil {
			return err
		}
	}
	return err
}

// checkOverwrite returns an error if targetPath is a file that differs from the one at sourcePath.
func checkOverwrite(sourcePath, targetPath string) error {
	if info, err := os.Stat(targetPath); err != nil || info.IsDir() {
		return nil // copyEntry reports any error other than a missing target.
	}
	source, sourceErr := os.ReadFile(sourcePath)
	target, targetErr := os.ReadFile(targetPath)
	if err := errors.Join(sourceErr, targetErr); err != nil || bytes.Equal(source, target) {
		return err
	}
	return fmt.Errorf("a copy of %s would overwrite %s; pass an empty --dir, or move that file", sourcePath, targetPath)
}

// copyEntry copies a file or creates a directory, with its permissions: keys must stay private.
func copyEntry(sourcePath, targetPath string) error {
	info, err := os.Stat(sourcePath)
	if err != nil {
		return err
	} else if info.IsDir() {
		return os.MkdirAll(targetPath, info.Mode().Perm())
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, info.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	if err = errors.Join(err, target.Close()); err != nil || !host.IsOutputFile(sourcePath) {
		return err
	}
	return os.Chtimes(targetPath, time.Time{}, info.ModTime())
}

func (r *rehearsal) isOnHosts() bool { return len(r.Network.HostAddresses) > 0 }

func (r *rehearsal) getBinaryPath(release string) (string, error) {
	if r.Releases[release] == selfPath {
		return os.Executable()
	}
	return filepath.Abs(r.Releases[release])
}

func (r *rehearsal) addReleases(ctx context.Context) error {
	r.binaryHashes = map[string]chain.Hash{}
	for name := range r.Releases {
		path, err := r.getBinaryPath(name)
		if err != nil {
			return err
		}
		if err := cluster.AddRelease(ctx, r.network, name, path); err != nil {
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
		for _, name := range step.releases {
			isComplete := func(release observe.ReleaseSummary) bool {
				return release.Name == name && len(release.MissingHosts) == 0
			}
			if !slices.ContainsFunc(releases, isComplete) {
				return &LineError{step.Line, fmt.Errorf("release %q is not on every host: run 'snownet release add %[1]s BINARY --dir AGENT_DIRECTORY' on each", name)}
			}
		}
		for _, site := range step.sites {
			if !slices.ContainsFunc(nodes, func(node inventory.Node) bool { return node.Site == site }) && (r.isOnHosts() || r.SavedDirectory != "") {
				return &LineError{step.Line, fmt.Errorf("no node is in site %q", site)}
			}
		}
	}
	return nil
}

// deleteNetwork stops every node and deletes the network's files, and its directory if that is new.
func (r *rehearsal) deleteNetwork(ctx context.Context, isNewDirectory bool) error {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	r.network.ReportProgress("deleting the network")
	directory := r.network.GetDirectory()
	if _, err := cluster.Down(ctx, r.network, cluster.DownOptions{Delete: true}); err != nil && !errors.Is(err, spec.ErrNoNetwork) {
		return fmt.Errorf("%w; run 'snownet down --delete --dir %s'", err, directory)
	}
	if isNewDirectory {
		return os.RemoveAll(directory)
	}
	return nil
}
