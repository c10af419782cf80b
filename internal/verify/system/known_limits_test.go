package system

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

func TestDrainOfAnUnmountedNodeThatAnotherDirectoryHasAdded(t *testing.T) {
	t.Parallel()
	var violation error
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) { l.evictionTimeout = 5 * time.Second }, func(w *world) {
		w.resetEpisode(1)
		defer w.exemptFromLatency()()
		earlierNames := listNames(w.listNodeDirectories())
		w.requireCommand(w.operators[0], "add")
		added := filterSlice(w.listNodeDirectories(), func(directory nodeDirectory) bool { return !slices.Contains(earlierNames, directory.name) })[0]
		defer w.disturbMachine(added.machine)()
		defer w.unmount(added.machine, added.path)()
		w.sleep(3 * w.evictionTimeout) // Until its eviction, the roster names the node.
		if drain := w.startCommand(w.operators[1], "drain", added.name, toleranceTimeout); !drain.wait() {
			violation = errors.New(drain.getErrorText())
			w.requireCommand(w.operators[0], "drain", added.name, toleranceTimeout)
		}
	}))
	if knownissue.ExpectFailure(t, "unseen-node-cannot-be-drained", violation); violation != nil {
		require.ErrorContains(t, violation, "there is no node")
	}
}

func TestHostRemovalWhileAllOtherHostsAreOffReachesAnotherDirectory(t *testing.T) {
	t.Parallel()
	var violation error
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		w.resetEpisode(2)
		defer w.exemptFromLatency()()
		others, removed := w.listHosts(false), w.addHost(w.random)
		w.sleep(time.Second)
		for _, operator := range w.operators {
			w.requireCommand(operator, "up", "--hosts", w.writeHostsFile(operator))
		}
		for _, host := range others {
			host.heldOffCount.Add(1)
			host.CutPower()
		}
		w.requireCommand(w.operators[1], "host", "remove", removed.getAgentAddress())
		removed.isListed.Store(false)
		w.retireHost(removed)
		for _, host := range others {
			host.heldOffCount.Add(-1)
		}
		w.waitForAgents(others)
		w.sleep(stopCheckDelay)
		w.startCommand(w.operators[0], "status").wait()
		if w.isHostRecorded(w.operators[0], removed) {
			violation = errors.New("the other directory still lists the removed host")
		}
		w.requireCommand(w.operators[1], "up")
		w.requireCommand(w.operators[0], "status")
		if w.isHostRecorded(w.operators[0], removed) {
			w.fail("command", "'up' has not published the removal of %s", removed.getAgentAddress())
		}
	}))
	knownissue.ExpectFailure(t, "host-removal-not-published", violation)
}
