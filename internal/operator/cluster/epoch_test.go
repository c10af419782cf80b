package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestAnotherDirectoryLearnsTheAnnouncedEpochFromTheHosts(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 1, startAgent(t, network, host.Options{}))
	attached := attachNetwork(t, network)
	require.NoError(t, network.RecordRecovery(t.Context(), RecoveryRecord{Epoch: 7, Members: []string{"n0"}}))
	require.NoError(t, network.RecordRecovery(t.Context(), RecoveryRecord{Epoch: 5, Members: []string{"n1"}, DestroyedInstances: []chain.InstanceID{{1}}}))
	announced, err := attached.FetchRecoveryRecord(t.Context(), inventory.Inventory{})
	require.NoError(t, err)
	require.Equal(t, RecoveryRecord{7, []string{"n0"}, []chain.InstanceID{{1}}}, announced)
}
