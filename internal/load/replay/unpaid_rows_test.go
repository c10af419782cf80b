package replay

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestResumeWithoutFlagsFinishesAnExtendedReplay(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	cut, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,1,\n200,2,3,100,\n200,3,4,200,\n"), Duration: cutDuration})
	network.runLostReplay(Options{ResumePath: cut.ManifestPath, Duration: time.Hour, Ordered: true})
	summary, _ := network.runLoad(t.Context(), Options{ResumePath: cut.ManifestPath})
	require.Equal(t, Counts{Submitted: 3, Accepted: 3}, summary.Counts)
	require.EqualValues(t, 1, summary.HeldMs.Count, "the rows that --ordered has held")
}

func TestRowWithoutANonceLeavesTheNextKeptNonceUnused(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	first := network.replayTrace(t.Context(), traceHeader+"0,0,1,1,0\n0,0,1,2,\n0,2,1,4,\n", Options{KeepNonces: true})
	second := network.replayTrace(t.Context(), traceHeader+"0,0,1,8,1\n0,0,1,16,\n0,2,1,32,0\n", Options{KeepNonces: true})
	require.EqualValues(t, 63, network.sumPaidAmounts())
	require.Regexp(t, "^reconcile: 0 differences", network.reconcileResults(first, second).Format())
}

func TestManifestOfVersion1KeepsItsAdjacentNonces(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	first, firstRows := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,1,7\n0,0,1,2,\n"), KeepNonces: true, usesAdjacentNonces: true})
	require.EqualValues(t, 8, firstRows[1].Nonce)
	removePositions(t, first.ManifestPath, writeTrace(t, ""))
	resumed, _ := network.runLoad(t.Context(), Options{ResumePath: first.ManifestPath})
	require.EqualValues(t, 2, resumed.AlreadyDecided)
	require.EqualValues(t, 3, network.sumPaidAmounts())
}

func TestKeptNonceThatAnotherCommandChoseIsLost(t *testing.T) {
	t.Parallel()
	const contents = traceHeader + "0,0,1,5,0\n"
	network := startFakeNetwork(t, 1, 10, 100)
	_, err := openLedger(t, network).SendNewPayment(t.Context(), chain.Payment{To: 2, Amount: 1})
	require.NoError(t, err)
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, contents), KeepNonces: true})
	require.ErrorContains(t, summary.Check(), "1 payments of the trace were not made")
	require.Contains(t, network.reconcileResults(network.replayTrace(t.Context(), contents, Options{KeepNonces: true})).Format(), "it is absent")
}

func TestOrderedReplayFailsIfARowLosesItsFunds(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount\n0,1,100\n"), Ordered: true, ReportStart: func(time.Time) {
		network.submitAsOtherClient(chain.Payment{To: 2, Amount: 1, Nonce: 1 << 32})
		network.waitUntilUsed(1)
	}})
	require.ErrorContains(t, summary.Check(), "1 rows did not get the outcome of the trace's order")
}

func TestKeptNonceThatAnyOtherTransferUsedIsLost(t *testing.T) {
	t.Parallel()
	const contents = traceHeader + "0,0,1,5,0\n"
	for _, reference := range []uint64{0, 7} {
		network := startFakeNetwork(t, 1, 10, 100)
		network.submitAsOtherClient(chain.Payment{To: 2, Amount: 1, Reference: reference})
		network.waitUntilUsed(1)
		summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, contents), KeepNonces: true})
		require.ErrorContains(t, summary.Check(), "1 payments of the trace were not made")
		require.Contains(t, network.reconcileResults(network.replayTrace(t.Context(), contents, Options{KeepNonces: true})).Format(), "it is absent")
	}
}

func TestRepeatedKeptNoncesAcceptTheRivalsOfAnotherSeed(t *testing.T) {
	t.Parallel()
	const rowCount = 6
	path := writeTrace(t, traceHeader+"0,0,4,1,0\n0,1,5,1,0\n0,2,6,1,0\n0,3,7,1,0\n0,8,9,1,0\n0,9,8,1,0\n")
	options := Options{TracePath: path, KeepNonces: true, DoubleSpend: 0.25, Seed: 1}
	_, rows := startFakeNetwork(t, 1, 10, 100).runLoad(t.Context(), options)
	// The rivals of seed 1 are submitted first, so that they win in every execution.
	network, rivalCount := startFakeNetwork(t, 1, 10, 100), 0
	for _, row := range rows {
		if row.Index >= rowCount {
			network.submitAsOtherClient(chain.Payment{From: row.From, To: row.To, Amount: row.Amount, Nonce: row.Nonce})
			rivalCount++
		}
	}
	require.Positive(t, rivalCount)
	network.waitUntilUsed(rivalCount)
	first, _ := network.runLoad(t.Context(), options)
	require.NoError(t, first.Check())
	options.Seed = 2
	second, _ := network.runLoad(t.Context(), options)
	require.NoError(t, second.Check())
}

func TestTransferOfAnotherAmountIsNoEarlierRival(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	for sender := range uint32(4) {
		network.submitAsOtherClient(chain.Payment{From: sender, To: 5, Amount: 2})
	}
	network.waitUntilUsed(4)
	path := writeTrace(t, traceHeader+"0,0,4,1,0\n0,1,4,1,0\n0,2,4,1,0\n0,3,4,1,0\n0,4,5,1,0\n")
	summary, _ := network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true, DoubleSpend: 0.25, Seed: 1})
	require.ErrorContains(t, summary.Check(), "4 payments of the trace were not made")
}

// Release 4 gave the first trace's row without a nonce the nonce that the second trace keeps, and expected a repeat there.
func TestKeptNonceThatRelease4TookForARepeatIsLost(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,1,0\n0,0,1,2,\n"), KeepNonces: true, usesAdjacentNonces: true})
	// Only the second row is unpaid: the third repeats the first trace, and is the rival of the first.
	second, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,2,4,0\n0,0,1,8,1\n0,0,1,1,0\n0,0,1,16,2\n"), KeepNonces: true})
	stored, err := readManifest(second.ManifestPath)
	require.NoError(t, err)
	stored.GapNonces = nil
	require.NoError(t, stored.writeFile(second.ManifestPath))
	resultsPath := writeTrace(t, "")
	resumed, err := Run(t.Context(), network, Options{ResumePath: second.ManifestPath, ResultsPath: resultsPath})
	require.NoError(t, err)
	require.ErrorContains(t, resumed.Check(), "1 payments of the trace were not made")
	require.EqualValues(t, 19, network.sumPaidAmounts())
	expected := network.reconcileResults(resultsPath).Format()
	require.Equal(t, 1, strings.Count(expected, "it is absent"), expected)

	contents, err := os.ReadFile(resultsPath)
	require.NoError(t, err)
	earlier := regexp.MustCompile(`(nonce_conflict,.*),accepted,`).ReplaceAll(contents, []byte("$1,used_nonce,"))
	require.NotEqual(t, contents, earlier)
	require.NoError(t, os.WriteFile(resultsPath, earlier, 0o600))
	removePositions(t, second.ManifestPath, resultsPath)
	require.Equal(t, 1, strings.Count(network.reconcileResults(resultsPath).Format(), "it is absent"))
}
