package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestNewNetworkRefusesTheClassicRule(t *testing.T) {
	t.Parallel()
	err := newNetwork(t).Create(t.Context(), UpOptions{NodeCount: 3, AccountCount: 10, Parameters: chain.Parameters{Consensus: "classic"}})
	require.ErrorAs(t, err, new(OptionError))
	require.ErrorContains(t, err, "can fork")
}
