package scenario

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

func TestGeneratedLoadExcludesTheCustomersOfTheBalancesFile(t *testing.T) {
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	t.Parallel()
	directory := t.TempDir()
	scenarioPath := filepath.Join(directory, "scenario.yaml")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "opening.csv"), []byte("account,balance,name\n0,9,\n1,9,Alice\n2,9,\n"), 0o600))
	require.NoError(t, os.WriteFile(scenarioPath, []byte("network: {nodes: 1, balances: opening.csv}\nload: {rate: 50}\ntimeline: [{wait: 1s}]\n"), 0o600))
	scenario, err := ReadFile(scenarioPath, Overrides{})
	require.NoError(t, err)
	network, err := apply.NewExecutor(filepath.Join(directory, "network"))
	require.NoError(t, err)
	network.ReportProgress = t.Logf
	r := &rehearsal{Scenario: *scenario, network: network, outputDirectory: directory}
	t.Cleanup(func() { assert.NoError(t, r.deleteNetwork(context.Background(), true)) })
	require.NoError(t, r.startNetwork(t.Context()))
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	blocks, err := ledger.ListAccountBlocks(t.Context(), nil)
	require.NoError(t, err)
	require.True(t, blocks[0].Contains(0))
	require.False(t, blocks[0].Contains(1))
	require.True(t, blocks[0].Contains(3), "a spare account")
}
