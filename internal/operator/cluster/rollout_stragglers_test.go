package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/plan"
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
