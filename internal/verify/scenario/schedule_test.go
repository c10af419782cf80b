package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/replay"
)

func TestOverridesScaleASchedule(t *testing.T) {
	scenario, err := decodeScenario([]byte("load:\n  senders: moving\n  schedule: 0:4s,100-500:10s\n"), ".", Overrides{TimeScale: 0.5, Rate: 50})
	require.NoError(t, err)
	require.Equal(t, "0:2s,10-50:5s", scenario.Load.Schedule.String())
	require.Equal(t, 7*time.Second, scenario.Load.Duration)
	require.Equal(t, replay.SendersMoving, scenario.Load.Senders)

	_, err = decodeScenario([]byte("load:\n  rate: 5\n  schedule: 10:1s\n"), ".", Overrides{})
	require.ErrorContains(t, err, "excludes")
	_, err = decodeScenario([]byte("load:\n  schedule: 10\n"), ".", Overrides{})
	require.ErrorContains(t, err, "segment 1")
}
