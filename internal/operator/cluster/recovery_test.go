package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/spec"
)

func TestRecoveryIsExclusiveAndOnlyAnotherCommandsDownCancelsIt(t *testing.T) {
	network := startNetwork(t, UpOptions{NodeCount: 1})
	ctx, endRecovery, err := BeginRecovery(t.Context(), network)
	require.NoError(t, err)
	_, _, err = BeginRecovery(t.Context(), network)
	require.ErrorContains(t, err, "another recovery is running")

	_, err = Down(ctx, network, DownOptions{})
	require.NoError(t, err)
	_, err = Up(ctx, network, UpOptions{})
	require.NoError(t, err)

	context.AfterFunc(ctx, endRecovery)
	_, err = Down(t.Context(), network, DownOptions{})
	require.NoError(t, err)
	<-ctx.Done()
	require.ErrorIs(t, context.Cause(ctx), spec.ErrNetworkStopped)
}
