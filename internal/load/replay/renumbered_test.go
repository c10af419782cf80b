package replay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/knownissue"
)

const sparseNonceTrace = "time_ms,from,to,amount,nonce\n0,0,1,1,0\n0,0,1,2,5\n200,0,1,3,1\n"

// From highNonce on, a sender that borrows any gap exceeds maxAccountGaps.
const highNonce, highNonceAccountCount = 10_000, 6

// startNetworkAtHighNonce makes highNonce the next nonce of the first highNonceAccountCount accounts.
func startNetworkAtHighNonce(t *testing.T) *fakeNetwork {
	network, contents := startFakeNetwork(t, 1, 10, 1000), "from,to,amount,nonce\n"
	for account := range highNonceAccountCount {
		contents += fmt.Sprintf("%d,9,1,%d\n", account, highNonce-1)
	}
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, contents), KeepNonces: true})
	return network
}

// runCutTrace returns the path of the unpaid rows. Renumbered, they equal the paid ones.
func runCutTrace(t *testing.T, network *fakeNetwork) string {
	const rejectedRow, laterRows = "time_ms,from,to,amount,nonce\n0,0,1,5000,0\n", "200,0,1,10,3\n200,0,1,10,4\n"
	path := writeTrace(t, rejectedRow+"0,0,1,10,1\n0,0,1,10,2\n"+laterRows)
	network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true, Duration: 100 * time.Millisecond})
	return writeTrace(t, rejectedRow+laterRows)
}

func TestKeepNoncesPaysTheRemainderOfItsOwnCutReplay(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 1000)
	summary, _ := network.runLoad(t.Context(), Options{TracePath: runCutTrace(t, network), KeepNonces: true})
	require.EqualValues(t, 2, summary.Accepted)
}

func TestKeepNoncesPaysTheRemainderFromAnotherDirectory(t *testing.T) {
	t.Parallel()
	for _, clientAccounts := range []accountset.Set{accountset.NewPrefix(1), nil} {
		network := startFakeNetwork(t, 1, 10, 1000)
		network.clientAccounts = clientAccounts
		summary, err := Run(t.Context(), otherDirectory{network, t.TempDir()}, Options{TracePath: runCutTrace(t, network), KeepNonces: true})
		require.NoError(t, err)
		require.EqualValues(t, 2, summary.Accepted)
	}
}

// finishTrace replays path with Options.KeepNonces. Unless that fails, the chain must hold each row once, and otherCount other transfers.
func finishTrace(t *testing.T, network *fakeNetwork, path string, otherCount int) error {
	summary, err := Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
	if err != nil {
		return err
	}
	var usedCount int
	network.waitUntil(func() bool { usedCount = len(network.uses); return len(network.pool) == 0 })
	require.Equal(t, summary.Submitted, summary.Accepted)
	require.EqualValues(t, usedCount-otherCount, summary.Accepted)
	return nil
}

func TestKeepNoncesFinishesACutSparseTrace(t *testing.T) {
	t.Parallel()
	for _, contents := range []string{sparseNonceTrace, formatInterleavedTrace(ledger.GuaranteedGaps+1, 0), formatInterleavedTrace(ledger.GuaranteedGaps+2, 0)} {
		network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, contents)
		network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
		require.NoError(t, finishTrace(t, network, path, 0))
	}
}

func TestKeepNoncesFinishesARenumberedSparseTrace(t *testing.T) {
	t.Parallel()
	network, path := startNetworkAtHighNonce(t), writeTrace(t, formatInterleavedTrace(ledger.GuaranteedGaps+1, highNonce))
	network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
	err := finishTrace(t, network, path, highNonceAccountCount)
	knownissue.ExpectFailure(t, "keep-nonces-refuses-sparse-trace", err)
	require.ErrorContains(t, err, "may be executed twice")
}

func TestKeepNoncesTakesNoOtherClientsPaymentForARow(t *testing.T) {
	t.Parallel()
	network, path := startNetworkAtHighNonce(t), writeTrace(t, formatInterleavedTrace(ledger.GuaranteedGaps+1, highNonce))
	_, err := openLedger(t, network).SendPayment(t.Context(), chain.Payment{To: 1, Amount: 1, Nonce: highNonce})
	require.NoError(t, err)
	_, err = Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
	require.ErrorContains(t, err, "row 0, as nonce 10000 of account 0")
}

// The sender is within the gap limit at nonce 0, and exceeds it at highNonce.
func TestKeepNoncesFindsEveryRenumberedRow(t *testing.T) {
	t.Parallel()
	const gapCount = ledger.GuaranteedGaps + 1
	for name, runFirst := range map[string]func(t *testing.T, network *fakeNetwork, contents string){
		"the first run had only a part of the trace": func(t *testing.T, network *fakeNetwork, contents string) {
			lines := strings.SplitAfter(contents, "\n")
			network.runLoad(t.Context(), Options{TracePath: writeTrace(t, strings.Join(lines[:gapCount+2], ""))})
		},
		"a run with the flag has sent none of the rows": func(t *testing.T, network *fakeNetwork, contents string) {
			_, err := Run(t.Context(), network, Options{TracePath: writeTrace(t, contents), KeepNonces: true, ResultsPath: t.TempDir()})
			require.ErrorContains(t, err, "--results")
			_, err = Run(t.Context(), otherDirectory{network, t.TempDir()}, Options{TracePath: writeTrace(t, contents), Duration: 100 * time.Millisecond})
			require.NoError(t, err)
		},
		"the first run has finished": func(t *testing.T, network *fakeNetwork, contents string) {
			network.runLoad(t.Context(), Options{TracePath: writeTrace(t, contents)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, contents := startFakeNetwork(t, 1, 10, 1000), formatInterleavedTrace(gapCount, 0)
			runFirst(t, network, contents)
			require.NoError(t, finishTrace(t, network, writeTrace(t, contents), 0))
			network, contents = startNetworkAtHighNonce(t), formatInterleavedTrace(gapCount, highNonce)
			runFirst(t, network, contents)
			require.ErrorContains(t, finishTrace(t, network, writeTrace(t, contents), highNonceAccountCount), "may be executed twice")
		})
	}
}

func TestKeepNoncesFinishesATraceWhosePrefixHasAGap(t *testing.T) {
	t.Parallel()
	const firstRows = "from,to,amount,nonce\n9,1,1,0\n9,1,2,2\n0,1,1,10000\n0,1,2,10002\n"
	network := startNetworkAtHighNonce(t)
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, firstRows)})
	require.NoError(t, finishTrace(t, network, writeTrace(t, firstRows+"9,1,3,1\n0,1,3,10001\n"), highNonceAccountCount))
}

func TestAdviceAfterARefusalPaysTheOtherRows(t *testing.T) {
	t.Parallel()
	network, path := startNetworkAtHighNonce(t), writeTrace(t, formatInterleavedTrace(ledger.GuaranteedGaps+1, highNonce))
	network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
	_, err := Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
	require.ErrorContains(t, err, "replay the others without --keep-nonces")
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount,nonce\n0,1,6,10000\n")})
	require.EqualValues(t, 1, summary.Accepted)
}

func TestKeepNoncesDoesNotPermuteRowsThatWerePaidUnderTheirOwnNonces(t *testing.T) {
	t.Parallel()
	network, path := startNetworkAtHighNonce(t), writeTrace(t, formatInterleavedTrace(ledger.GuaranteedGaps+1, highNonce))
	network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true, Duration: 100 * time.Millisecond})
	_, err := openLedger(t, network).SendPayment(t.Context(), chain.Payment{To: 1, Amount: 1, Nonce: highNonce})
	require.NoError(t, err)
	_, err = Run(t.Context(), otherDirectory{network, t.TempDir()}, Options{TracePath: path, KeepNonces: true})
	require.ErrorContains(t, err, "row 0, as nonce 10000 of account 0")
}
