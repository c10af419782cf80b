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

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/process"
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
	claimsDirectory, err := l.openClaimsDirectory()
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
	err = statefile.RunLocked(ctx, l.Environment.Files, filepath.Join(claimsDirectory, fmt.Sprint(startLockPrefix, records[0].PeerPort)), checkAndStart)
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
		other := NewLocal(Options{RootDirectory: root, BindHost: l.options.BindHost, Environment: l.Environment})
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
		for ctx.Err() == nil && l.Environment.GetState(current.Process) == process.Running {
			if _, err := l.requestStatus(ctx, current, otherNodeTimeout); err == nil {
				return true
			}
			clock.Sleep(ctx, pollInterval)
		}
	}
	return false
}
