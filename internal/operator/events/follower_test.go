package events

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

func TestFollowerKeepsTheEventsOfDeletedSegments(t *testing.T) {
	t.Parallel()
	log := Log{vfs.OS{}, t.TempDir(), 300}
	follower := NewFollower(log)
	for index := range uint64(40) {
		require.NoError(t, log.Append(Event{Action: Start, Nodes: []string{"n0"}, Cut: index}))
		timeline, err := follower.ReadAll()
		require.NoError(t, err)
		require.Len(t, timeline, int(index)+1)
		require.Equal(t, index, timeline[index].Cut)
	}
	require.NoFileExists(t, log.getPath("events-0.jsonl"))
}
