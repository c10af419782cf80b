package descriptors

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryLimitLeavesDescriptorsForFiles(t *testing.T) {
	for limit := 16; limit < 20_000; limit++ {
		budget := divideLimit(limit)
		require.Positive(t, min(budget.ClientConnections, budget.PeerStreams, budget.PeerHandshakes))
		require.GreaterOrEqual(t, limit-budget.ClientConnections-budget.PeerStreams-budget.PeerHandshakes, limit*5/16)
	}
}

func TestBudgetFollowsTheProcessLimit(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	require.Equal(t, Budget{ClientConnections: 96, PeerStreams: 64, PeerHandshakes: 16}, GetBudget())
}
