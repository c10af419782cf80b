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
