package ledgerclient

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/knownissue"
)

// The first opening has a nonce beside those of the load, and reaches the network only after its repetition.
func TestOpeningThatIsRepeatedDuringOrAfterALoadOpensOneAccount(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"during", "after", "in another directory"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, ledger := startNetwork(t)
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
			require.NoError(t, interrupted.AddPending([]chain.Payment{first}))
			require.NoError(t, interrupted.Release())
			_, err = ledger.submitPayment(t.Context(), chain.Payment{From: 1, To: 1}) // A row of the load.
			require.NoError(t, err)

			if name != "during" {
				releaseLoad()
			}
			if name == "in another directory" {
				ledger, err = New(&testNetwork{Network: network.Network, directory: t.TempDir()})
				require.NoError(t, err)
			}
			repeated, err := ledger.SendNewPayment(t.Context(), opening)
			require.NoError(t, err)
			require.EqualValues(t, apitest.AccountCount, repeated.Account)
			delayed, err := ledger.submitPayment(t.Context(), first)
			require.NoError(t, err)
			var violation error
			if delayed.Reason != client.ReasonNonceConflict {
				violation = fmt.Errorf("the first opening is %s too", delayed.Status)
			}
			if name == "in another directory" {
				knownissue.ExpectFailure(t, "repeated-opening-from-another-directory", violation)
			} else {
				require.NoError(t, violation)
			}
		})
	}
}
