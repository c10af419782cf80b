package audit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/verify/finding"
)

// Only n4 stores height 1, which would make it the first source.
func TestReferenceChainOmitsBlocksOfAnEarlierEpoch(t *testing.T) {
	n := newHealthyNetwork(t)
	for _, node := range n.nodes[:4] {
		node.epoch, node.historyFrom = new(uint32(1)), 2
	}
	stalled := forkNode(n)
	stalled.epoch, stalled.health = new(uint32(0)), client.HealthStalled
	report := n.runAudit()
	checkVerdict(t, report, agreement, finding.Fail, "n4 has forked")
	require.NotContains(t, report.Format(), "n0 has forked")
}

func TestReferenceChainOmitsBlocksBelowTheAnnouncedEpoch(t *testing.T) {
	n := newHealthyNetwork(t)
	for _, node := range n.nodes[:4] {
		node.isDown = true
	}
	stalled := forkNode(n)
	n.announcedEpoch, stalled.epoch, stalled.health = 1, new(uint32(0)), client.HealthStalled
	report := n.runAudit()
	require.Equal(t, finding.Unchecked, report.Verdict, report.Format())
}

func TestAuditUsesTheEpochOfEarlierAnswers(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "network")
	network, err := apply.NewExecutor(directory)
	require.NoError(t, err)
	require.NoError(t, cluster.Create(t.Context(), network, cluster.UpOptions{NodeCount: 1, AccountCount: 10}))
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "leases"), 0o700))
	record := map[string]any{"version": 1, "genesis_hash": genesis.Hash, "answered_height": 5, "answer_epoch": 2}
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(directory, "leases", "height.json"), record))

	auditor, err := newAuditor(clusterNetwork{Executor: network}, Options{}, t.Logf)
	require.NoError(t, err)
	defer auditor.releaseResources()
	require.EqualValues(t, 2, auditor.announcedEpoch)
}
