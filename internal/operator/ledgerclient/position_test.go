package ledgerclient

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// startPaidNetwork returns a network at height 4 whose block 2 has accepted payment.
func startPaidNetwork(t *testing.T) *apitest.Network {
	network := apitest.StartForTest(t, 1)
	network.AcceptBlock()
	_, err := client.New(network.Nodes[0].URL).Submit(t.Context(), network.Sign(payment.From, payment.To, payment.Amount, payment.Nonce), 0)
	require.NoError(t, err)
	for range 3 {
		network.AcceptBlock()
	}
	return network
}

// openCommand returns the Client of a new command in directory, which reaches the nodes of all networks.
func openCommand(t *testing.T, directory string, networks ...*apitest.Network) *Client {
	reached := &apitest.Network{Genesis: networks[0].Genesis}
	for index, network := range networks {
		network.Nodes[0].SetName(fmt.Sprint("n", index))
		reached.Nodes = append(reached.Nodes, network.Nodes[0])
	}
	ledger, err := New(&testNetwork{Network: reached, directory: directory})
	require.NoError(t, err)
	return ledger
}

func requireAcknowledgement(t *testing.T, directory string, network *apitest.Network, expected ancestry.Verdict) {
	t.Helper()
	result, err := AcknowledgeCurrentChain(t.Context(), &testNetwork{Network: network, directory: directory})
	require.NoError(t, err)
	require.Equal(t, expected, result.Verdict)
}

func TestCommandsReportAReplacedChainUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	for _, epoch := range []uint32{0, 7} {
		original, directory := startPaidNetwork(t), t.TempDir()
		requireBalance(t, openCommand(t, directory, original), payment.To, apitest.OpeningBalance+payment.Amount)
		requireAcknowledgement(t, directory, original, ancestry.Ancestor)

		restored := original.StartFork(t, 1, epoch)
		_, err := openCommand(t, directory, restored).ReadAccount(cancelSoon(t), payment.To)
		if require.Error(t, err); epoch > 0 {
			require.ErrorIs(t, err, client.ErrChainReplaced, "a later epoch refutes the answer while the chain is shorter")
		}
		for range 5 {
			restored.AcceptBlock()
		}
		_, err = openCommand(t, directory, restored).ReadAccount(t.Context(), payment.To)
		require.ErrorIs(t, err, client.ErrChainReplaced)
		_, err = openCommand(t, directory, restored).SendPayment(t.Context(), payment)
		require.ErrorIs(t, err, client.ErrChainReplaced)
		_, err = openCommand(t, directory, restored).SendNewPayment(t.Context(), payment)
		require.ErrorIs(t, err, client.ErrChainReplaced)
		for _, err := range openCommand(t, directory, restored).StreamBlocks(t.Context(), 1, 1) {
			require.ErrorIs(t, err, client.ErrChainReplaced)
		}
		require.Zero(t, restored.Nodes[0].GetStatus().PendingTransfers)

		requireAcknowledgement(t, directory, restored, ancestry.Fork)
		requireBalance(t, openCommand(t, directory, restored), payment.To, apitest.OpeningBalance)
	}
}

func TestAcknowledgementAcceptsAnUnprovenChainButNoStalledOne(t *testing.T) {
	t.Parallel()
	original, directory := startPaidNetwork(t), t.TempDir()
	ledger := openCommand(t, directory, original)
	requireBalance(t, ledger, payment.To, apitest.OpeningBalance+payment.Amount)
	shorter := original.StartFork(t, 1, 0)
	shorter.Nodes[0].SetHealth(client.HealthStalled)
	_, err := AcknowledgeCurrentChain(t.Context(), &testNetwork{Network: shorter, directory: directory})
	require.ErrorContains(t, err, "nothing was acknowledged")
	shorter.Nodes[0].SetHealth(client.HealthServing)
	requireAcknowledgement(t, directory, shorter, ancestry.Unknown)
	requireBalance(t, openCommand(t, directory, shorter), payment.To, apitest.OpeningBalance)

	require.NoError(t, statefile.Write(vfs.OS{}, ledger.getLeasePath(positionFileName), []byte("{")))
	_, err = New(&testNetwork{Network: shorter, directory: directory})
	require.ErrorContains(t, err, "snownet acknowledge")
	requireAcknowledgement(t, directory, shorter, ancestry.Unknown)
	requireBalance(t, openCommand(t, directory, shorter), payment.To, apitest.OpeningBalance)
}

// The directory knows of no recovery, and no other node answers.
func TestNoOutcomeOfAStalledNodeIsFinal(t *testing.T) {
	t.Parallel()
	dropped := startPaidNetwork(t)
	dropped.Nodes[0].SetHealth(client.HealthStalled)
	ledger := openCommand(t, t.TempDir(), dropped)
	report, err := ledger.network.GetStatus(t.Context(), plan.Selector{})
	require.NoError(t, err)
	found := LookUpTransfer(t.Context(), ledger.httpClient, report.Nodes, ledger.Genesis.Hash, TransferQuery{payment: payment})
	require.Equal(t, StatusUnavailable, found.Subject.Status)
	require.Nil(t, found.Block)

	receipt, err := ledger.SendPayment(cancelSoon(t), payment)
	require.NoError(t, err)
	require.Equal(t, client.StatusPending, receipt.Status)
	for _, err := range ledger.StreamBlocks(cancelSoon(t), 2, 2) {
		require.Error(t, err)
	}
	account, err := ledger.ReadAccount(t.Context(), payment.To)
	require.NoError(t, err)
	require.True(t, bool(account.Unconfirmed))
	require.Zero(t, ledger.GetPosition())
}

func TestCommandsIgnoreAHigherNodeOfADroppedEpoch(t *testing.T) {
	t.Parallel()
	dropped, directory := startPaidNetwork(t), t.TempDir()
	dropped.Nodes[0].SetHealth(client.HealthStalled)
	recovered := dropped.StartFork(t, 1, 7)
	ledger := openCommand(t, directory, dropped, recovered)
	report, err := ledger.network.GetStatus(t.Context(), plan.Selector{})
	require.NoError(t, err)
	require.Equal(t, StatusUnknown, LookUpTransfer(t.Context(), ledger.httpClient, report.Nodes, ledger.Genesis.Hash, TransferQuery{payment: payment}).Subject.Status)
	for block, err := range ledger.StreamBlocks(t.Context(), 2, 2) {
		require.NoError(t, err)
		require.EqualValues(t, 7, block.Epoch)
	}
	requireBalance(t, ledger, payment.To, apitest.OpeningBalance)

	_, err = openCommand(t, directory, dropped).ReadAccount(cancelSoon(t), payment.To)
	require.Error(t, err, "the directory knows the later epoch from an answer")
	announced, err := New(&testNetwork{Network: dropped, directory: t.TempDir(), announcedEpoch: 7})
	require.NoError(t, err)
	nodes, _ := announced.probeNodes(t.Context(), probeCount)
	require.Empty(t, nodes)
}

func TestAnswerThatIsSavedAfterARecoveryIsReportedUnlessAcknowledged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		keptHeight     uint64
		isAcknowledged bool
		expectedErr    error
	}{{1, false, client.ErrChainReplaced}, {1, true, nil}, {4, false, nil}} {
		original, directory := startPaidNetwork(t), t.TempDir()
		spanning := openCommand(t, directory, original)
		spanning.AddPosition(original.Nodes[0].GetStatus().Position)
		recovered := original.StartFork(t, test.keptHeight, 7)
		recovered.AcceptBlocksEvery(10 * time.Millisecond)
		later := openCommand(t, directory, recovered)
		requireBalance(t, later, 9, apitest.OpeningBalance)
		if answered, err := later.ReadAnsweredBlock(); test.isAcknowledged {
			require.NoError(t, err)
			require.NoError(t, later.Acknowledge(t.Context(), answered))
		}
		require.NoError(t, spanning.SavePosition(t.Context()))

		_, err := openCommand(t, directory, recovered).SendPayment(t.Context(), payment)
		require.ErrorIs(t, err, test.expectedErr, "%+v", test)
		_, err = openCommand(t, directory, recovered).ReadAccount(t.Context(), 9)
		require.ErrorIs(t, err, test.expectedErr, "%+v", test)
	}
}

func TestHeightRecordIsMigrated(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	for name, fields := range map[string]string{"0.json": `"answered_height": 900`, "height.json": `"epoch": 1, "answer_epoch": 2, "answered_height": 500, "dropped_count": 480`} {
		record := fmt.Sprintf(`{"version": 1, "genesis_hash": %q, %s}`, network.Genesis.Hash, fields)
		require.NoError(t, statefile.Write(vfs.OS{}, ledger.getLeasePath(name), []byte(record)))
	}
	answered, err := ledger.ReadAnsweredBlock()
	require.NoError(t, err)
	require.Equal(t, ancestry.Head{Height: 20, Epoch: 2}, answered)
	network.AcceptBlock()
	requireAcknowledgement(t, network.directory, network.Network, ancestry.Unknown)
	requireBalance(t, openCommand(t, network.directory, network.Network), 1, apitest.OpeningBalance)
}
