package cluster

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/store"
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

// startAfterRelease2Recovery returns a network in epoch 3, which its settings lack. Its node n0 falsely states epoch 9.
func startAfterRelease2Recovery(t *testing.T) *Network {
	network := newNetwork(t)
	startOnAgents(t, network, 2, startAgent(t, network, host.Options{}))
	statuses := getStatuses(t, network)
	require.NoError(t, statefile.Write(filepath.Join(statuses[0].DataDirectory, hosttest.StatusFileName), []byte(`{"epoch": 9}`)))
	require.NoError(t, statefile.Write(filepath.Join(statuses[1].DataDirectory, hosttest.StatusFileName), []byte(`{"epoch": 3}`)))
	return network
}

func TestAttachRecordsTheLowestServingEpoch(t *testing.T) {
	t.Parallel()
	attached := attachNetwork(t, startAfterRelease2Recovery(t))
	// On a loaded machine, a mock can exceed the timeouts of reportLimits.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.NoError(collect, attached.Attach(t.Context(), attached.getPath(OperatorFileName), nil))
		epoch, err := attached.GetAnnouncedEpoch()
		require.NoError(collect, err)
		require.EqualValues(collect, 3, epoch)
	}, 20*time.Second, 100*time.Millisecond)
}

// startOnTwoReadableHosts returns a network with n0 on survivor, and n1 on other.
func startOnTwoReadableHosts(t *testing.T) (network *Network, survivor, other *testAgent) {
	network = newNetwork(t)
	survivor, other = startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	for _, hosting := range []*testAgent{survivor, other} {
		hosting.stop()
		hosting.extraTasks = []host.AnyTask{ReadHeadTask, ReadHeaderTask}
		hosting.serve(t)
	}
	startOnAgents(t, network, 2, survivor, other)
	return network, survivor, other
}

// storeRelease2Recovery stops network, and leaves epoch 3 only in a block of n0.
func storeRelease2Recovery(t *testing.T, network *Network) {
	runDown(t, network)
	require.NoError(t, store.Use(getStatuses(t, network)[0].DataDirectory, store.Options{}, func(opened *store.Store) error {
		return opened.Log.CommitAccepted([]*chain.Block{chain.NewBlock(chain.Header{Rules: chain.Rules1, Epoch: 3, Height: 1}, nil, nil)}, 0)
	}))
}

func TestAttachToAStoppedNetworkLearnsTheEpochOfRelease2(t *testing.T) {
	t.Parallel()
	network, _, _ := startOnTwoReadableHosts(t)
	storeRelease2Recovery(t, network)
	epoch, err := attachNetwork(t, network).GetAnnouncedEpoch()
	require.NoError(t, err)
	require.EqualValues(t, 3, epoch)
}
