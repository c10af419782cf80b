package ledgerclient

import (
	"context"
	"encoding/json"
	"net/http/httptrace"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/payments/accountset"
)

func TestUsedNonceIsNotReportedUnusedByAStalledNode(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptUnchecked(client.Payment{From: 1, To: 2, Amount: 5})
	var states []NonceState
	lookUpNonce := func(ctx context.Context) error {
		return ledger.LookUpNonces(ctx, slices.Values([]chain.NonceKey{{Account: 1}}), func(use NonceUse) { states = append(states, use.State) })
	}
	network.Nodes[0].SetHealth(client.HealthStalled)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, lookUpNonce(ctx))
	network.Nodes[0].SetHealth(client.HealthServing)
	require.NoError(t, lookUpNonce(t.Context()))
	require.Equal(t, []NonceState{NonceUsed}, states)
}

// The first holder got an answer from a block that the only node has yet to accept.
func TestLeaseReadsAtTheLastAnswerOfAnotherDirectory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		epoch        uint32
		isReadRaised bool
	}{"same epoch": {0, true}, "another epoch": {1, false}} {
		t.Run(name, func(t *testing.T) {
			network, first := startNetwork(t)
			agent := taskAgent{local: host.NewLocal(host.Options{RootDirectory: t.TempDir()}), leaseTask: NewLeaseTask()}
			first.network = agentNetwork{network, agent}
			lease, err := first.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
			require.NoError(t, err)
			first.AddPosition(client.Position{Height: 1000, BlockID: chain.Hash{1}.String(), Epoch: test.epoch})
			require.NoError(t, lease.Release())

			second, err := New(agentNetwork{&testNetwork{Network: network.Network, directory: t.TempDir()}, agent})
			require.NoError(t, err)
			lease, err = second.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
			require.NoError(t, err)
			defer func() { require.NoError(t, lease.Release()) }()
			reader, err := lease.OpenServingReader(t.Context())
			require.NoError(t, err)
			require.Equal(t, test.isReadRaised, reader.MinHeight == 1000)
		})
	}
}

// connectedAgent reports a connection for each call, as a real agent's client does.
type connectedAgent struct {
	taskAgent
	calls chan struct{}
}

func (a connectedAgent) RunTask(ctx context.Context, task host.AnyTask, request json.RawMessage) (json.RawMessage, error) {
	httptrace.ContextClientTrace(ctx).GotConn(httptrace.GotConnInfo{})
	defer func() { a.calls <- struct{}{} }()
	return a.taskAgent.RunTask(ctx, task, request)
}

func TestLeaseReadsAtTheAnswerOfATransferWithAFixedNonce(t *testing.T) {
	t.Parallel()
	network, first := startNetwork(t)
	agent := connectedAgent{taskAgent{local: host.NewLocal(host.Options{RootDirectory: t.TempDir()}), leaseTask: NewLeaseTask()}, make(chan struct{}, 1024)}
	first.network = agentNetwork{network, agent}
	lease := first.newLease("transfer", leaseRecord{IsSingle: true, HasFixedNonce: true}, accountset.NewPrefix(1))
	require.NoError(t, lease.announceOnHosts(t.Context()))
	<-agent.calls
	first.AddPosition(client.Position{Height: 1000, BlockID: chain.Hash{1}.String()})
	lease.releaseOnHosts()

	second, err := New(agentNetwork{&testNetwork{Network: network.Network, directory: t.TempDir()}, agent.taskAgent})
	require.NoError(t, err)
	lease, err = second.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	defer func() { require.NoError(t, lease.Release()) }()
	reader, err := lease.OpenServingReader(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1000, reader.MinHeight)
}
