package replay

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/ledger"
)

const (
	traceHeader      = "time_ms,from,to,amount,nonce\n"
	sparseNonceTrace = traceHeader + "0,0,1,1,0\n0,0,1,2,5\n200,0,1,3,1\n"
	cutDuration      = 100 * time.Millisecond
)

// requireKeepNoncesRefusal runs in another directory, so that only the chain is evidence.
func (n *fakeNetwork) requireKeepNoncesRefusal(contents, expected string) {
	n.tb.Helper()
	usedCount := len(n.listUses())
	_, err := Run(n.tb.Context(), otherDirectory{n, n.tb.TempDir()}, Options{TracePath: writeTrace(n.tb, contents), KeepNonces: true})
	require.ErrorContains(n.tb, err, expected)
	n.waitUntil(func() bool { return len(n.pool) == 0 })
	require.Len(n.tb, n.listUses(), usedCount)
}

func TestKeepNoncesRefusesRowsThatWerePaidUnderOtherNonces(t *testing.T) {
	t.Parallel()
	for contents, expected := range map[string]string{
		formatInterleavedTrace(1, 0):                                   "row 0, as nonce 0 of account 0",
		formatInterleavedTrace(1, 100):                                 "row 0, as nonce 0 of account 0",
		formatInterleavedTrace(ledger.GuaranteedGaps, 0):               "has executed a payment equal to row",
		formatInterleavedTrace(ledger.GuaranteedGaps+1, 0):             "has executed a payment equal to row",
		traceHeader + "0,5,1,1,0\n0,5,1,5000,5\n200,5,1,3,1\n":         "row 1, as nonce 1 of account 5",
		traceHeader + "0,2,1,1,0\n0,2,1,1,5\n0,2,1,1,7\n200,2,1,1,9\n": "row 1, as nonce",
		traceHeader + "0,4,1,1,0\n0,4,1,1,2\n0,4,1,1,4\n":              "row 2, as nonce 1 of account 4",
		traceHeader + "0,3,1,1,0\n0,3,1,2,\n0,3,1,3,5\n":               "row 2, as nonce 2 of account 3",
	} {
		for _, duration := range []time.Duration{cutDuration, 0} {
			network := startFakeNetwork(t, 1, 10, 1000)
			network.runLoad(t.Context(), Options{TracePath: writeTrace(t, contents), Duration: duration})
			if duration == 0 {
				expected = "has executed a payment equal to row"
			}
			network.requireKeepNoncesRefusal(contents, expected)
		}
	}
}

func TestKeepNoncesNeedsProofFromTheChain(t *testing.T) {
	t.Parallel()
	const firstRows, found = traceHeader + "0,0,1,1,0\n0,0,1,2,2\n", "row 1, as nonce 1 of account 0"
	startRenumbered := func(t *testing.T) *fakeNetwork {
		network := startFakeNetwork(t, 1, 10, 1000)
		// This run keeps the nonces of account 0, but ends before its row.
		network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,2,1,1,0\n200,0,1,1,0\n"), KeepNonces: true, Duration: cutDuration})
		network.runLoad(t.Context(), Options{TracePath: writeTrace(t, firstRows)})
		return network
	}
	t.Run("the renumbered replay had only a part of the trace", func(t *testing.T) {
		startRenumbered(t).requireKeepNoncesRefusal(firstRows+"0,0,1,3,1\n", found)
	})
	t.Run("the directory has kept the sender's nonces before", func(t *testing.T) {
		_, err := Run(t.Context(), startRenumbered(t), Options{TracePath: writeTrace(t, firstRows), KeepNonces: true})
		require.ErrorContains(t, err, found)
	})
	t.Run("the sender has too many nonces to look up", func(t *testing.T) {
		network := startRenumbered(t)
		network.submitAsOtherClient(chain.Payment{Nonce: 1 << 32})
		network.waitUntilUsed(4)
		network.requireKeepNoncesRefusal(firstRows, found)
		summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,3,2\n"), KeepNonces: true})
		require.EqualValues(t, 1, summary.Accepted)
	})
	t.Run("the history is pruned", func(t *testing.T) {
		network := startRenumbered(t)
		network.pruneUses()
		network.requireKeepNoncesRefusal(firstRows, "whose transfer no node stores")
		summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,2,1,1,0\n"), KeepNonces: true})
		require.EqualValues(t, 1, summary.Pruned, "a row whose nonce is used cannot be paid again")
	})
	t.Run("the block has no references", func(t *testing.T) {
		network := startFakeNetwork(t, 1, 10, 1000)
		network.waitUntil(func() bool { network.format = chain.Format0; return true })
		network.submitAsOtherClient(chain.Payment{To: 1, Amount: 2, Nonce: 1})
		network.waitUntilUsed(1)
		network.requireKeepNoncesRefusal(firstRows, found)
		summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, firstRows+"0,0,1,2,1\n"), KeepNonces: true})
		require.EqualValues(t, 3, summary.Accepted, "the transfer is a row of this trace")
	})
	t.Run("the renumbered row is undecided", func(t *testing.T) {
		network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, traceHeader+"0,0,1,2,7\n")
		network.runLostReplay(Options{TracePath: path})
		_, err := Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
		require.ErrorContains(t, err, "left nonce 0 of account 0 undecided")
	})
}

func TestKeepNoncesPaysTheRemainderFromAnyDirectory(t *testing.T) {
	t.Parallel()
	const rejectedRow, laterRows = traceHeader + "0,0,1,5000,0\n", "200,0,1,10,3\n200,0,1,10,4\n"
	for index, clientAccounts := range []accountset.Set{nil, nil, accountset.NewPrefix(1)} {
		network := startFakeNetwork(t, 1, 10, 1000)
		network.clientAccounts = clientAccounts
		network.runLoad(t.Context(), Options{TracePath: writeTrace(t, rejectedRow+"0,0,1,10,1\n0,0,1,10,2\n"+laterRows), KeepNonces: true, Duration: cutDuration})
		directory := otherDirectory{network, network.directory}
		if index > 0 {
			directory.path = t.TempDir()
		}
		summary, err := Run(t.Context(), directory, Options{TracePath: writeTrace(t, rejectedRow+laterRows), KeepNonces: true})
		require.NoError(t, err)
		require.EqualValues(t, 2, summary.Accepted)
	}
}

func TestKeepNoncesTakesNoOtherClientsPaymentForARenumberedRow(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 1000)
	payment := chain.Payment{To: 1, Amount: 5}
	_, fixedErr := openLedger(t, network).SendPayment(t.Context(), payment)
	_, newErr := openLedger(t, network).SendNewPayment(t.Context(), payment)
	require.NoError(t, errors.Join(fixedErr, newErr))
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,5,2\n"), KeepNonces: true})
	require.EqualValues(t, 1, summary.Accepted)
	require.Zero(t, summary.AlreadyDecided)
}

func TestKeepNoncesFinishesItsOwnLostReplay(t *testing.T) {
	t.Parallel()
	network, options := startFakeNetwork(t, 1, 10, 1000), Options{TracePath: writeTrace(t, sparseNonceTrace), KeepNonces: true}
	network.runLostReplay(options)
	summary, _ := network.runLoad(t.Context(), options)
	require.EqualValues(t, 3, summary.Accepted)
}

func TestKeepNoncesFinishesARenumberedReplayThatChangedNoNonce(t *testing.T) {
	t.Parallel()
	network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, traceHeader+"0,0,1,5,0\n0,0,1,5,1\n200,0,1,5,2\n")
	_, first := network.runLoad(t.Context(), Options{TracePath: path, Duration: cutDuration})
	summary, second := network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true})
	require.Equal(t, []string{first[0].ID, first[1].ID}, []string{second[0].ID, second[1].ID})
	require.EqualValues(t, 3, summary.Accepted)
	require.EqualValues(t, 15, network.sumPaidAmounts())
}

func TestKeepNoncesReportsARowWhoseNonceAnotherCommandClosed(t *testing.T) {
	t.Parallel()
	const contents = traceHeader + "0,0,1,5,0\n"
	network := startFakeNetwork(t, 1, 10, 1000)
	options := Options{TracePath: writeTrace(t, contents), KeepNonces: true}
	network.runLostReplay(options)
	_, err := openLedger(t, network).SendNewPayment(t.Context(), chain.Payment{To: 2, Amount: 1})
	require.NoError(t, err)
	summary, _ := network.runLoad(t.Context(), options)
	require.ErrorContains(t, summary.Check(), "1 payments of the trace were not made")
	require.Contains(t, network.reconcileResults(network.replayTrace(t.Context(), contents, options)).Format(), "row 0: expected accepted, but on the chain it is absent")
}

// A stalled node may lack the blocks in which a replay of the other kind has paid the rows.
func TestRowsWithNoncesAreNotComparedWithAStalledNodesChain(t *testing.T) {
	t.Parallel()
	network, tracePath := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, traceHeader+"0,0,1,1,0\n200,2,1,5,3\n")
	cut, _ := network.runLoad(t.Context(), Options{TracePath: tracePath, Duration: cutDuration})
	network.waitUntil(func() bool { network.reportedHealth = client.HealthStalled; return true })
	for _, options := range []Options{{TracePath: writeTrace(t, traceHeader+"0,3,1,7,9\n"), KeepNonces: true}, {ResumePath: cut.ManifestPath, Duration: time.Second}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := Run(ctx, network, options)
		cancel()
		require.Error(t, err)
		require.EqualValues(t, 1, network.sumPaidAmounts())
	}
}
