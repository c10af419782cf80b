package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/plan"
)

func TestNewNetworkRefusesTheClassicRule(t *testing.T) {
	t.Parallel()
	err := Create(t.Context(), newNetwork(t), UpOptions{NodeCount: 3, AccountCount: 10, Parameters: chain.Parameters{Consensus: "classic"}})
	require.ErrorAs(t, err, new(plan.OptionError))
	require.ErrorContains(t, err, "can fork")
}
