package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/process"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
)

// startLockPrefix begins the name of a lock file in the claims directory. A node's peer port follows.
const startLockPrefix = "start-"

// startUnlessCopyRuns calls start, which starts nodes. If they would be the host's first, it fails instead while
// a copy of the root directory runs nodes. The two sets would take each other for peers, and mix their chains.
func (l *Local) startUnlessCopyRuns(ctx context.Context, start func()) error {
	records := l.readUndrainedRecords()
	if len(records) == 0 || slices.ContainsFunc(records, (*record).isAlive) {
		start()
		return nil
	}
	claimsDirectory, err := openClaimsDirectory()
	if err != nil {
		return err
	}
	checkAndStart := func() error {
		if err := cmp.Or(l.checkPortsAreOwn(ctx), l.checkClaimants(ctx, claimsDirectory, records)); err != nil {
			return err
		}
		start()
		l.waitForAnyAnswer(ctx)
		return nil
	}
	// A copy has the same port, so it waits until the nodes of this directory answer.
	err = statefile.RunLocked(ctx, filepath.Join(claimsDirectory, fmt.Sprint(startLockPrefix, records[0].PeerPort)), checkAndStart)
	if statefile.IsDiskFull(err) {
		return checkAndStart()
	}
	return err
}

// readUndrainedRecords leaves out the records that cannot be read.
func (l *Local) readUndrainedRecords() (records []*record) {
	names, _ := l.resolveNames(nil)
	for _, name := range names {
		if current, err := l.readRecord(name); err == nil && !current.hasDrained() {
			records = append(records, current)
		}
	}
	return records
}

// checkPortsAreOwn fails if a node of a copy answers in place of any node of the host.
func (l *Local) checkPortsAreOwn(ctx context.Context) error {
	statuses, err := l.GetStatus(ctx, StatusRequest{ProbeTimeoutMs: otherNodeTimeout.Milliseconds()})
	if index := slices.IndexFunc(statuses, func(status NodeStatus) bool { return status.isReplacedByCopy }); index >= 0 {
		return errors.New(statuses[index].Reason)
	}
	return err
}

// checkClaimants fails if a node answers in another directory that has claimed ports and shares one of
// records. That finds a copy in which only the nodes run that were added after the copying.
func (l *Local) checkClaimants(ctx context.Context, claimsDirectory string, records []*record) error {
	claims, claimsErr := os.ReadDir(claimsDirectory)
	genesisHash, err := l.GetGenesisHash()
	roots := map[string]bool{}
	for _, claim := range claims {
		if nodeDirectory, err := os.Readlink(filepath.Join(claimsDirectory, claim.Name())); err == nil {
			roots[filepath.Dir(filepath.Dir(nodeDirectory))] = true
		}
	}
	for root := range roots {
		other := NewLocal(Options{RootDirectory: root, BindHost: l.options.BindHost})
		if otherHash, _ := other.GetGenesisHash(); otherHash != genesisHash || identifyFile(root) == identifyFile(l.options.RootDirectory) {
			continue
		}
		isCopy := slices.ContainsFunc(records, func(own *record) bool {
			twin, err := other.readRecord(own.Name)
			return err == nil && twin.PeerAddress == own.PeerAddress && !twin.hasDrained()
		})
		if isCopy && other.waitForAnyAnswer(ctx) {
			return fmt.Errorf("%w, runs in %s; run 'snownet down' there first", errCopy, root)
		}
	}
	return errors.Join(claimsErr, err)
}

// waitForAnyAnswer reports whether a node of the host answers within otherNodeTimeout.
func (l *Local) waitForAnyAnswer(ctx context.Context) bool {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, otherNodeTimeout)
	defer cancel()
	for _, current := range l.readUndrainedRecords() {
		for ctx.Err() == nil && current.Process.GetState() == process.Running {
			if _, err := l.requestStatus(ctx, current, otherNodeTimeout); err == nil {
				return true
			}
			clock.Sleep(ctx, pollInterval)
		}
	}
	return false
}

// checkActionKeepsOriginal fails if action would change the chain data of the root directory that this one was copied from.
func (l *Local) checkActionKeepsOriginal(current *record, action Action) error {
	switch action {
	case Delete:
		return l.checkPathsAreUnshared(current, ".") // Delete follows no link below the node's directory.
	case Start, Drain, Wipe:
		return l.checkDataIsUnshared(current)
	default:
		return nil
	}
}

// checkDataIsUnshared applies checkPathsAreUnshared to the data directory and its subdirectories.
func (l *Local) checkDataIsUnshared(current *record) error {
	paths := []string{dataDirectoryName}
	entries, _ := os.ReadDir(current.DataDirectory) // The caller's next step reports an unreadable directory.
	for _, entry := range entries {
		if entry.Type() == os.ModeSymlink {
			paths = append(paths, filepath.Join(dataDirectoryName, entry.Name()))
		}
	}
	return l.checkPathsAreUnshared(current, paths...)
}

// checkPathsAreUnshared fails if the node's configuration was written under another root directory, in which one
// of paths, relative to the node's directory, still resolves to the same file. Copied symbolic links have that effect.
func (l *Local) checkPathsAreUnshared(current *record, paths ...string) error {
	originalRoot := l.findOriginalRoot(current)
	if originalRoot == "" {
		return nil
	}
	for _, path := range paths {
		identity := identifyFile(current.getPath(path))
		if identity != (fileIdentity{}) && identity == identifyFile(filepath.Join(originalRoot, nodesDirectoryName, current.Name, path)) {
			return fmt.Errorf("%s is shared with the network in %s through a symbolic link: replace the link with a copy of its target, or remove it from one of the two",
				current.getPath(path), originalRoot)
		}
	}
	return nil
}

// findOriginalRoot returns the root directory under which the node's configuration was written,
// or "" if that is this root directory or holds no network any more.
func (l *Local) findOriginalRoot(current *record) string {
	config, _ := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName)) // A damaged file names no directory.
	originalRoot := filepath.Dir(config.GenesisDirectory)
	if identifyFile(config.GenesisDirectory) == (fileIdentity{}) || identifyFile(originalRoot) == identifyFile(l.options.RootDirectory) {
		return ""
	}
	return originalRoot
}

// removeMarks deletes the node's mark directory, unless it is the original's, in a shared genesis directory.
func (l *Local) removeMarks(current *record) error {
	originalRoot := l.findOriginalRoot(current)
	if originalRoot != "" && identifyFile(filepath.Join(originalRoot, GenesisDirectoryName)) == identifyFile(l.GetGenesisDirectory()) {
		return nil
	}
	return os.RemoveAll(nodeconfig.FormatMarkDirectory(l.GetGenesisDirectory(), current.Name))
}
