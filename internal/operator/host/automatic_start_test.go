//go:build linux

package host

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
)

func TestOnlySuperviseMarksAStartAsAutomatic(t *testing.T) {
	readEnvironment := func(status NodeStatus) string {
		data, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", status.PID))
		require.NoError(t, err)
		return string(data)
	}
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	applyAction(t, local, Start, "n0")
	first := waitForStatus(t, local, "n0", hasDetail)
	require.NotContains(t, readEnvironment(first), nodeconfig.AutomaticStartVariable)
	require.NoError(t, syscall.Kill(first.PID, syscall.SIGKILL))

	ctx, cancel := context.WithCancel(t.Context())
	var supervisor sync.WaitGroup
	defer supervisor.Wait()
	defer cancel()
	supervisor.Go(func() { local.Supervise(ctx, slog.New(slog.DiscardHandler)) })
	second := waitForStatus(t, local, "n0", func(status NodeStatus) bool { return hasDetail(status) && status.PID != first.PID })
	require.Contains(t, readEnvironment(second), nodeconfig.AutomaticStartVariable+"=1")
}
