package diagnostics

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startServer(t *testing.T) *Client {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- Serve(ctx, t.Name(), func() Usage { return Usage{AcceptedTransfers: 7} }) }()
	client := NewClient(os.Getpid(), t.Name())
	t.Cleanup(func() {
		client.Close()
		cancel()
		require.NoError(t, <-result)
	})
	require.Eventually(t, func() bool {
		_, err := client.ReadUsage(ctx, false)
		return err == nil
	}, time.Minute, time.Millisecond)
	return client
}

func TestLiveHeapCountsOnlyReachableMemory(t *testing.T) {
	const size = 32 << 20
	client, retained := startServer(t), make([]byte, size)
	before, err := client.ReadUsage(t.Context(), true)
	require.NoError(t, err)
	runtime.KeepAlive(retained)
	after, err := client.ReadUsage(t.Context(), true)
	require.NoError(t, err)
	require.EqualValues(t, 7, after.AcceptedTransfers)
	require.InDelta(t, size, float64(before.LiveHeapBytes)-float64(after.LiveHeapBytes), size/8)
}

func TestClientRefusesAnotherProcess(t *testing.T) {
	startServer(t)
	_, err := dial(t.Context(), getSocketAddress(os.Getpid(), t.Name()), os.Getpid()+1)
	require.ErrorContains(t, err, "holds the socket")
	_, err = NewClient(os.Getpid(), "absent").ReadHeapProfile(t.Context())
	require.ErrorContains(t, err, "serves no profiles")
}

func TestCPUTimeExcludesSleep(t *testing.T) {
	const duration = 200 * time.Millisecond
	measured := MeasureCPUTime(func() { time.Sleep(duration) })
	require.Positive(t, measured)
	require.Less(t, measured, duration/2)
}
