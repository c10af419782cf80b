package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/store"
)

func TestDataDirectoryWithoutARecordIsKept(t *testing.T) {
	for name, isLinked := range map[string]bool{"directory": false, "link": true} {
		t.Run(name, func(t *testing.T) {
			local := newInstalledHost(t, Options{})
			dataDirectory, savedDirectory := local.getPath(nodesDirectoryName, "n0", dataDirectoryName), filepath.Join(t.TempDir(), "saved")
			require.NoError(t, store.Use(savedDirectory, store.Options{InitialID: 7}, func(opened *store.Store) error {
				return opened.History.Append(chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Proposer: 7, Height: 1}, nil, nil)})
			}))
			require.NoError(t, os.MkdirAll(filepath.Dir(dataDirectory), 0o700))
			restoreDirectory := os.Rename
			if isLinked {
				restoreDirectory = os.Symlink
			}
			require.NoError(t, restoreDirectory(savedDirectory, dataDirectory))

			require.ErrorContains(t, local.UninstallDrained(t.Context(), UninstallConditions{}), "holds blocks")
			_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease, GenesisID: 8}}})
			require.ErrorContains(t, err, "holds blocks")
			_, err = createNodes(t, local, "n0")
			require.NoError(t, err)
			_, err = store.ReadAcceptedHeader(dataDirectory, 1)
			require.NoError(t, err)
		})
	}
}

func TestInterruptedCreationOfAGenesisValidatorIsRepeated(t *testing.T) {
	local := newInstalledHost(t, Options{})
	require.NoError(t, store.CreateIdentity(local.getPath(nodesDirectoryName, "n0", dataDirectoryName), 7))
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease, GenesisID: 7}}})
	require.NoError(t, err)
}
