package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/cluster"
)

func TestArchiveCheckReturnsTheStatusError(t *testing.T) {
	network, err := cluster.New(t.TempDir())
	require.NoError(t, err)
	require.ErrorIs(t, (&Suite{network: network}).checkArchivesServe(t.Context()), cluster.ErrNoNetwork)
}
