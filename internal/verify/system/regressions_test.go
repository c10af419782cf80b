package system

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

func TestDrainFinishesAPromotionThatACrashHasInterrupted(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		defer w.exemptFromLatency()()
		for _, host := range w.listHosts(false) {
			findAgent(host).CrashAfter(0, false, func(_ vfs.Operation, path string) bool { return filepath.Base(path) == "control.json" })
		}
		drain := append([]string{"drain"}, listNames(w.listArchives())...)
		if w.startCommand(w.operators[0], drain...).wait() {
			w.fail("the test's own setup", "no agent has crashed")
		}
		for _, host := range w.listHosts(false) {
			w.waitForAgents([]*computer{host})
			findAgent(host).CrashAfter(0, false, nil)
		}
		w.sleep(stopCheckDelay)
		w.requireCommand(w.operators[0], drain...)
	}))
}

// The node has crashed and cannot start when the fault begins. No command has stopped it, so it runs again afterwards.
func TestTimedKillEndsOnANodeWhoseStartHasFailed(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		w.runEpisode([]action{{name: "kill", run: func(w *world, _ *rand.Rand) {
			target := w.listNodeDirectories()[1]
			remount := w.unmount(target.machine, target.getDataPath())
			w.sleep(stopCheckDelay)
			time.AfterFunc(time.Second, remount)
			w.requireCommand(w.operators[0], "fault", "kill", target.name, "--for=3s")
		}}})
	}))
}

func TestCopiedNodesDoNotWaitForANodeThatAnotherDirectoryHasDrained(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		defer w.exemptFromLatency()()
		w.runEpisode([]action{{name: "copy", run: func(w *world, _ *rand.Rand) {
			w.requireCommand(w.operators[1], "drain", w.listNodeDirectories()[1].name)
			w.requireCommand(w.operators[0], "down")
			for _, host := range w.listHosts(false) {
				host.CutPower()
				w.restoreImage(w.takeImageOf(host), "")
			}
			w.waitForAgents(w.listHosts(false))
			w.sleep(stopCheckDelay)
			w.requireCommand(w.operators[0], "up", "--timeout=30s")
		}}})
	}))
}

// The layout stores a snapshot every few seconds, and a node keeps four.
func TestSnapshotIsSavedBesideAPausedAgent(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) { l.depth, l.snapshotInterval, l.transferInterval = 8, 24, 30*time.Millisecond }, func(w *world) {
		w.sleep(10 * time.Second)
		for _, host := range w.listHosts(false)[1:] {
			agent := findAgent(host)
			agent.Signal(syscall.SIGSTOP)
			w.checkSavedSnapshot(w.random, w.operators[0])
			agent.Signal(syscall.SIGCONT)
		}
	}))
}

func TestDrainCountsNoArchiveNodeThatAnotherDirectoryHasDrained(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) { l.siteCount = 1 }, func(w *world) {
		defer w.exemptFromLatency()()
		archives := w.listArchives()
		w.requireCommand(w.operators[1], "drain", archives[0].name)
		agent := findAgent(archives[0].machine)
		agent.Signal(syscall.SIGSTOP)
		w.requireCommand(w.operators[0], "drain", archives[1].name)
		agent.Signal(syscall.SIGCONT)
		w.requireSuccess(w.checkArchiveCount(len(archives)))
	}))
}

// The delays span the moment at which 'recover' records its own stop on the hosts.
func TestDownCancelsARecoveryThatIsStoppingTheNodes(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) { l.siteCount, l.linkDelay = 2, 10*time.Millisecond }, func(w *world) {
		defer w.exemptFromLatency()()
		w.changeEpisode(func(e *episodeState) { e.hasRecovery, e.actionCount = true, 2 })
		for delay := 20 * time.Millisecond; delay < 300*time.Millisecond; delay += 40 * time.Millisecond {
			recovery := w.startCommand(w.operators[1], w.formatRecovery("--force")...)
			w.sleep(delay)
			w.requireCommand(w.operators[0], "down")
			recovery.wait()
			w.requireSuccess(w.checkProcesses("no node", func(*nodeProcess) bool { return false }))
			w.requireCommand(w.operators[0], "up", "--timeout=30s")
		}
	}))
}

// With crashingChurnSeed, the first action of a churn on the layout of agentSeed is a crash.
const crashingChurnSeed = "1"

// The agent is down between the kill and the start.
func TestChurnFailsIfAnAbandonedActionLeavesItsNodeStopped(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		defer w.exemptFromLatency()()
		w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand, e.actionCount = true, 2 })
		running := w.listRunningNodes()
		churn := w.startCommand(w.operators[0], "churn", "--rate=0.01", "--duration=20s", "--seed="+crashingChurnSeed)
		var stopped []*nodeProcess
		if !w.waitUntil(settleTimeout, func() bool {
			stopped = filterSlice(running, func(target *nodeProcess) bool { return isClosed(target.Exited()) })
			return len(stopped) > 0
		}) {
			w.fail("the test's own setup", "%s has stopped no node", churn)
			return
		}
		w.sleep(time.Second) // The agent answers the request for the kill.
		host := filterSlice(w.listHosts(false), func(host *computer) bool { return host.Machine == stopped[0].Machine })[0]
		host.heldOffCount.Add(1)
		findAgent(host).Signal(killSignal)
		w.sleep(5 * time.Second)
		host.heldOffCount.Add(-1)
		if name := stopped[0].config.Name; churn.wait() || !strings.Contains(churn.getErrorText(), "abandoned actions on "+name) {
			w.fail("command", "%s has left %s stopped, but its error is %q", churn, name, churn.getErrorText())
		}
		w.requireCommand(w.operators[0], "up", "--timeout=30s")
	}))
}

// storedEpochPattern matches the block ID and the height of a later epoch that only a store holds, and a refused recovery can keep.
var storedEpochPattern = regexp.MustCompile(`(?m)([0-9a-f]{64}) +height (\d+), epoch [1-9]\d*, on file://\S+$`)

func (w *world) requireWipe(directories ...nodeDirectory) {
	defer w.noteWipe(directories...)()
	w.requireCommand(w.operators[0], append([]string{"fault", "wipe"}, listNames(directories)...)...)
}

// A recovery drops a drained node's last blocks. Then every disk of the new epoch is lost, and only the store has its blocks.
func TestRecoveryDoesNotReturnToABranchThatAStoredEpochHasDropped(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) { l.archiveCount, l.storeCount, l.logSegmentBytes = 1, 1, 8<<10 }, func(w *world) {
		w.resetEpisode(2)
		defer w.exemptFromLatency()()
		operator, archive := w.operators[0], w.listArchives()[0]
		others := filterSlice(w.listNodeDirectories(), func(other nodeDirectory) bool { return other != archive })
		leaver := others[0]
		w.continueEpisode()
		w.requireCommand(operator, "fault", "kill", archive.name)
		w.sleep(2 * time.Second)
		w.requireCommand(operator, "drain", leaver.name)
		w.requireWipe(others[1:]...)
		remount := w.unmount(leaver.machine, leaver.getDataPath())
		w.recoverWithoutUnreadDisks(operator, nil)
		remount()
		w.sleep(time.Minute)
		w.requireCommand(operator, "down")
		storePath := filepath.Join(w.directory, "store0")
		w.requireSuccess(os.Rename(storePath, storePath+".unmounted"))
		if refused, hasSucceeded := w.recoverWithoutUnreadDisks(operator, nil); hasSucceeded || strings.Contains(refused.getErrorText(), "--keep") {
			w.fail("P1", "%s has offered a choice without the store's branches: %s", refused, refused.getErrorText())
		}
		w.requireSuccess(os.Rename(storePath+".unmounted", storePath))
		w.requireWipe(w.listNodeDirectories()...)
		recovery, hasSucceeded := w.recoverWithoutUnreadDisks(operator, nil)
		stored := storedEpochPattern.FindStringSubmatch(recovery.getErrorText())
		if hasSucceeded || stored == nil {
			w.fail("P1", "%s has not offered the stored branch: %s", recovery, recovery.getErrorText())
			return
		}
		var plan struct {
			SurvivingHeight uint64 `json:"surviving_height"`
			Forked          []string
		}
		w.requireCommand(operator, w.formatRecovery("--keep", stored[1])...).decodeOutput(&plan)
		if fmt.Sprint(plan.SurvivingHeight) != stored[2] {
			w.fail("P1", "the kept chain ends at height %d, expected %s", plan.SurvivingHeight, stored[2])
		} else if len(plan.Forked) > 0 {
			w.fail("command", "the refused recovery has given the abandoned branch to %v", plan.Forked)
		}
		w.cancel()
	}))
}

// As above, but an active node has the dropped blocks. A search for validators would give them to the empty disks.
func TestRecoveryChecksTheStoresBeforeItContactsPeers(t *testing.T) {
	errorText, startCount := recoverBesideAbandonedBranch(t, func(*world) {})
	require.Regexp(t, storedEpochPattern, errorText)
	require.Zero(t, startCount)
}

// recoverBesideAbandonedBranch runs a recovery that must fail, just after startFault. It returns the error and the number of nodes that it started.
func recoverBesideAbandonedBranch(t *testing.T, startFault func(*world)) (errorText string, startCount int) {
	t.Parallel()
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) { l.archiveCount, l.storeCount, l.logSegmentBytes = 1, 1, 8<<10 }, func(w *world) {
		w.resetEpisode(2)
		defer w.exemptFromLatency()()
		operator, archive := w.operators[0], w.listArchives()[0]
		others := filterSlice(w.listNodeDirectories(), func(other nodeDirectory) bool { return other != archive })
		holder := others[0]
		w.continueEpisode()
		w.requireCommand(operator, "fault", "kill", archive.name)
		w.sleep(2 * time.Second)
		w.requireCommand(operator, "fault", "kill", holder.name)
		w.requireWipe(others[1:]...)
		remount := w.unmount(holder.machine, holder.getDataPath())
		w.recoverWithoutUnreadDisks(operator, nil)
		w.sleep(time.Minute)
		w.requireCommand(operator, "down")
		remount()
		w.requireWipe(filterSlice(w.listNodeDirectories(), func(other nodeDirectory) bool { return other.name != holder.name })...)
		countStarts := func() int { return readLocked(w, func() int { return len(w.nodes) }) }
		earlierCount := countStarts()
		startFault(w)
		refused, hasSucceeded := w.recoverWithoutUnreadDisks(operator, nil)
		if errorText, startCount = refused.getErrorText(), countStarts()-earlierCount; hasSucceeded {
			w.fail("P1", "%s has not offered the stored branch", refused)
		}
		w.cancel()
	}))
	return errorText, startCount
}

func TestRecoveryKeepsAStoredBlockOnTheOnlyDisk(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) {
		l.siteCount, l.nodeCount, l.archiveCount, l.storeCount, l.logSegmentBytes = 1, 1, 1, 1, 8<<10
	}, func(w *world) {
		w.resetEpisode(2)
		defer w.exemptFromLatency()()
		w.sleep(time.Minute)
		w.requireCommand(w.operators[0], "down")
		w.requireWipe(w.listNodeDirectories()...)
		listing, err := history.ListStoreObjects(w.ctx, "file://"+filepath.Join(w.directory, "store0"), "")
		if err != nil || len(listing.Objects) == 0 {
			w.fail("the test's own setup", "the store has no object: %v", err)
			return
		}
		newest := slices.MaxFunc(listing.Objects, func(a, b history.BlockObject) int { return cmp.Compare(a.Heights.Last, b.Heights.Last) })
		var plan struct {
			SurvivingHeight uint64 `json:"surviving_height"`
		}
		w.requireCommand(w.operators[0], w.formatRecovery("--keep", newest.BlockID.String())...).decodeOutput(&plan)
		if plan.SurvivingHeight != newest.Heights.Last {
			w.fail("P1", "the kept chain ends at height %d, expected %d", plan.SurvivingHeight, newest.Heights.Last)
		}
		w.cancel()
	}))
}

func TestRecoveryTakesNoLockedDiskForLost(t *testing.T) {
	t.Parallel()
	require.Nil(t, runEmptyWorld(t, agentSeed, func(w *world) {
		w.createNetwork()
		operator := w.operators[0]
		w.requireCommand(operator, "down")
		w.sleep(time.Second)
		for _, directory := range w.listNodeDirectories() {
			opened, err := store.Open(directory.getDataPath(), store.Options{Files: vfs.OS{}, Archive: true})
			if w.requireSuccess(err); err != nil {
				return
			}
			defer func() { w.requireSuccess(opened.Close()) }()
		}
		refused := w.startCommand(operator, w.formatRecovery()...)
		if refused.wait() || strings.Contains(refused.getErrorText(), "restore") || !strings.Contains(refused.getErrorText(), "may be intact") {
			w.fail("REC2", "%s has taken the locked disks for lost: %s", refused, refused.getErrorText())
		}
	}))
}
