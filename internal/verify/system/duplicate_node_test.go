package system

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/verify/system/machine"
)

func TestCloneDoesNotTakeTheAddressOfARunningNode(t *testing.T) {
	t.Parallel()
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
					w.fail("address", "%s sends the packets for %s to its clone", peer.config.Name, original.Name)
				}
			}
		}
		if !isClosed(started.Exited()) {
			w.fail("address", "the clone of %s still runs after %s", original.Name, settleTimeout)
		}
		w.restoreHealth()
	}))
}
