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
	require.NoError(t, drainUnseenNode(t, func(w *world, added nodeDirectory) func() { return w.unmount(added.machine, added.path) }))
}

func TestDrainOfANodeOnADeadHostThatAnotherDirectoryHasAdded(t *testing.T) {
	violation := drainUnseenNode(t, func(w *world, added nodeDirectory) func() {
		added.machine.heldOffCount.Add(1)
		added.machine.CutPower()
		return func() { added.machine.heldOffCount.Add(-1) }
	})
	if knownissue.ExpectFailure(t, "unseen-node-cannot-be-drained", violation); violation != nil {
		require.ErrorContains(t, violation, "there is no node")
	}
}

// drainUnseenNode returns the error of a second directory's drain of a new node, which has been evicted after startFault.
func drainUnseenNode(t *testing.T, startFault func(*world, nodeDirectory) (endFault func())) (violation error) {
	t.Parallel()
	require.Nil(t, runWorldWithLayout(t, agentSeed, func(l *layout) { l.evictionTimeout = 5 * time.Second }, func(w *world) {
		w.resetEpisode(1)
		defer w.exemptFromLatency()()
		w.addHost(w.random)
		w.sleep(time.Second)
		for _, operator := range w.operators {
			w.requireCommand(operator, "up", "--hosts", w.writeHostsFile(operator))
		}
		earlierNames := listNames(w.listNodeDirectories())
		w.requireCommand(w.operators[0], "add")
		added := filterSlice(w.listNodeDirectories(), func(directory nodeDirectory) bool { return !slices.Contains(earlierNames, directory.name) })[0]
		defer w.disturbMachine(added.machine)()
		defer startFault(w, added)()
		w.sleep(3 * w.evictionTimeout) // Until its eviction, the roster names the node.
		if drain := w.startCommand(w.operators[1], "drain", added.name, toleranceTimeout); !drain.wait() {
			violation = errors.New(drain.getErrorText())
			w.requireCommand(w.operators[0], "drain", added.name, toleranceTimeout)
		}
	}))
	return violation
}
