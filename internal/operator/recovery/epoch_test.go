package recovery

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTwoRecoveriesFromOneBackupGetDifferentEpochs(t *testing.T) {
	const seconds = 1_800_000_000
	for name, test := range map[string]struct {
		knownEpoch, maxEpoch uint32
		seconds              int64
	}{
		"correct clock":       {3, seconds, seconds},
		"same second":         {seconds, seconds + 1, seconds},
		"after a fast clock":  {maxClockEpoch, maxClockEpoch + maxEpochStep, seconds},
		"clock before 1970":   {3, 3 + maxEpochStep, -seconds},
		"clock near overflow": {3, 3 + maxEpochStep, math.MaxUint32 - 100},
		"clock past overflow": {3, 3 + maxEpochStep, 1 << 40},
	} {
		first, err := ChooseEpoch(test.knownEpoch, time.Unix(test.seconds, 0))
		require.NoError(t, err)
		second, err := ChooseEpoch(test.knownEpoch, time.Unix(test.seconds+60, 0))
		require.NoError(t, err)
		require.Greater(t, min(first, second), test.knownEpoch, name)
		require.LessOrEqual(t, first, test.maxEpoch, name)
		require.NotEqual(t, first, second, name)
	}
	_, err := ChooseEpoch(math.MaxUint32, time.Unix(seconds, 0))
	require.ErrorContains(t, err, "no number is left")
}
