package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

// startPaidChain returns a network at height 4 whose block 2 has accepted transfer, and the position of that answer.
func startPaidChain(t *testing.T) (network *apitest.Network, transfer client.Transfer, position client.Position) {
	network = apitest.StartForTest(t, 1)
	network.AcceptBlock()
	node, transfer := client.New(network.Nodes[0].URL), network.Sign(1, 2, 10, 0)
	pending, err := node.Submit(t.Context(), transfer, 0)
	require.NoError(t, err)
	for range 3 {
		network.AcceptBlock()
	}
	result, err := node.GetTransfer(t.Context(), pending.ID)
	require.NoError(t, err)
	require.True(t, result.IsFinal())
	require.Equal(t, result.Position, node.GetTracker().GetPosition())
	return network, transfer, result.Position
}

// callEveryPath returns the error of each kind of request, by name.
func callEveryPath(ctx context.Context, node *client.Client, transfer client.Transfer) map[string]error {
	failures := map[string]error{}
	_, failures["submission"] = node.Submit(ctx, transfer, 0)
	_, failures["batch"] = node.SubmitBatch(ctx, []client.Transfer{transfer}, 0)
	_, failures["account"] = node.GetAccount(ctx, 1)
	_, failures["page"] = node.ListAccounts(ctx, 0, 1)
	_, failures["supply"] = node.GetSupply(ctx)
	_, failures["network"] = node.GetNetwork(ctx)
	_, failures["roster"] = node.GetRoster(ctx)
	_, failures["block"] = node.GetBlock(ctx, 1)
	for _, err := range node.StreamBlocks(ctx, 1, 1) {
		failures["block stream"] = err
	}
	return failures
}

func TestStoredPositionDetectsAReplacedChain(t *testing.T) {
	original, transfer, position := startPaidChain(t)
	stored, err := json.Marshal(position)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		keptHeight  uint64
		epoch       uint32
		addedCount  int
		expectedErr error
	}{
		"shorter": {1, 7, 0, client.ErrChainReplaced}, "as long": {1, 7, 2, client.ErrChainReplaced}, "longer": {1, 7, 9, client.ErrChainReplaced},
		"longer in the same epoch": {1, 0, 9, client.ErrChainReplaced}, "recovery without a loss": {4, 7, 0, nil},
	} {
		replacement := original.StartFork(t, test.keptHeight, test.epoch)
		for range test.addedCount {
			replacement.AcceptBlock()
		}
		var restored client.Position
		require.NoError(t, json.Unmarshal(stored, &restored))
		node := client.New(replacement.Nodes[0].URL).WithTracker(client.NewPositionTracker(restored))
		for path, err := range callEveryPath(t.Context(), node, transfer) {
			require.ErrorIs(t, err, test.expectedErr, "%s: %s", name, path)
		}
		require.Zero(t, replacement.Nodes[0].GetStatus().PendingTransfers, name)
		node.GetTracker().Acknowledge()
		for path, err := range callEveryPath(t.Context(), node, transfer) {
			require.NoError(t, err, "%s: %s", name, path)
		}
		require.Equal(t, replacement.Nodes[0].GetStatus().Position, node.GetTracker().GetPosition())
	}
}

func TestUnprovenPositionIsUnavailable(t *testing.T) {
	original, transfer, position := startPaidChain(t)
	stalled, shorter := original.StartFork(t, 1, 7), original.StartFork(t, 1, 0)
	stalled.Nodes[0].SetHealth(client.HealthStalled)
	original.AcceptBlock()
	original.Nodes[0].SetAncestryError(errors.New("no peer has the ID list"))
	for _, network := range []*apitest.Network{stalled, original} {
		for path, err := range callEveryPath(t.Context(), client.New(network.Nodes[0].URL).WithTracker(client.NewPositionTracker(position)), transfer) {
			require.True(t, client.HasCode(err, client.CodeUnavailable), "%s: %v", path, err)
		}
	}
	_, err := client.New(shorter.Nodes[0].URL).WithTracker(client.NewPositionTracker(position)).Submit(t.Context(), transfer, 0)
	require.True(t, client.HasCode(err, client.CodeHeightNotReached), err)
	require.Zero(t, stalled.Nodes[0].GetStatus().PendingTransfers+shorter.Nodes[0].GetStatus().PendingTransfers)
}

func TestClientTakesNothingFromAStalledNodeAsFinal(t *testing.T) {
	network, transfer, _ := startPaidChain(t)
	network.Nodes[0].SetHealth(client.HealthStalled)
	node := client.New(network.Nodes[0].URL)
	results, err := node.SubmitBatch(t.Context(), []client.Transfer{transfer}, 0)
	require.NoError(t, err)
	found, err := node.GetTransfer(t.Context(), results[0].ID)
	require.NoError(t, err)
	for _, result := range append(results, found) {
		require.Equal(t, []string{client.StatusPending, client.ReasonUnconfirmed}, []string{result.Status, result.Reason})
	}
	failures := callEveryPath(t.Context(), node, transfer)
	require.True(t, client.HasCode(failures["block"], client.CodeUnavailable) && client.HasCode(failures["block stream"], client.CodeUnavailable), failures)
	require.Zero(t, node.GetTracker().GetPosition())

	raw, err := node.WithoutChainChecks().GetTransfer(t.Context(), found.ID)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, raw.Status)
	require.False(t, raw.IsFinal())
}

// A look-up on the new chain begins before the answer from the old one arrives, and ends after it.
func TestConcurrentAnswerOfAnotherEpochHidesNoLoss(t *testing.T) {
	original, transfer, position := startPaidChain(t)
	replacement := original.StartFork(t, 2, 7)
	for range 9 {
		replacement.AcceptBlock()
	}
	node := client.New(replacement.Nodes[0].URL)
	replacement.Nodes[0].SetHook(apitest.AfterLookup, func() {
		_, _ = client.New(original.Nodes[0].URL).WithTracker(node.GetTracker()).GetSupply(t.Context())
	})
	_, err := node.Submit(t.Context(), transfer, 0)
	require.ErrorContains(t, err, "repeat the request")
	require.Equal(t, position, node.GetTracker().GetPosition())
}

func TestPoolReportsAReplacedChainUntilItIsAcknowledged(t *testing.T) {
	original, transfer, position := startPaidChain(t)
	replacement := original.StartFork(t, 1, 7)
	replacement.AcceptBlocksEvery(10 * time.Millisecond)
	pool, err := client.NewPool(original.ListEndpoints(), client.PoolOptions{FixedEndpoints: true})
	require.NoError(t, err)
	defer pool.Close()
	answer, err := pool.SubmitAndWait(t.Context(), transfer)
	require.NoError(t, err)
	require.Equal(t, position, answer.Position)

	require.NoError(t, pool.SetEndpoints(append(original.ListEndpoints(), client.Endpoint{URL: replacement.Nodes[0].URL})))
	require.NoError(t, pool.WaitReady(t.Context()))
	_, err = pool.SubmitAndWait(t.Context(), transfer)
	require.NoError(t, err, "a node that has the position still serves")

	original.Nodes[0].Stop()
	for range 2 {
		_, err = pool.SubmitAndWait(t.Context(), transfer)
		require.ErrorIs(t, err, client.ErrChainReplaced)
		require.NotErrorAs(t, err, new(*client.Error))
	}
	require.ErrorIs(t, pool.WaitReady(t.Context()), client.ErrChainReplaced)
	account, err := client.New(replacement.Nodes[0].URL).GetAccount(t.Context(), transfer.From)
	require.NoError(t, err)
	require.Zero(t, account.NextNonce)

	pool.GetTracker().Acknowledge()
	answer, err = pool.SubmitAndWait(t.Context(), transfer)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, answer.Status)
	require.EqualValues(t, 7, pool.GetTracker().GetPosition().Epoch)
}

func TestPoolUsesNoNodeOfAnotherNetwork(t *testing.T) {
	network := apitest.StartForTest(t, 1)
	pool, err := client.NewPool(network.ListEndpoints(), client.PoolOptions{GenesisHash: "00"})
	require.NoError(t, err)
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = pool.SubmitAndWait(ctx, network.Sign(1, 2, 10, 0))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Zero(t, network.Nodes[0].GetStatus().PendingTransfers)
}
