package generate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/store"
)

var testOptions = Options{TransferCount: 200, BlockTransfers: 20}

func newTestNetwork(t *testing.T) (*apply.Executor, cluster.UpOptions) {
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	executable := filepath.Join(t.TempDir(), "snownet") // No node starts.
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\n"), 0o700))
	parameters := buildTestParameters()
	parameters.Verify = chain.VerifyBudgeted // Otherwise its signature budget is refused.
	return network, cluster.UpOptions{NodeCount: 3, AccountCount: 20, Parameters: parameters, Executable: executable}
}

func checkNodes(t *testing.T, network *apply.Executor, report *preload.Report) {
	nodes, err := network.ListNodes()
	require.NoError(t, err)
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	for index, node := range nodes {
		if _, id, err := store.ReadHead(node.DataDirectory); id != report.BlockID {
			t.Fatalf("%s has head %s, %v; expected %s", node.Name, id, err, report.BlockID)
		}
		require.NoError(t, store.Use(node.DataDirectory, store.Options{}, func(opened *store.Store) error {
			hasHistory := opened.History.GetNewestRange() == interval.Range{First: 1, Last: report.Height}
			if hasHistory != node.Archive || opened.GetIdentity() != genesis.Validators[index].ID {
				t.Errorf("%s has history %v and key %s", node.Name, opened.History.ListRanges(), opened.GetIdentity())
			}
			return nil
		}))
	}
}

func TestEveryNodeGetsTheHeadAndArchivesTheHistory(t *testing.T) {
	network, upOptions := newTestNetwork(t)
	report, err := CreateNetwork(t.Context(), network, upOptions, testOptions)
	require.NoError(t, err)
	checkNodes(t, network, report)
	if _, err := CreateNetwork(t.Context(), network, upOptions, testOptions); err == nil || !strings.Contains(err.Error(), "already holds") {
		t.Fatalf("a second call returned %v, expected a refusal", err)
	}
}

func TestArchivesOfOneHostShareNoFile(t *testing.T) {
	network, upOptions := newTestNetwork(t)
	upOptions.ArchiveCount = new(3)
	require.NoError(t, cluster.Create(t.Context(), network, upOptions))
	nodes, head := stageTestChain(t, network)
	// A real segment is sealed only after 32 MiB. The installation does not read the contents.
	const segmentPath = "history/0000000001000000.ascending.sealed"
	require.NoError(t, os.WriteFile(filepath.Join(network.GetDirectory(), "genesis", "generate.tmp", segmentPath), []byte("intact"), 0o600))
	_, err := preload.InstallChain(t.Context(), network, head, nodes[0], nodes)
	require.NoError(t, err)
	for _, node := range nodes {
		contents, err := os.ReadFile(filepath.Join(node.DataDirectory, segmentPath))
		require.NoError(t, err)
		require.Equal(t, "intact", string(contents), node.Name)
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, segmentPath), []byte("damaged"), 0o600))
	}
}

func stageTestChain(t *testing.T, network *apply.Executor) ([]inventory.Node, preload.Head) {
	nodes, err := network.ListNodes()
	require.NoError(t, err)
	local, err := network.ConnectHost(inventory.LocalHost)
	require.NoError(t, err)
	seed, err := network.GetAccountSeed()
	require.NoError(t, err)
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	transfers, closeStream := openTransferStream(t.Context(), genesis, keys.NewSigner(seed, genesis.Hash), testOptions)
	defer closeStream()
	staged, err := stageTask.Call(t.Context(), local, stageRequest{nodes[0].Name, testOptions}, transfers)
	require.NoError(t, err)
	return nodes, staged.Head
}

func TestInterruptedInstallationIsFinished(t *testing.T) {
	network, upOptions := newTestNetwork(t)
	require.NoError(t, cluster.Create(t.Context(), network, upOptions))
	nodes, head := stageTestChain(t, network)
	expected, err := preload.InstallChain(t.Context(), network, head, nodes[0], nil)
	require.NoError(t, err)
	_, err = CreateNetwork(t.Context(), network, upOptions, Options{TransferCount: 1, BlockTransfers: 1})
	require.NoError(t, err)
	checkNodes(t, network, expected)
}

func TestNetworkThatHasRunIsRefused(t *testing.T) {
	network, upOptions := newTestNetwork(t)
	require.NoError(t, cluster.Create(t.Context(), network, upOptions))
	require.NoError(t, network.RecordEvent(events.Event{Action: events.Start, Nodes: []string{"n0"}}))
	if _, err := CreateNetwork(t.Context(), network, upOptions, testOptions); err == nil || !strings.Contains(err.Error(), "already run") {
		t.Fatalf("error is %v, expected a refusal", err)
	}
}
