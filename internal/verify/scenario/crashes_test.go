package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/events"
)

func TestDrainExplainsOneStartOfAStoppedNode(t *testing.T) {
	for action, expectedStartCount := range map[events.Action]int{events.Stop: 2, events.Kill: 2, events.Wipe: 2, events.Ready: 1} {
		r := &rehearsal{}
		timeline := events.Timeline{{Action: events.Start}, {Action: action}, {Action: events.Drain}, {Action: events.Drain}}
		records := slices.Repeat([]logRecord{{Message: logStarted}}, expectedStartCount+1)
		_, exists := r.findExtraStart(timeline, records[1:])
		require.False(t, exists, action)
		_, exists = r.findExtraStart(timeline, records)
		require.True(t, exists, action)
	}
}

func TestCopyKeepsTheTimeOfAnEarlierCrash(t *testing.T) {
	sourcePath, targetPath := filepath.Join(t.TempDir(), "output.log"), filepath.Join(t.TempDir(), "output.log")
	crashedAt := time.Unix(1_700_000_000, 0)
	require.NoError(t, os.WriteFile(sourcePath, []byte("goroutine 7 [running]:\n"), 0o600))
	require.NoError(t, os.Chtimes(sourcePath, crashedAt, crashedAt))
	require.NoError(t, copyEntry(sourcePath, targetPath))
	info, err := os.Stat(targetPath)
	require.NoError(t, err)
	require.WithinDuration(t, crashedAt, info.ModTime(), 0)
}
