package step

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryDefaultTimingIsAPositiveDuration(t *testing.T) {
	parsed, err := ParseTiming(DefaultTiming().listSettings())
	require.NoError(t, err)
	require.Equal(t, DefaultTiming(), parsed)
}

func TestParseTimingChangesOnlyTheNamedFields(t *testing.T) {
	expected := DefaultTiming()
	expected.FenceTime = 3 * time.Second
	parsed, err := ParseTiming([]string{"FenceTime=3s"})
	require.NoError(t, err)
	require.Equal(t, expected, parsed)

	for setting, message := range map[string]string{"Fence=3s": "FenceTime=1s", "FenceTime": "positive duration", "FenceTime=-1s": "positive duration"} {
		_, err := ParseTiming([]string{setting})
		require.ErrorContains(t, err, message)
	}
}
