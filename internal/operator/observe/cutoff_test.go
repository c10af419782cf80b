package observe

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/collections"
)

func TestCutoffWaitsLongerForAConnectedHostThanForADeadOne(t *testing.T) {
	var deadline time.Duration
	cutoff := answerCutoff{
		limits: ReportLimits, setDeadline: func(updated time.Duration) { deadline = updated },
		awaited: collections.BuildSet([]string{"refusing", "fast", "late", "dead"}), connected: map[string]bool{},
	}
	cutoff.recordResult(time.Millisecond, "refusing", syscall.ECONNREFUSED)
	cutoff.recordConnection("fast")
	require.Zero(t, deadline, "no host has answered")

	cutoff.recordResult(300*time.Millisecond, "fast", nil)
	require.Equal(t, ReportLimits.connectTimeout, deadline)
	cutoff.recordConnection("silent last time")
	require.Equal(t, ReportLimits.connectTimeout, deadline)
	cutoff.recordConnection("late")
	require.Equal(t, ReportLimits.HostTimeout, deadline)

	cutoff.recordResult(1200*time.Millisecond, "late", nil)
	require.Equal(t, 1625*time.Millisecond, deadline, "an answer extends the wait")
}
