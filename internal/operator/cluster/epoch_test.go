package cluster

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
)

func TestRecreatedNodeLearnsTheEpochThatRelease2Reserved(t *testing.T) {
	t.Parallel()
	for name, hasLaterReservation := range map[string]bool{"latest reservation": false, "earlier reservation": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, err := New(filepath.Join(t.TempDir(), "network"))
			require.NoError(t, err)
			t.Cleanup(func() {
				_, err := network.Down(context.Background(), DownOptions{})
				require.NoError(t, err)
			})
			require.NoError(t, network.Create(t.Context(), UpOptions{NodeCount: 2, AccountCount: 10}))
			require.NoError(t, network.updateState(t.Context(), func(current *state) error {
				current.ReservedEpoch = 3
				return nil
			}))
			if hasLaterReservation {
				require.NoError(t, network.ReserveEpoch(t.Context(), 4))
			}
			require.NoError(t, os.RemoveAll(network.getPath("nodes", "n1")))
			_, err = network.Up(t.Context(), UpOptions{})
			require.NoError(t, err)

			genesis, err := network.GetGenesis()
			require.NoError(t, err)
			epochs, err := lineage.Open(nodeconfig.FormatMarkDirectory(network.getPath(host.GenesisDirectoryName), "n1"), "n1", genesis.Hash)
			require.NoError(t, err)
			require.EqualValues(t, 3, epochs.GetRecord().Epoch)
		})
	}
}
