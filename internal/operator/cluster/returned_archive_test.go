package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestDrainRefusesAnArchiveThatIsRegisteredDespiteAStoredRetirement(t *testing.T) {
	t.Parallel()
	network, _, kept := startWithDeadArchive(t)
	attached := newNetwork(t)
	require.NoError(t, attached.Attach(t.Context(), network.getPath(OperatorFileName), []string{kept.address}))
	for _, position := range []nodeconfig.ChainPosition{{Height: 1}, {}} {
		require.NoError(t, attached.updateState(t.Context(), func(current *state) error {
			current.LostArchives = buildRetirements([]string{"n0"}, position)
			return nil
		}))
		_, err := attached.Drain(t.Context(), selectNames("n0"))
		require.ErrorIs(t, err, inventory.ErrHistory, "retirement at %+v", position)
		require.Empty(t, readArchiveNames(t, kept).LostArchives)
	}
}
