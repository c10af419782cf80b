package recovery

import (
	"context"
	"encoding/json"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// release2AgentDisks is release2Disks behind agents that lack completeTipTask.
type release2AgentDisks struct{ release2Disks }

func (release2AgentDisks) CompleteTip(context.Context, string, Tip, [][]byte) (Tip, error) {
	return Tip{}, agent.ErrUnsupported
}

func TestNoEpochStartsUncheckedWithAgentsOfRelease2(t *testing.T) {
	n := newTestNetwork(t, 20)
	n.runFaultyNode(0, 15)
	plan, err := BuildPlan(t.Context(), release2AgentDisks{release2Disks{n}}, n.genesis.Parameters, n.surveyNodes(), nil, 0, false)
	require.NoError(t, err)
	guard, _ := buildSituation("iiii")
	r := recoverer{guard: guard, nodes: n.surveyNodes(), report: &Report{Plan: plan}, options: Options{Confirm: func(context.Context, *Report) error { return nil }}}
	plan.rosters = nil
	err = r.confirmEpoch(t.Context())
	require.ErrorContains(t, err, "restart the survivors' agents")
	require.NotContains(t, err.Error(), "newer --release", "such an agent drops Tip.IsComplete of every release")
}

// readOnlyTaskHost fails every task with EROFS.
type readOnlyTaskHost struct{ host.Host }

func (readOnlyTaskHost) RunTask(context.Context, host.AnyTask, json.RawMessage) (json.RawMessage, error) {
	return nil, syscall.EROFS
}

func TestNoEpochStartsBesideADestroyedQuorumWithoutEpochRecords(t *testing.T) {
	network, err := cluster.New(t.TempDir())
	require.NoError(t, err)
	guard, plan := buildSituation("iiwwww")
	plan.Survivors, guard.destroyedNodes = []string{"n0", "n1"}, []string{"n2", "n3", "n4", "n5"}
	r := recoverer{network: network, guard: guard, release: host.Release{KeepsUnarchivedBlocks: true}, report: &Report{Plan: plan}, disks: hostDisks{hosts: map[string]host.Host{}}}
	for _, name := range guard.destroyedNodes {
		r.disks.hosts[name] = readOnlyTaskHost{}
	}
	for index := range guard.Nodes {
		guard.Nodes[index].Release = host.DefaultRelease
	}
	r.nodes, r.options.Confirm = []Node{{Name: "n0"}}, func(context.Context, *Report) error { return nil }
	require.ErrorIs(t, r.confirmEpoch(t.Context()), inventory.ErrLiveQuorum)
	require.ErrorIs(t, r.announceEpoch(t.Context(), guard.Nodes), inventory.ErrLiveQuorum, "a disk may fail after the confirmation")

	guard.Nodes[4].DataLost, guard.Nodes[5].DataLost = true, true
	require.NoError(t, r.confirmEpoch(t.Context()), "n2 and n3 are no quorum")
	require.NoError(t, r.announceEpoch(t.Context(), guard.Nodes))
}
