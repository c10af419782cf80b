package cluster

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestDeleteKeepsTheUsersFilesInTheNetworksSubdirectories(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	addMockRelease(t, network, "v2")
	expected := []string{"genesis/balances.csv", "leases/contract.pdf", "nodes/n0.backup/record.json", "releases/notes.txt", "releases/old/snownet", "snapshots/monday.snapshot"}
	for _, name := range append([]string{"leases/height.json", "leases/" + strings.Repeat("A", 26) + ".pending", "genesis/.accounts.bin123"}, expected...) {
		require.NoError(t, statefile.Write(vfs.OS{}, network.GetPath(name), nil))
	}
	_, err := Down(t.Context(), network, DownOptions{Delete: true})
	require.NoError(t, err)
	var remaining []string
	require.NoError(t, fs.WalkDir(os.DirFS(network.GetDirectory()), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			remaining = append(remaining, path)
		}
		return err
	}))
	require.Equal(t, expected, remaining)
}

func TestCreationReplacesNoFileOfTheUser(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"settings.json", "operator.json", "genesis/genesis.json", "genesis/accounts.bin", "releases/default"} {
		network := newNetwork(t)
		require.NoError(t, statefile.Write(vfs.OS{}, network.GetPath(name), []byte("{}")))
		requireErrorText(t, Create(t.Context(), network, UpOptions{NodeCount: 1, AccountCount: 10}), filepath.Base(name))
		contents, err := os.ReadFile(network.GetPath(name))
		require.NoError(t, err)
		require.Equal(t, "{}", string(contents))
	}
}

func TestHostRemovalKeepsTheGenesisOfAnOperatorInTheSameDirectory(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	kept := startAgent(t, network, host.Options{})
	shared := &testAgent{address: "127.0.0.1:0", options: host.Options{RootDirectory: network.GetDirectory(), CredentialFile: kept.options.CredentialFile}}
	shared.serve(t)
	t.Cleanup(func() {
		shared.stop()
		require.NoError(t, network.Local.Uninstall(context.Background()))
	})
	startOnAgents(t, network, 2, kept, shared)
	_, err := RemoveHosts(t.Context(), network, []string{shared.address}, false)
	require.NoError(t, err)
	require.False(t, network.Local.HasNodes())
	names, err := Add(t.Context(), network, AddOptions{})
	requireNames(t, names, err, "n2")
}
