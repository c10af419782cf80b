package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
)

// A new archive node never gets the blocks of a diverged one, so that remedy alone would leave the refusal in force.
func TestHistoryRefusalNamesTheRemedyForADivergedNode(t *testing.T) {
	t.Parallel()
	err := new(rollout).explainRefusal(t.Context(), inventory.ErrHistory)
	require.ErrorIs(t, err, inventory.ErrHistory)
	require.ErrorContains(t, err, "--resync --force")
}
