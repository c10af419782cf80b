package recovery

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestDrainedNodeOnASilentHostIsAnUnreadDisk(t *testing.T) {
	guard, _ := buildSituation("w")
	guard.SilentHosts = map[string]string{"far:7400": "connection refused"}
	guard.Nodes = append(guard.Nodes, inventory.NodeStatus{Node: inventory.Node{Name: "n1", Host: "far:7400", State: inventory.Drained}})
	holders := guard.listDiskHolders()
	require.Equal(t, []string{"n0", "n1"}, inventory.ListNames(holders))
	require.True(t, holders[1].HostUnreachable)

	guard.destroyedNodes = []string{"n1"}
	require.Equal(t, []string{"n0"}, inventory.ListNames(guard.listDiskHolders()))
}

func TestNoStartFromTheGenesisBesideASilentHost(t *testing.T) {
	guard, plan := buildSituation("ww")
	guard.SilentHosts = map[string]string{"far:7400": "connection refused"}
	r := recoverer{guard: guard, report: &Report{Plan: plan}}
	require.NoError(t, r.checkNoDiskIsUnread())
	plan.isFromGenesis = true
	require.ErrorIs(t, r.checkNoDiskIsUnread(), ErrNoSurvivors)
	require.NoError(t, r.guard.resolveDestroyed([]string{"far"}))
	require.NoError(t, r.checkNoDiskIsUnread())
}

func TestNoEpochStartsAfterAHostHasFailedDuringTheRecovery(t *testing.T) {
	guard, plan := buildSituation("iwwu")
	r := recoverer{guard: guard, report: &Report{Plan: plan}}
	r.noteSurveyFailure(guard.Nodes[3].Node, io.EOF)
	require.NoError(t, r.checkNoSurveyWasInterrupted(), "the host has never answered")
	r.answeredHosts = []string{guard.Nodes[3].Host}
	r.noteSurveyFailure(guard.Nodes[3].Node, io.EOF)
	require.ErrorContains(t, r.checkRunningNodes(t.Context()), "the host of n3 failed during the recovery")
	r.guard.destroyedNodes = []string{"n3"}
	require.NoError(t, r.checkNoSurveyWasInterrupted())
}

func TestNodeWithAnUnmountedDiskRecordsTheEpoch(t *testing.T) {
	rootDirectory := t.TempDir()
	local := host.NewLocal(host.Options{RootDirectory: rootDirectory})
	require.NoError(t, local.Install(t.Context(), host.Installation{Genesis: newTestNetwork(t, 1).genesis.Bytes()}))
	nodeDirectory := filepath.Join(rootDirectory, "nodes", "n0")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Join(nodeDirectory, "data"), 0o700),
		statefile.WriteJSON(vfs.OS{}, filepath.Join(nodeDirectory, "record.json"), map[string]any{"version": 1, "name": "n0", "instance": chain.NewInstanceID()})))
	require.ErrorContains(t, local.RunWhileStopped(t.Context(), "n0", func(host.StoppedDisk) error { return nil }), "may be unmounted")

	_, err := announceTask.Call(t.Context(), local, announcement{Name: "n0", Start: lineage.Start{Epoch: 1, Height: 5}})
	require.NoError(t, err)
	epochs, err := local.OpenLineage("n0")
	require.NoError(t, err)
	require.EqualValues(t, 1, epochs.GetRecord().Epoch)
}

func TestNoEpochStartsBesideADestroyedQuorumWithUnreadableRecords(t *testing.T) {
	guard, plan := buildSituation("iiwwww")
	guard.destroyedNodes = []string{"n2", "n3", "n4", "n5"}
	for index := range guard.Nodes {
		guard.Nodes[index].Reason = "read the record: no disk is mounted"
	}
	require.ErrorIs(t, guard.checkDestroyedCannotVote(plan, guard.destroyedNodes), inventory.ErrLiveQuorum)
}

func TestNodeOnAHostWithoutItsGenesisRecordsTheEpochOrFails(t *testing.T) {
	rootDirectory, genesisHash := t.TempDir(), newTestNetwork(t, 1).genesis.Hash
	local, nodeDirectory := host.NewLocal(host.Options{RootDirectory: rootDirectory}), filepath.Join(rootDirectory, "nodes", "n0")
	require.NoError(t, errors.Join(os.MkdirAll(nodeDirectory, 0o700), statefile.WriteJSON(vfs.OS{}, filepath.Join(nodeDirectory, "record.json"), map[string]any{"version": 1, "name": "n0"})))
	request := announcement{Name: "n0", Start: lineage.Start{Epoch: 1, Height: 5}}
	_, err := announceTask.Call(t.Context(), local, request)
	require.Error(t, err, "no file has the genesis hash")

	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(nodeDirectory, "node.json"), nodeconfig.Config{GenesisHash: genesisHash}))
	_, err = announceTask.Call(t.Context(), local, request)
	require.NoError(t, err)
	epochs, err := lineage.Open(vfs.OS{}, nodeconfig.FormatMarkDirectory(local.GetGenesisDirectory(), "n0"), "n0", genesisHash)
	require.NoError(t, err)
	require.EqualValues(t, 1, epochs.GetRecord().Epoch)
}

func TestSurveyReportsAFullDiskAsAValue(t *testing.T) {
	reply, err := reportFullDisk(host.Task[diskRequest, Survey]{Run: func(context.Context, *host.Local, diskRequest) (Survey, error) {
		return Survey{}, &os.PathError{Op: "write", Err: syscall.ENOSPC}
	}}).Run(t.Context(), nil, diskRequest{})
	require.NoError(t, err)
	require.True(t, reply.IsDiskFull)
}
