package recovery

import (
	"context"
	"encoding/json"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// readOnlyTaskHost fails every task with EROFS.
type readOnlyTaskHost struct{ host.Host }

func (readOnlyTaskHost) RunTask(context.Context, host.AnyTask, json.RawMessage) (json.RawMessage, error) {
	return nil, syscall.EROFS
}

func TestNoEpochStartsBesideADestroyedQuorumWithoutEpochRecords(t *testing.T) {
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	guard, plan := buildSituation("iiwwww")
	plan.Survivors, guard.destroyedNodes = []string{"n0", "n1"}, []string{"n2", "n3", "n4", "n5"}
	guard.declaredNames = inventory.ListNames(guard.Nodes) // The test reads no disk.
	r := recoverer{network: network, guard: guard, report: &Report{Plan: plan}, disks: hostDisks{hosts: map[string]host.Host{}}}
	for _, name := range guard.destroyedNodes {
		r.disks.hosts[name] = readOnlyTaskHost{}
	}
	for index := range guard.Nodes {
		guard.Nodes[index].Release = host.DefaultRelease
	}
	r.options.Confirm = func(context.Context, *Report) error { return nil }
	require.ErrorIs(t, r.confirmEpoch(t.Context()), inventory.ErrLiveQuorum)
	require.ErrorIs(t, r.announceEpoch(t.Context(), guard.Nodes), inventory.ErrLiveQuorum, "a disk may fail after the confirmation")

	guard.Nodes[4].DataLost, guard.Nodes[5].DataLost = true, true
	require.NoError(t, r.confirmEpoch(t.Context()), "n2 and n3 are no quorum")
	require.NoError(t, r.announceEpoch(t.Context(), guard.Nodes))
}

func TestDestroyedNodeNeedNotChangeItsRelease(t *testing.T) {
	network, err := apply.NewExecutor(t.TempDir())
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
