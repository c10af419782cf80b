package cpuload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimesCoverTheAllowedProcessors(t *testing.T) {
	times, err := ReadTimes()
	require.NoError(t, err)
	require.Greater(t, times.Total, times.Idle)
	require.Zero(t, times.ComputeBusyShare(times))
	require.InDelta(t, 0.75, Times{times.Idle + 1, times.Total + 4}.ComputeBusyShare(times), 1e-6)
}
