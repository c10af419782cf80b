package cluster

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestOnlyAMissingOrUncheckedRuleVersionStopsAnUpgrade(t *testing.T) {
	passed, unmounted, lacksRules := host.MigrationResult{}, host.MigrationResult{Error: "unmounted"}, host.MigrationResult{Error: "too old", LacksRules: true}
	require.NoError(t, findMigrationRefusal(nil, false))
	require.NoError(t, findMigrationRefusal([]host.MigrationResult{unmounted, passed}, false))
	require.ErrorContains(t, findMigrationRefusal([]host.MigrationResult{unmounted}, false), "unmounted")
	require.NoError(t, findMigrationRefusal([]host.MigrationResult{unmounted}, true), "one old disk must not prevent a later recovery")
	require.ErrorContains(t, findMigrationRefusal([]host.MigrationResult{passed, lacksRules}, true), "too old")
}

func TestStateOfVersion1KeepsItsReservedEpoch(t *testing.T) {
	for fields, expectedEpoch := range map[string]uint32{`"reserved_epoch": 3`: 3, `"reserved_epoch": 3, "reserved_roster": {"epoch": 3, "members": []}`: 1} {
		network, err := apply.NewExecutor(t.TempDir())
		require.NoError(t, err)
		path := network.GetPath(spec.StateFileName)
		require.NoError(t, statefile.Write(vfs.OS{}, path, []byte(`{"version": 1, "settings": {"announced_epoch": 1}, `+fields+`}`)))
		require.NoError(t, network.UpdateState(t.Context(), func(*spec.State) error { return nil }))
		stored, err := statefile.ReadJSON[map[string]json.RawMessage](path)
		require.NoError(t, err)
		require.Equal(t, "3", string(stored["reserved_epoch"]))
		require.ErrorIs(t, network.CheckUpgraded(), spec.ErrNotUpgraded)

		require.NoError(t, network.UpdateState(t.Context(), (*spec.State).Migrate))
		require.NoError(t, network.CheckUpgraded())
		epoch, err := network.GetAnnouncedEpoch()
		require.NoError(t, err)
		require.Equal(t, expectedEpoch, epoch)
	}
}
