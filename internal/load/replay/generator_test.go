package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The two sides of a double-spend reach different nodes only if the pool sends them consecutively.
func TestLateJobsKeepTheirOrderInThePool(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDelay := func(label string) time.Duration {
			return time.Duration(rapid.IntRange(0, 3000).Draw(t, label)) * time.Microsecond
		}
		var previous submittedJob
		var dueAt, now, previousCreatedAt time.Duration
		for range 20 {
			dueAt += drawDelay("interval")
			now = max(now, dueAt) + drawDelay("lateness")
			age := previous.computeNextAge(dueAt, now)
			require.LessOrEqual(t, age, now-dueAt)
			now += drawDelay("until the pool reads its clock")
			require.GreaterOrEqual(t, now-age, previousCreatedAt)
			previousCreatedAt = now - age
			now += drawDelay("until Submit returns")
			previous = submittedJob{dueAt, age, now}
		}
	})
}

func TestLateJobKeepsItsAge(t *testing.T) {
	previous := submittedJob{dueAt: time.Second, returnedAt: time.Second}
	require.Equal(t, 3*time.Second, previous.computeNextAge(time.Second, 4*time.Second), "after a pause of the generator")
	require.Equal(t, time.Second, previous.computeNextAge(0, time.Second), "taken over from another generator")
}
