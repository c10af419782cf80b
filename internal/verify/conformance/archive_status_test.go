package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/spec"
)

func TestArchiveCheckReturnsTheStatusError(t *testing.T) {
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	require.ErrorIs(t, (&Suite{network: network}).checkArchivesServe(t.Context()), spec.ErrNoNetwork)
}
