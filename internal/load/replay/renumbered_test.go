package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/knownissue"
)

const sparseNonceTrace = "time_ms,from,to,amount,nonce\n0,0,1,1,0\n0,0,1,2,5\n200,0,1,3,1\n"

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
	replayRemainder := func(clientAccounts accountset.Set) error {
		network := startFakeNetwork(t, 1, 10, 1000)
		network.clientAccounts = clientAccounts
		_, err := Run(t.Context(), otherDirectory{network, t.TempDir()}, Options{TracePath: runCutTrace(t, network), KeepNonces: true})
		return err
	}
	require.NoError(t, replayRemainder(accountset.NewPrefix(1)))
	knownissue.ExpectFailure(t, "keep-nonces-refuses-sparse-trace", replayRemainder(nil))
}

func TestKeepNoncesFinishesARenumberedSparseTrace(t *testing.T) {
	t.Parallel()
	network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, sparseNonceTrace)
	network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
	_, err := Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
	knownissue.ExpectFailure(t, "keep-nonces-refuses-sparse-trace", err)
}

func TestAdviceAfterARefusalPaysTheOtherRows(t *testing.T) {
	t.Parallel()
	network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, sparseNonceTrace)
	// This run records that it keeps nonce 0 of account 0, but ends before it. The next one must delete that record.
	network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "time_ms,from,to,amount,nonce\n0,2,1,1,0\n200,0,1,1,0\n"), KeepNonces: true, Duration: 100 * time.Millisecond})
	network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
	_, err := Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
	require.ErrorContains(t, err, "replay the others without --keep-nonces")
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount,nonce\n0,1,3,1\n")})
	require.EqualValues(t, 1, summary.Accepted)
}

func TestKeepNoncesDoesNotPermuteRowsThatWerePaidUnderTheirOwnNonces(t *testing.T) {
	t.Parallel()
	network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, formatInterleavedTrace(ledger.GuaranteedGaps+1, 0))
	network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true, Duration: 100 * time.Millisecond})
	_, err := openLedger(t, network).SendPayment(t.Context(), chain.Payment{To: 1, Amount: ledger.GuaranteedGaps + 1})
	require.NoError(t, err)
	_, err = Run(t.Context(), otherDirectory{network, t.TempDir()}, Options{TracePath: path, KeepNonces: true})
	require.ErrorContains(t, err, "row 4, as nonce 0 of account 0")
}
