package recovery

import (
	"context"
	"encoding/json"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// writableTaskHost answers every task with the zero value of its response.
type writableTaskHost struct{ host.Host }

func (writableTaskHost) RunTask(context.Context, host.AnyTask, json.RawMessage) (json.RawMessage, error) {
	return json.RawMessage("null"), nil
}

func TestNoEpochStartsBesideADestroyedQuorumThatStartsOnRelease2(t *testing.T) {
	guard, plan := buildSituation("iiwwww")
	for index := range guard.Nodes {
		guard.Nodes[index].Release = "old"
	}
	guard.destroyedNodes = []string{"n2", "n3", "n4", "n5"}
	guard.unreadable = map[string]string{"n2": syscall.ENOSPC.Error()}
	r := recoverer{guard: guard, nodes: []Node{{Name: "n0"}}, report: &Report{Plan: plan}, options: Options{Confirm: func(context.Context, *Report) error { return context.Canceled }}}
	require.ErrorIs(t, r.confirmEpoch(t.Context()), inventory.ErrLiveQuorum)

	r.release.KeepsUnarchivedBlocks, r.disks.hosts = true, map[string]host.Host{}
	for _, name := range guard.destroyedNodes {
		r.disks.hosts[name] = writableTaskHost{}
	}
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
	r := recoverer{network: network, report: &Report{Plan: &Plan{}, Moved: []string{"n0"}}, disks: hostDisks{hosts: map[string]host.Host{"n0": emptyHost}}}
	require.ErrorContains(t, r.moveNodes(t.Context(), guard.Nodes), "move n0")
	r.guard.destroyedNodes = []string{"n0"}
	require.NoError(t, r.moveNodes(t.Context(), guard.Nodes))
	require.Empty(t, r.report.Moved)
	require.Equal(t, []string{"n0"}, r.unrecordedNames)
}
