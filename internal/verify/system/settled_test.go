package system

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	// streamLength blocks must arrive within historyTimeout, also from a distant archive node.
	streamLength, historyTimeout = 100, 30 * time.Second
	resentBatchSize              = 100
)

// checkSettledNetwork compares the commands' view of a healthy network with its processes, and runs one longer check.
func (w *world) checkSettledNetwork() {
	if w.waitForAgents(w.listHosts(false)); !w.sleep(monitorInterval) {
		return
	}
	operator := drawElement(w.random, w.operators...)
	w.checkStatus(operator, operator.directory)
	w.checkSettledArchiveCount()
	w.checkDamageIsRepaired(operator)
	drawElement(w.random, w.checkUpStopsNoNode, w.checkAttachment, w.checkSavedSnapshot, w.checkExports, w.checkOldReads)(w.random, operator)
}

// hasWholeHistory reports whether an archive node must have every block that a client has heard of.
func (w *world) hasWholeHistory() bool { return w.archiveCount > 0 && !w.mayLedgerCommandFail() }

// checkStatus requires that the status and the Prometheus targets of directory describe exactly the running nodes.
func (w *world) checkStatus(operator *computer, directory string) {
	var status networkStatus
	var groups []struct{ Targets []string }
	w.requireCommand(operator, "status", "--dir", directory).decodeOutput(&status)
	w.requireCommand(operator, "status", "--prometheus-targets", "--dir", directory).decodeOutput(&groups)
	var targets []string
	for _, group := range groups {
		targets = append(targets, group.Targets...)
	}
	for _, running := range w.listRunningNodes() {
		actual := running.node.GetStatus()
		if !slices.Contains(targets, running.config.APIAddress) || slices.Contains(targets, "") {
			w.fail("command", "the Prometheus targets are %q, expected %s and no empty one", targets, running.config.APIAddress)
		} else if !slices.ContainsFunc(status.Nodes, func(listed nodeStatus) bool {
			return listed.Name == actual.Name && listed.Detail != nil && listed.PID == actual.PID && listed.Archive == actual.Archive && listed.Release == actual.Release
		}) {
			w.fail("command", "the status in %s does not list %s with process %d, release %s and archive role %t", directory, actual.Name, actual.PID, actual.Release, actual.Archive)
		}
	}
}

// checkSettledArchiveCount fails if an episode has lowered the number of archive nodes, although any node could be a successor.
func (w *world) checkSettledArchiveCount() {
	if episode := w.getEpisode(); !episode.mayLackSuccessor && episode.destroyedDiskCount == 0 {
		if err := w.checkArchiveCount(episode.archiveCount); err != nil {
			w.fail("command", "%v", err)
		}
	}
}

// checkDamageIsRepaired requires that an archive node finds and repairs damage which no client reads.
func (w *world) checkDamageIsRepaired(operator *computer) {
	for _, archive := range filterSlice(w.listArchives(), func(other nodeDirectory) bool { return w.storeCount == 0 && w.isDamaged(other.getDataPath()) }) {
		if w.findProcess(archive.name).Machine != archive.machine.Machine { // Nothing writes to a superseded copy.
			continue
		}
		height := readLocked(w, w.chain.getHeight)
		var missing heights
		hasRunUp := false
		if !w.waitUntil(resumeTimeout, func() bool {
			archive.machine.ReadDisk(func() { missing = newHeights(1, height).Subtract(readIntactHeights(archive.getDataPath())) })
			// The archive node may find the damage after the remedies, and only `up` copies the blocks of a drained node.
			if !hasRunUp && len(w.subtractServedHeights(missing)) > 0 {
				hasRunUp = true
				w.requireCommand(operator, "up")
				return false
			}
			return readLocked(w, func() bool { return len(missing) == 0 || len(w.blocks.lost) > 0 })
		}) {
			w.fail("resume", "the disk of the archive node %s still lacks heights %s", archive.name, missing)
		}
	}
}

// subtractServedHeights leaves out the heights that are lost, or that the status of a running node lists.
func (w *world) subtractServedHeights(missing heights) heights {
	running := w.listRunningNodes()
	return readLocked(w, func() heights {
		for _, holder := range running {
			missing = missing.Subtract(holder.status.HistoryRanges)
		}
		return missing.Subtract(w.blocks.lost)
	})
}

// checkUpStopsNoNode permits a start, since only the other operator's directory may list a node whose files are gone.
func (w *world) checkUpStopsNoNode(random *rand.Rand, operator *computer) {
	earlier := w.listRunningNodes()
	finished := w.requireCommand(operator, drawElement(random, []string{"up"}, w.formatRecovery())...)
	for _, running := range earlier {
		if isClosed(running.Exited()) && w.hasWholeHistory() {
			w.fail("command", "%s has stopped %s on a healthy network", finished, running.config.Name)
		}
	}
	w.restoreHealth()
}

// networkSettings are those that every operator's directory must share.
type networkSettings struct {
	ArchiveCount   int    `json:"archive_count"`
	RetentionBytes int64  `json:"retention_bytes"`
	ClientAccounts string `json:"client_accounts"`
}

// checkAttachment requires that a new directory learns the settings and the nodes, and reuses no name.
func (w *world) checkAttachment(random *rand.Rand, operator *computer) {
	if w.hostCount == 0 {
		return
	}
	directory := w.attachNewDirectory(random, operator)
	w.checkStatus(operator, directory)
	stored, err := statefile.ReadJSON[struct {
		Settings struct {
			networkSettings
			NextNodeIndex int `json:"next_node_index"`
		}
	}](filepath.Join(directory, "network.json"))
	if w.ctx.Err() != nil || readLocked(w, func() bool { return w.hasLostDisk || w.episode.destroyedDiskCount > 0 }) {
		return
	}
	w.requireSuccess(err)
	actual := stored.Settings.networkSettings
	expected := networkSettings{w.archiveCount, readLocked(w, func() int64 { return w.configuredRetention }), clientAccountRange}
	if expected.RetentionBytes == 0 {
		expected.RetentionBytes = actual.RetentionBytes
	}
	if actual != expected {
		w.fail("command", "'attach' has stored the settings %+v, expected %+v", actual, expected)
	}
	for _, started := range readLocked(w, func() []*nodeProcess { return w.nodes }) {
		var index int
		if _, err := fmt.Sscanf(started.config.Name, "n%d", &index); err == nil && !started.isRestored && index >= stored.Settings.NextNodeIndex {
			w.fail("command", "after 'attach', the next name is n%d, although %s has run", stored.Settings.NextNodeIndex, started.config.Name)
		}
	}
}

func (w *world) attachNewDirectory(random *rand.Rand, operator *computer) (directory string) {
	directory = filepath.Join(operator.Root, fmt.Sprint("attached-", random.Uint32()))
	w.requireCommand(operator, append(w.formatAttachment(operator), "--dir", directory)...)
	return directory
}

// checkSavedSnapshot requires one of the last four snapshots of the chain, also if the path is a symbolic link.
func (w *world) checkSavedSnapshot(random *rand.Rand, operator *computer) {
	path := filepath.Join(operator.Root, fmt.Sprint(random.Uint32(), ".snapshot"))
	w.requireSuccess(errors.Join(os.WriteFile(path+".target", nil, 0o600), os.Symlink(path+".target", path)))
	height, epoch := readLocked(w, w.chain.getHeight), readLocked(w, w.chain.getEpoch)
	var saved struct {
		Height  uint64
		BlockID string `json:"block_id"`
	}
	finished := w.requireCommand(operator, "snapshot", "save", path)
	finished.decodeOutput(&saved)
	w.claimInEpoch("command", finished, epoch, saved.Height, func(c *referenceChain) error {
		if info, err := os.Stat(path + ".target"); err != nil || info.Size() == 0 {
			return errors.New("the link's target is empty")
		} else if saved.Height+5*w.snapshotInterval < height || c.getBlock(saved.Height).id != saved.BlockID {
			return fmt.Errorf("it has saved block %.8s at height %d, and the chain had reached height %d", saved.BlockID, saved.Height, height)
		}
		return nil
	})
}

// checkExports compares the transfers of some old blocks, and the balances below them, with the reference.
func (w *world) checkExports(random *rand.Rand, operator *computer) {
	height, epoch := readLocked(w, w.chain.getHeight), readLocked(w, w.chain.getEpoch)
	if !w.hasWholeHistory() || height == 0 {
		return
	}
	first, path := 1+random.Uint64N(height), filepath.Join(operator.Root, fmt.Sprint(random.Uint32(), ".csv"))
	last := min(height, first+streamLength)
	finished := w.requireCommand(operator, "ledger", "export", path, "--transfers", "--from-height", fmt.Sprint(first), "--height", fmt.Sprint(last))
	if w.ctx.Err() != nil {
		return
	}
	exported := filterSlice(w.readRows(path), func(row map[string]string) bool { return row["reason"] != client.ReasonNonceConflict })
	w.claimInEpoch("P5", finished, epoch, last, func(c *referenceChain) error {
		expectedCount := 0
		for _, decided := range c.outcomes {
			if first <= decided.height && decided.height <= last {
				expectedCount++
			}
		}
		if len(exported) != expectedCount {
			return fmt.Errorf("it has %d transfers, expected %d", len(exported), expectedCount)
		}
		return nil
	})
	if !readLocked(w, func() bool { return w.hasNewRules }) { // The commands cannot undo blocks of nextRuleVersion.
		w.checkExportedBalances(w.requireCommand(operator, "ledger", "export", path, "--height", fmt.Sprint(height-random.Uint64N(min(height, streamLength)))), path, epoch)
	}
}

func (w *world) checkOldReads(random *rand.Rand, _ *computer) {
	if running := w.listRunningNodes(); len(running) > 0 {
		w.readHistory(random, drawElement(random, running...))
	}
}

// readHistory requires that target serves concurrent streams of old blocks and a resent batch, without a retry.
func (w *world) readHistory(random *rand.Rand, target *nodeProcess) {
	height, answered := readLocked(w, w.chain.getHeight), readLocked(w, func() []*submission { return w.clients.answered })
	if !w.hasWholeHistory() || len(answered) == 0 || height <= w.depth {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, historyTimeout)
	defer cancel()
	api, streamCount := w.clients.connectNode(target), drawElement[uint64](random, 1, 1, 32)
	var readers errgroup.Group
	for range streamCount {
		first := 1 + random.Uint64N(height-w.depth)
		readers.Go(func() error {
			for block, err := range api.StreamBlocks(ctx, first, min(height-w.depth, first+streamLength/streamCount)) {
				if err != nil {
					return fmt.Errorf("one of %d streams, from height %d: %w", streamCount, first, err)
				}
				w.claimBlock(target, block)
			}
			return nil
		})
	}
	var batch []client.Transfer
	for _, sent := range shuffleSlice(random, answered)[:min(len(answered), resentBatchSize)] {
		batch = append(batch, sent.Transfer)
	}
	readers.Go(func() error {
		results, err := api.SubmitBatch(ctx, batch, historyTimeout)
		for index, result := range results {
			if !result.IsFinal() {
				return errors.Join(err, fmt.Errorf("the resent %+v is %q", batch[index].Payment, result.Status))
			}
			w.claimResult(target.config.Name, batch[index].Payment, result)
		}
		return err
	})
	if err := readers.Wait(); err != nil {
		w.fail("resume", "%s does not serve its history: %v", target.config.Name, err)
	}
}
