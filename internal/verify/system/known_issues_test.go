package system

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/verify/system/machine"
)

// A node can drain after its log has accepted a block, and before its history has it. Deleting the newest segments gives that state.
func TestCopyFromADrainedNodeIncludesTheBlocksOfItsLog(t *testing.T) {
	t.Parallel()
	var violation error
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		defer w.exemptFromLatency()()
		leaver := w.listNodeDirectories()[1]
		w.requireCommand(w.operators[0], "drain", leaver.name)
		w.sleep(stopCheckDelay)
		paths, _ := filepath.Glob(filepath.Join(leaver.getDataPath(), "history", "*.ascending.*"))
		for _, path := range paths[max(0, len(paths)-2):] { // The last one may be empty.
			w.requireSuccess(os.Remove(path))
		}
		loggedHeight, _, err := store.ReadHead(leaver.getDataPath())
		w.requireSuccess(err)
		// 'up' copies the blocks up to the result of this task.
		head, err := observe.ReadHistoryHeadTask.Call(w.ctx, host.NewLocal(host.Options{RootDirectory: leaver.machine.directory}), observe.HeaderRequest{Name: leaver.name, Height: math.MaxUint64})
		if w.requireSuccess(err); head.Height < loggedHeight {
			violation = fmt.Errorf("the copy ends at height %d, and the log has accepted height %d", head.Height, loggedHeight)
		}
	}))
	knownissue.ExpectFailure(t, "drained-log-not-copied", violation)
}

func TestCloneDoesNotTakeTheAddressOfARunningNode(t *testing.T) {
	t.Parallel()
	var violation error
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		defer w.exemptFromLatency()()
		w.continueEpisode() // The clone exits.
		running, owner := w.listRunningNodes(), w.addComputer(manualMachinePrefix)
		original, peer, path := running[0].config, running[1], filepath.Join(owner.directory, "node.json")
		clone := nodeconfig.Config{
			Name: original.Name, Site: original.Site, GenesisHash: original.GenesisHash, CredentialFile: filepath.Join(w.operators[0].directory, "credential.pem"),
			DataDirectory: filepath.Join(owner.directory, "data"), GenesisDirectory: filepath.Join(owner.directory, "genesis"),
			PeerAddress: fmt.Sprint(owner.GetIP(), ":9000"), APIAddress: fmt.Sprint(owner.GetIP(), ":9001"), BootstrapAddresses: []string{peer.config.PeerAddress},
		}
		w.requireSuccess(statefile.WriteJSON(vfs.OS{}, path, clone))
		started := owner.Start(machine.Command{Arguments: []string{getBinaryPath(owner, defaultRelease), "node", "--config", path}})
		for deadline := time.Now().Add(settleTimeout); !isClosed(started.Exited()) && time.Now().Before(deadline) && w.sleep(time.Millisecond); {
			members, _, _ := peer.node.ListMembers() // A peer that does not serve lists none.
			for _, member := range members {
				if member.PeerAddress == clone.PeerAddress {
					violation = fmt.Errorf("%s sends the packets for %s to its clone", peer.config.Name, original.Name)
				}
			}
		}
		w.restoreHealth()
	}))
	knownissue.ExpectFailure(t, "clone-takes-address", violation)
}
