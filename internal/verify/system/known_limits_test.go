package system

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/vfs"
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

func TestTimedFaultEndsSoonAfterASignalAlthoughTheEventLogIsLocked(t *testing.T) {
	const exitLimit = 15 * time.Second
	var violation error
	require.Nil(t, runEmptyWorld(t, agentSeed, func(w *world) {
		w.createNetwork()
		operator := w.operators[0]
		lock, err := vfs.OS{}.Lock(filepath.Join(operator.directory, "events.lock"))
		for attempt := 0; errors.Is(err, vfs.ErrLocked) && attempt < 100 && w.sleep(time.Millisecond); attempt++ {
			lock, err = vfs.OS{}.Lock(filepath.Join(operator.directory, "events.lock"))
		}
		if w.requireSuccess(err); err != nil {
			return
		}
		started := w.startCommand(operator, "fault", "pause", "n1", "--for", "1m")
		w.sleep(2 * time.Second)
		started.Signal(syscall.SIGTERM)
		if !w.waitUntil(exitLimit, func() bool { return started.GetState() == process.Exited }) {
			violation = fmt.Errorf("%s has not ended %s after the signal", started, exitLimit)
		}
		w.requireSuccess(lock.Close())
		started.wait()
	}))
	knownissue.ExpectFailure(t, "held-lock-delays-exit", violation)
}

func TestRecoveryStartsNoNodeWhileAStoreCannotBeListed(t *testing.T) {
	errorText, startCount := recoverBesideAbandonedBranch(t, func(w *world) {
		storePath := filepath.Join(w.directory, "store0")
		w.requireSuccess(os.Rename(storePath, storePath+".volume"))
	})
	require.Contains(t, errorText, "cannot be listed")
	var violation error
	if startCount > 0 {
		violation = fmt.Errorf("the recovery has started %d nodes beside the abandoned branch, expected 0", startCount)
	}
	knownissue.ExpectFailure(t, "failed-store-spreads-abandoned-branch", violation)
}
