package ledgerclient

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/knownissue"
)

// taskAgent runs the tasks of an agent in this process.
type taskAgent struct {
	host.Host
	local     *host.Local
	leaseTask host.AnyTask
}

func (a taskAgent) RunTask(ctx context.Context, task host.AnyTask, request json.RawMessage) (json.RawMessage, error) {
	if task.GetName() == leaseTaskName {
		task = a.leaseTask
	}
	return a.local.RunTask(ctx, task, request)
}

// agentNetwork is a Network with one host.
type agentNetwork struct {
	Network
	agent host.Host
}

func (n agentNetwork) ConnectHost(string) (host.Host, error) { return n.agent, nil }

func (agentNetwork) ListHosts() ([]inventory.HostRecord, error) {
	return []inventory.HostRecord{{Address: "agent", Site: "east"}}, nil
}

// The first opening has a nonce beside those of the load, and reaches the network only after its repetition.
func TestOpeningThatIsRepeatedDuringOrAfterALoadOpensOneAccount(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"during", "after", "in another directory", "without an agent"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, ledger := startNetwork(t)
			agent := taskAgent{local: host.NewLocal(host.Options{RootDirectory: t.TempDir()}), leaseTask: NewLeaseTask()}
			if name == "in another directory" {
				ledger.network = agentNetwork{network, agent}
			}
			network.AcceptBlocksEvery(10 * time.Millisecond)
			load, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
			require.NoError(t, err)
			releaseLoad := sync.OnceFunc(func() { require.NoError(t, load.Release()) })
			defer releaseLoad()
			opening := chain.Payment(client.NewOpening(1, client.GetPublicKey(network.GetKey(50)), 7, 0))
			interrupted, err := ledger.acquireLease(t.Context(), "transfer", leaseRecord{IsSingle: true}, nil, []accountset.Set{{{First: 1, Last: 1}}})
			require.NoError(t, err)
			first := opening
			first.Nonce, err = interrupted.chooseNonce(t.Context(), opening.From)
			require.NoError(t, err)
			_, err = ledger.updatePendingOpenings(t.Context(), first)
			require.NoError(t, err)
			require.NoError(t, interrupted.AddPending([]chain.Payment{first}))
			require.NoError(t, interrupted.Release())
			_, err = ledger.submitPayment(t.Context(), chain.Payment{From: 1, To: 1}) // A row of the load.
			require.NoError(t, err)

			if name != "during" {
				releaseLoad()
			}
			switch name {
			case "in another directory":
				ledger, err = New(agentNetwork{&testNetwork{Network: network.Network, directory: t.TempDir()}, agent})
			case "without an agent":
				ledger, err = New(&testNetwork{Network: network.Network, directory: t.TempDir()})
			}
			require.NoError(t, err)
			repeated, err := ledger.SendNewPayment(t.Context(), opening)
			require.NoError(t, err)
			require.EqualValues(t, apitest.AccountCount, repeated.Account)
			delayed, err := ledger.submitPayment(t.Context(), first)
			require.NoError(t, err)
			if name == "without an agent" {
				var violation error
				if delayed.Reason != client.ReasonNonceConflict {
					violation = fmt.Errorf("the first opening is %s too", delayed.Status)
				}
				knownissue.ExpectFailure(t, "repeated-opening-without-agents", violation)
				return
			}
			require.Equal(t, client.ReasonNonceConflict, delayed.Reason)
			requireBalance(t, ledger, opening.From, apitest.OpeningBalance-opening.Amount)
		})
	}
}

func TestAgentStoresAnOpeningOnlyWhileItIsUndecided(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	ledger.network = agentNetwork{network, taskAgent{local: host.NewLocal(host.Options{RootDirectory: t.TempDir()}), leaseTask: NewLeaseTask()}}
	opening := chain.Payment(client.NewOpening(1, client.GetPublicKey(network.GetKey(50)), 7, 0))
	listNonces := func() []uint64 {
		nonces, err := ledger.updatePendingOpenings(t.Context(), opening, math.MaxUint64)
		require.NoError(t, err)
		return nonces
	}
	var command errgroup.Group
	ctx, interrupt := context.WithCancel(t.Context())
	command.Go(func() error {
		_, err := ledger.SendNewPayment(ctx, opening)
		return err
	})
	network.Nodes[0].WaitForPending(t, 1)
	interrupt()
	require.NoError(t, command.Wait())
	require.Equal(t, []uint64{0}, listNonces())

	network.AcceptBlocksEvery(10 * time.Millisecond)
	_, err := ledger.SendNewPayment(t.Context(), opening)
	require.NoError(t, err)
	require.Empty(t, listNonces())
}

// The first command is interrupted while a node holds its opening, and the repetition begins before that one is decided.
func TestInterruptedOpeningThatIsRepeatedWhilePendingOpensOneAccount(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	opening := chain.Payment(client.NewOpening(1, client.GetPublicKey(network.GetKey(50)), 7, 0))
	load, err := ledger.Acquire(t.Context(), "replay", accountset.NewPrefix(3))
	require.NoError(t, err)
	defer func() { require.NoError(t, load.Release()) }()
	network.Nodes[0].SetCutOff(true)
	var commands errgroup.Group
	var first, repeated *Receipt
	firstCtx, interrupt := context.WithCancel(t.Context())
	commands.Go(func() (err error) {
		first, err = ledger.SendNewPayment(firstCtx, opening)
		return err
	})
	network.Nodes[0].WaitForPending(t, 1)
	interrupt()
	require.NoError(t, commands.Wait())
	require.Equal(t, client.StatusPending, first.Status)

	isWaiting := make(chan struct{})
	reportWaiting := sync.OnceFunc(func() { close(isWaiting) })
	ledger.ReportProgress = func(string, ...any) { reportWaiting() }
	commands.Go(func() (err error) {
		defer reportWaiting()
		repeated, err = ledger.SendNewPayment(t.Context(), opening)
		return err
	})
	<-isWaiting
	network.Nodes[0].SetCutOff(false)
	require.NoError(t, commands.Wait())
	require.Equal(t, []any{client.StatusAccepted, network.Genesis.AccountCount}, []any{repeated.Status, int(repeated.Account)})
	outcome, err := ledger.submitPayment(t.Context(), chain.Payment(first.Payment))
	require.NoError(t, err)
	require.True(t, first.ID == repeated.ID || outcome.Reason == client.ReasonNonceConflict, "the first opening is %+v", outcome)
	requireBalance(t, ledger, opening.From, apitest.OpeningBalance-opening.Amount)
}
