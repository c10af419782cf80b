package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestStragglerShrinksLaterBatchesInsteadOfDelayingThem(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 30, ArchiveCount: new(1)})
	markerPath := filepath.Join(getStatuses(t, network)[5].DataDirectory, hosttest.StartingFileName)
	var remainingCounts []any
	network.ReportProgress = func(format string, arguments ...any) {
		if !strings.HasPrefix(format, "restarting ") {
			return
		}
		switch remainingCounts = append(remainingCounts, arguments[1]); len(remainingCounts) {
		case 1:
			assert.NoError(t, os.WriteFile(markerPath, nil, 0o600))
		case 3:
			assert.NoError(t, os.Remove(markerPath))
		}
	}
	restarted, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, BatchSize: 12})
	require.NoError(t, err)
	require.Len(t, restarted, 30)
	require.Equal(t, []any{18, 7, 0}, remainingCounts)
}

// runOverlappingRollout restarts mocks in batches of ten, and calls injectFault with the second batch's first node, before that stops.
func runOverlappingRollout(t *testing.T, nodeCount int, release string, injectFault func(*apply.Executor, inventory.NodeStatus) error) (restarted []string, progress string, err error) {
	t.Helper()
	network := startNetwork(t, UpOptions{NodeCount: nodeCount, ArchiveCount: new(1)})
	addMockRelease(t, network, "candidate")
	network.ProgressTimeout = 3 * time.Second
	statuses, batchCount := getStatuses(t, network), 0
	network.ReportProgress = func(format string, arguments ...any) {
		if progress += fmt.Sprintf(format+"\n", arguments...); strings.HasPrefix(format, "restarting ") {
			if batchCount++; batchCount == 2 {
				assert.NoError(t, injectFault(network, statuses[11]))
			}
		}
	}
	restarted, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, BatchSize: 10, Release: release})
	return restarted, progress, err
}

func TestOverlappingRolloutEndsBesideASlowNodeOnlyIfThatAcceptsBlocks(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{hosttest.LaggingFileName, hosttest.StartingFileName} {
		restarted, progress, err := runOverlappingRollout(t, 30, "", func(_ *apply.Executor, status inventory.NodeStatus) error {
			return os.WriteFile(filepath.Join(status.DataDirectory, fileName), nil, 0o600)
		})
		require.Len(t, restarted, 30)
		if fileName == hosttest.StartingFileName {
			requireErrorText(t, err, "no progress")
		} else {
			require.NoError(t, err)
			require.Contains(t, progress, "not waiting any longer for 1 node")
		}
	}
}

func TestOverlappingRolloutStopsNoFurtherBatchWithoutANewBlock(t *testing.T) {
	t.Parallel()
	// Ten of 67 are no large batch, which would have a check of its own.
	restarted, _, err := runOverlappingRollout(t, 67, "candidate", func(network *apply.Executor, _ inventory.NodeStatus) error {
		return statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.HaltFileName), hosttest.Halt{Height: 100})
	})
	requireErrorText(t, err, "no progress")
	require.Len(t, restarted, 20)
}
