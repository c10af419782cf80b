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
	state, inspectErr := system.Inspect(identity)
	signalErr := system.SendSignal(identity, syscall.SIGKILL)
	hasExited := system.WaitForExit(t.Context(), identity, maxPollInterval)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))

	require.Equal(t, Unknown, state)
	require.ErrorIs(t, inspectErr, syscall.EMFILE)
	require.ErrorIs(t, signalErr, syscall.EMFILE)
	require.False(t, hasExited)
	require.Equal(t, Running, system.GetState(identity))
}
