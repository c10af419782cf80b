package system

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	restoredDirectoryPrefix = "/restored-"
	// restoredSampleSize blocks of a restored chain are checked: the newest, and as many random ones.
	restoredSampleSize = 100
)

// runBackup restores each backup that succeeds as a one-machine network, which must have every earlier answer.
func (w *world) runBackup(random *rand.Rand) {
	location := filepath.Join(w.directory, fmt.Sprint("backup-", random.IntN(2)))
	var answered client.Position
	var mayHaveLoss bool
	w.runLocked(func() { answered, mayHaveLoss = w.chain.answered, w.blocks.mayHaveLoss() })
	if !w.operate(random, operation{arguments: []string{"backup", location}, mayFail: mayHaveLoss}) || w.hostCount == 0 && w.getEpisode().actionCount > 1 {
		return
	}
	directory := w.local.Root + fmt.Sprint(restoredDirectoryPrefix, random.Uint32())
	arguments := []string{"restore", location, "--nodes", fmt.Sprint(1 + random.IntN(3)), "--dir", directory}
	if readLocked(w, func() bool { return w.hasNewRules }) {
		return // The commands of this test lack nextRuleVersion.
	}
	w.boot(w.local)
	if first := w.startCommand(w.local, arguments...); random.IntN(3) == 0 {
		first.CrashAfter(random.IntN(250), false, isStateChange)
		if !first.wait() && statefile.Exists(filepath.Join(directory, "genesis", "restoration.json")) || !statefile.Exists(filepath.Join(directory, "network.json")) {
			w.requireCommand(w.local, arguments...)
		}
	} else if !first.wait() {
		w.fail("command", "%s has failed: %s", first, first.getErrorText())
	}
	for _, restored := range readLocked(w, func() []*nodeProcess { return w.nodes }) {
		if restored.isRestored && !isClosed(restored.Exited()) && restored.config.Archive && filepath.Dir(restored.config.GenesisDirectory) == directory {
			w.checkRestoredChain(random, restored, answered)
		}
	}
	w.requireCommand(w.local, "down", "--delete", "--dir", directory)
}

func (w *world) checkRestoredChain(random *rand.Rand, restored *nodeProcess, answered client.Position) {
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	api, head := w.clients.connectNode(restored), restored.node.GetStatus()
	for index := range min(head.AcceptedHeight, restoredSampleSize) {
		height := head.AcceptedHeight - index
		if index >= restoredSampleSize/2 {
			height = 1 + random.Uint64N(head.AcceptedHeight)
		}
		block, err := api.GetBlock(ctx, height)
		switch {
		case err != nil && height <= answered.Height && w.mayLackHeight(height):
		case client.HasCode(err, client.CodePruned) && w.archiveCount == 0 && w.hasDiscarded(height):
		case err != nil:
			w.fail("command", "the restored archive node %s does not serve block %d: %v", head.Name, height, err)
			return
		case block.Epoch != *head.Epoch:
			w.claimBlock(restored, block)
		case height <= answered.Height && w.getEpisode().destroyedDiskCount == 0:
			w.fail("P1", "the restored chain has a new block at height %d, but clients had answers at height %d before the backup", height, answered.Height)
		}
	}
	if head.AcceptedHeight < answered.Height && w.getEpisode().destroyedDiskCount == 0 {
		w.fail("P1", "the restored chain ends at height %d, but clients had answers at height %d before the backup", head.AcceptedHeight, answered.Height)
	}
}

func (w *world) mayLackHeight(height uint64) bool {
	return w.archiveCount == 0 || readLocked(w, func() bool { return w.blocks.mayLack(height) })
}

// hasDiscarded reports whether the original chain has discarded height, as it may while a backup waits for a host.
func (w *world) hasDiscarded(height uint64) bool {
	return slices.ContainsFunc(readLocked(w, func() []*nodeProcess { return w.nodes }), func(original *nodeProcess) bool {
		set := readLocked(w, func() *client.ArchiveSet { return original.status.ArchiveSet })
		return !original.isRestored && set != nil && slices.ContainsFunc(set.Discarded, func(heights client.HeightRange) bool { return heights.First <= height && height <= heights.Last })
	})
}
