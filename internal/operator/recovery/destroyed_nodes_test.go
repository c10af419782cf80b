package recovery

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestNoEpochStartsBesideADestroyedQuorumThatStartsOnRelease2(t *testing.T) {
	guard, plan := buildSituation("iiwwww")
	for index := range guard.Nodes {
		guard.Nodes[index].Release = "old"
	}
	guard.destroyedNodes = []string{"n2", "n3", "n4", "n5"}
	guard.unreadable = map[string]string{"n2": syscall.ENOSPC.Error()}
	r := recoverer{guard: guard, nodes: []Node{{Name: "n0"}}, report: &Report{Plan: plan}, options: Options{Confirm: func(context.Context, *Report) error { return context.Canceled }}}
	require.ErrorIs(t, r.confirmEpoch(t.Context()), inventory.ErrLiveQuorum)

	r.release.KeepsUnarchivedBlocks = true
	require.ErrorIs(t, r.confirmEpoch(t.Context()), context.Canceled, "a newer release obeys the announcement")

	r.release.KeepsUnarchivedBlocks = false
	r.guard.Nodes[4].DataLost, r.guard.Nodes[5].DataLost = true, true
	require.ErrorIs(t, r.confirmEpoch(t.Context()), context.Canceled, "n2 and n3 are no quorum")
}

func TestDestroyedNodeNeedNotChangeItsRelease(t *testing.T) {
	network, err := cluster.New(t.TempDir())
	require.NoError(t, err)
	guard, _ := buildSituation("i")
	emptyHost := host.NewLocal(host.Options{RootDirectory: t.TempDir()})
	r := recoverer{network: network, release: host.Release{Name: "next"}, report: &Report{Moved: []string{"n0"}}, disks: hostDisks{hosts: map[string]host.Host{"n0": emptyHost}}}
	require.Error(t, r.moveNodes(t.Context(), guard.Nodes))
	r.guard.destroyedNodes = []string{"n0"}
	require.NoError(t, r.moveNodes(t.Context(), guard.Nodes))
	require.Empty(t, r.report.Moved)
}
