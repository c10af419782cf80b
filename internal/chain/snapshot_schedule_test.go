package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotScheduleFollowsTheNumberOfAccounts(t *testing.T) {
	for accountCount, expected := range map[int][4]uint64{
		1:           {1024, 128, 64, 24 << 20},
		1_000_000:   {1024, 128, 64, 24 << 20},
		4_000_000:   {2048, 128, 64, 64 << 20},
		10_000_000:  {8192, 256, 128, 64 << 20},
		30_000_000:  {16384, 256, 128, 90_000_000},
		100_000_000: {16384, 1024, 512, 300_000_000},
	} {
		p := DefaultParameters().ScheduleSnapshots(accountCount, false)
		require.Equal(t, expected, [4]uint64{p.SnapshotInterval, p.GetSnapshotStep(), p.SnapshotDelay(), p.SnapshotBytes})
	}
}

func TestEveryScheduleIsValidAndKeepsAFixedInterval(t *testing.T) {
	for _, accountCount := range []int{1, 20_000_000, 1 << 30} {
		for given := DefaultParameters(); given.Depth <= 64; given.Depth += 8 {
			require.NoError(t, given.ScheduleSnapshots(accountCount, false).Validate())
			for _, interval := range []uint64{2*given.Depth + 1, 301, 5000} {
				fixed := given
				fixed.SnapshotInterval = interval
				fixed = fixed.ScheduleSnapshots(accountCount, true)
				require.NoError(t, fixed.Validate())
				require.Equal(t, interval, fixed.GetSnapshotStep())
			}
		}
	}
}
