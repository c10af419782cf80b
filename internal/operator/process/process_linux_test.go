package process

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableProcIsNotAnExit(t *testing.T) {
	identity := startSleeper(t)
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: limit.Max}))
	state, inspectErr := identity.Inspect()
	signalErr := identity.SendSignal(syscall.SIGKILL)
	hasExited := identity.WaitForExit(t.Context(), maxPollInterval)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))

	require.Equal(t, Unknown, state)
	require.ErrorIs(t, inspectErr, syscall.EMFILE)
	require.ErrorIs(t, signalErr, syscall.EMFILE)
	require.False(t, hasExited)
	require.Equal(t, Running, identity.GetState())
}
