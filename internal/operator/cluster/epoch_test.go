package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
)

func TestAnotherDirectoryLearnsTheAnnouncedEpochFromTheHosts(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 1, startAgent(t, network, host.Options{}))
	attached := attachNetwork(t, network)
	require.NoError(t, network.RecordRecovery(t.Context(), spec.RecoveryRecord{Epoch: 7, Members: []string{"n0"}}))
	require.NoError(t, network.RecordRecovery(t.Context(), spec.RecoveryRecord{Epoch: 5, Members: []string{"n1"}, DestroyedInstances: []chain.InstanceID{{1}}}))
	announced, err := FetchRecoveryRecord(t.Context(), attached, inventory.Inventory{})
	require.NoError(t, err)
	require.Equal(t, spec.RecoveryRecord{Epoch: 7, Members: []string{"n0"}, DestroyedInstances: []chain.InstanceID{{1}}}, announced)
}

// The operator's directory records epoch 1, but every host is in epoch 0.
func TestRecreatedNodeDoesNotWaitForAnEpochThatNoNodeRuns(t *testing.T) {
	t.Parallel()
	for name, recordEpoch := range map[string]func(*spec.State) error{
		"migrated reservation of a failed recovery": func(current *spec.State) error {
			current.ReservedEpoch = 1
			return current.Migrate()
		},
		"hosts restored": func(current *spec.State) error {
			current.Settings.MergeRecovery(spec.RecoveryRecord{Epoch: 1, Members: []string{"n0", "n4"}})
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 5})
			original := getStatuses(t, network)[4]
			require.NoError(t, network.UpdateState(t.Context(), recordEpoch))
			applyFault(t, network, host.Kill, "n4")
			require.NoError(t, hosttest.RemoveNodeFiles(network.GetPath(), "n4"))
			runUp(t, network)
			require.NotEqual(t, original.Instance, getStatuses(t, network)[4].Instance)
			require.Zero(t, readRecordedEpoch(t, network, "n4"))
		})
	}
}
