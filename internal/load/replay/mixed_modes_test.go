package replay

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

func TestKeepNoncesRefusesWhileAnotherDirectorysRowMayBePending(t *testing.T) {
	t.Parallel()
	const contents = traceHeader + "0,0,1,2,7\n"
	network := startFakeNetwork(t, 1, 10, 1000)
	network.addAgent(inventory.HostRecord{Address: "a", Site: "site0"}, nil)
	network.addAgent(inventory.HostRecord{Address: "b", Site: "site0"}, nil)
	network.agents["a"].isSilent.Store(true)
	manifestPath := network.runLostReplay(Options{TracePath: writeTrace(t, contents)})

	network.agents["a"].isSilent.Store(false)
	network.requireKeepNoncesRefusal(contents, manifestPath+" has not finished")
	network.agents["b"].isSilent.Store(true)
	network.requireKeepNoncesRefusal(contents, "the agents b may know")
	network.agents["a"].isSilent.Store(true)
	_, err := Run(t.Context(), network, Options{ResumePath: manifestPath})
	require.ErrorContains(t, err, "none of the agents")

	network.agents["a"].isSilent.Store(false)
	network.agents["b"].isSilent.Store(false)
	network.runLoad(t.Context(), Options{ResumePath: manifestPath})
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,3,7\n"), KeepNonces: true})
	require.EqualValues(t, 2+3, network.sumPaidAmounts())
}

func TestResumeRefusesARowThatWasPaidWithItsOwnNonce(t *testing.T) {
	t.Parallel()
	const laterRow = "200,2,1,5,3\n"
	network := startFakeNetwork(t, 1, 10, 1000)
	cut, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,1,0\n"+laterRow), Duration: cutDuration})
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+laterRow), KeepNonces: true})
	resume := Options{ResumePath: cut.ManifestPath, Duration: time.Second}
	_, err := Run(t.Context(), network, resume)
	require.EqualValues(t, 1+5, network.sumPaidAmounts())
	require.ErrorContains(t, err, "row 1 was executed with its own nonce")
	network.pruneUses()
	_, err = Run(t.Context(), network, resume)
	require.ErrorContains(t, err, "whose transfer no node stores")
}

func TestResumeRefusesWhileARowMayBePendingWithItsOwnNonce(t *testing.T) {
	t.Parallel()
	const laterRow = "200,2,1,5,3\n"
	network := startFakeNetwork(t, 1, 10, 1000)
	cut, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,1,0\n"+laterRow), Duration: cutDuration})
	manifestPath := network.runLostReplay(Options{TracePath: writeTrace(t, traceHeader+laterRow), KeepNonces: true})
	_, err := Run(t.Context(), network, Options{ResumePath: cut.ManifestPath, Duration: time.Second})
	require.ErrorContains(t, err, manifestPath+" has not finished")
}

func TestResumeOfKeptNoncesRefusesARowThatWasRenumbered(t *testing.T) {
	t.Parallel()
	const laterRow = "200,2,1,5,3\n"
	network := startFakeNetwork(t, 1, 10, 1000)
	cut, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,1,0\n"+laterRow), KeepNonces: true, Duration: cutDuration})
	renumberedPath := network.runLostReplay(Options{TracePath: writeTrace(t, traceHeader+laterRow)})
	resume := Options{ResumePath: cut.ManifestPath, Duration: time.Second}
	_, pendingErr := Run(t.Context(), network, resume)
	require.ErrorContains(t, pendingErr, "may still pay a row")
	network.runLoad(t.Context(), Options{ResumePath: renumberedPath})
	_, executedErr := Run(t.Context(), network, resume)
	require.ErrorContains(t, executedErr, "has executed a payment equal to row 1")
	require.EqualValues(t, 1+5, network.sumPaidAmounts())
}

func TestResumeReportsARowThatLostItsNonceToAnEqualTransfer(t *testing.T) {
	t.Parallel()
	network, tracePath := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, traceHeader+"0,0,1,1,0\n200,2,1,5,0\n")
	cut, _ := network.runLoad(t.Context(), Options{TracePath: tracePath, Duration: cutDuration})
	network.runLoad(t.Context(), Options{TracePath: tracePath, KeepNonces: true})
	summary, err := Run(t.Context(), network, Options{ResumePath: cut.ManifestPath, Duration: time.Second})
	require.NoError(t, err)
	require.ErrorContains(t, summary.Check(), "1 of them lost to a transfer with the same receiver and amount")
}

func TestResumeRefusesWhileAResumeOfEarlierKeptNoncesMayBePending(t *testing.T) {
	t.Parallel()
	const laterRow = "200,2,1,5,3\n"
	network := startFakeNetwork(t, 1, 10, 1000)
	kept, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,1,0\n"+laterRow), KeepNonces: true, Duration: cutDuration})
	renumbered, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,3,1,1,0\n"+laterRow), Duration: cutDuration})
	network.runLostReplay(Options{ResumePath: kept.ManifestPath, Duration: time.Second})
	_, err := Run(t.Context(), network, Options{ResumePath: renumbered.ManifestPath, Duration: time.Second})
	require.ErrorContains(t, err, kept.ManifestPath+" has not finished")
}

func TestKeepNoncesWorksAfterALostReplaysNoncesAreClosed(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 1000)
	require.NoError(t, os.Remove(network.runLostReplay(Options{TracePath: writeTrace(t, traceHeader+"0,0,1,2,7\n")})))
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,3,7\n")})
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, traceHeader+"0,0,1,4,8\n"), KeepNonces: true})
	require.EqualValues(t, 3+4, network.sumPaidAmounts())
}

// The lost replay has two nonces of account 0, one of them for a row without a nonce, and one of account 2 for a row that it never sent.
func TestKeepNoncesIsRefusedUntilEveryNonceOfALostReplayIsUsed(t *testing.T) {
	t.Parallel()
	const keptTrace = traceHeader + "0,0,1,2,7\n"
	network := startFakeNetwork(t, 1, 10, 1000)
	network.addAgent(inventory.HostRecord{Address: "a", Site: "site0"}, nil)
	network.runLostReplay(Options{TracePath: writeTrace(t, keptTrace+"200,0,1,3,\n200,2,1,5,9\n"), Duration: cutDuration})
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	closeNonce := func(account uint32, nonce uint64) {
		_, err := ledger.SendPayment(t.Context(), chain.Payment{From: account, To: account, Nonce: nonce})
		require.NoError(t, err)
	}
	closeNonce(0, 0)
	network.requireKeepNoncesRefusal(keptTrace, "may still pay a row until the nonces")
	closeNonce(2, 0)
	network.requireKeepNoncesRefusal(keptTrace, "the nonces 0 to 1 of account 0")
	closeNonce(0, 1)
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, keptTrace), KeepNonces: true})
	require.EqualValues(t, 2, network.sumPaidAmounts())
}
