package cluster

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCutoffWaitsLongerForAConnectedHostThanForADeadOne(t *testing.T) {
	var deadline time.Duration
	cutoff := answerCutoff{
		limits: reportLimits, setDeadline: func(updated time.Duration) { deadline = updated },
		awaited: buildSet([]string{"refusing", "fast", "late", "dead"}), connected: map[string]bool{},
	}
	cutoff.recordResult(time.Millisecond, "refusing", syscall.ECONNREFUSED)
	cutoff.recordConnection("fast")
	require.Zero(t, deadline, "no host has answered")

	cutoff.recordResult(300*time.Millisecond, "fast", nil)
	require.Equal(t, reportLimits.connectTimeout, deadline)
	cutoff.recordConnection("silent last time")
	require.Equal(t, reportLimits.connectTimeout, deadline)
	cutoff.recordConnection("late")
	require.Equal(t, reportLimits.hostTimeout, deadline)

	cutoff.recordResult(1200*time.Millisecond, "late", nil)
	require.Equal(t, 1625*time.Millisecond, deadline, "an answer extends the wait")
}
