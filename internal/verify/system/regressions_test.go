package system

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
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
