package replay

import (
	"errors"
	"fmt"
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
	for _, contents := range []string{sparseNonceTrace, formatInterleavedTrace(ledger.GuaranteedGaps+1, 0), formatInterleavedTrace(ledger.GuaranteedGaps+2, 0)} {
		network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, contents)
		network.runLoad(t.Context(), Options{TracePath: path, Duration: 100 * time.Millisecond})
		_, err := Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
		knownissue.ExpectFailure(t, "keep-nonces-refuses-sparse-trace", err)
		require.ErrorContains(t, err, "may be executed twice")
	}
}

func TestKeepNoncesTakesNoOtherClientsPaymentForARow(t *testing.T) {
	t.Parallel()
	network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, formatInterleavedTrace(ledger.GuaranteedGaps+1, 0))
	_, err := openLedger(t, network).SendPayment(t.Context(), chain.Payment{To: 1, Amount: ledger.GuaranteedGaps + 1})
	require.NoError(t, err)
	_, err = Run(t.Context(), network, Options{TracePath: path, KeepNonces: true})
	require.ErrorContains(t, err, "row 4, as nonce 0 of account 0")
}

func TestKeepNoncesFindsEveryRenumberedRow(t *testing.T) {
	t.Parallel()
	const firstRows = "time_ms,from,to,amount,nonce\n0,0,1,1,0\n0,0,1,2,2\n"
	findSecondPayment := func(network *fakeNetwork, path string) error {
		if _, err := Run(t.Context(), network, Options{TracePath: path, KeepNonces: true}); err != nil {
			require.ErrorContains(t, err, "may be executed twice")
			return nil
		}
		renumbered, renumberedErr := network.nodes[0].FindNonceUse(t.Context(), chain.NonceKey{Nonce: 1})
		kept, keptErr := network.nodes[0].FindNonceUse(t.Context(), chain.NonceKey{Nonce: 2})
		require.NoError(t, errors.Join(renumberedErr, keptErr))
		if renumbered.Payment.Amount == kept.Payment.Amount {
			return errors.New("row 1 was paid with nonce 1, and again with nonce 2")
		}
		return nil
	}
	t.Run("the first run had only a part of the trace", func(t *testing.T) {
		network := startFakeNetwork(t, 1, 10, 1000)
		network.runLoad(t.Context(), Options{TracePath: writeTrace(t, firstRows)})
		knownissue.ExpectFailure(t, "keep-nonces-after-renumbering", findSecondPayment(network, writeTrace(t, firstRows+"0,0,1,3,1\n")))
	})
	t.Run("a run that sent none of the rows has recorded their nonces as kept", func(t *testing.T) {
		network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, firstRows)
		network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "time_ms,from,to,amount,nonce\n0,2,1,1,0\n200,0,1,1,0\n"), KeepNonces: true, Duration: 100 * time.Millisecond})
		_, err := Run(t.Context(), otherDirectory{network, t.TempDir()}, Options{TracePath: path})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, "keep-nonces-after-renumbering", findSecondPayment(network, path))
	})
	t.Run("the first run has finished", func(t *testing.T) {
		network, path := startFakeNetwork(t, 1, 10, 1000), writeTrace(t, formatInterleavedTrace(ledger.GuaranteedGaps+1, 0))
		first, _ := network.runLoad(t.Context(), Options{TracePath: path})
		var violation error
		if second, _ := network.runLoad(t.Context(), Options{TracePath: path, KeepNonces: true}); second.Accepted != first.Accepted {
			violation = fmt.Errorf("the repetition reports %d of %d paid rows as accepted", second.Accepted, first.Accepted)
		}
		knownissue.ExpectFailure(t, "keep-nonces-after-renumbering", violation)
	})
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
