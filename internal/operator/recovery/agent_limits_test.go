package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/knownissue"
)

// release2AgentDisks is release2Disks behind agents that lack completeTipTask.
type release2AgentDisks struct{ release2Disks }

func (release2AgentDisks) CompleteTip(context.Context, string, Tip, [][]byte) (Tip, error) {
	return Tip{}, agent.ErrUnsupported
}

func TestUnprovableSnapshotIsReportedWithAgentsOfRelease2(t *testing.T) {
	n := newTestNetwork(t, 20)
	n.runFaultyNode(0, 15)
	plan, err := BuildPlan(t.Context(), release2AgentDisks{release2Disks{n}}, n.genesis.Parameters, n.surveyNodes(), nil, 0, false)
	require.NoError(t, err)
	var violation error
	if plan.UncheckedSnapshotHeight != 20 {
		violation = fmt.Errorf("UncheckedSnapshotHeight is %d, expected 20", plan.UncheckedSnapshotHeight)
	}
	knownissue.ExpectFailure(t, "recover-with-release-2-agents", violation)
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
	var violation error
	if errors.Join(guard.checkPlan(plan), guard.checkDestroyedCannotVote(plan, r.release), r.announceEpoch(t.Context(), guard.Nodes)) == nil {
		violation = fmt.Errorf("the epoch starts, although the quorum %v keeps its disks and has no epoch record", guard.destroyedNodes)
	}
	knownissue.ExpectFailure(t, "destroyed-node-without-epoch-record", violation)
}
