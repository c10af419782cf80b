package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestTraceFailsIfAnotherClientTakesItsNonce(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.setStalled(true)
	go func() {
		network.waitUntil(func() bool { return len(network.pool) > 0 })
		network.mutex.Lock()
		defer network.mutex.Unlock()
		rival := network.pool[0]
		rival.To++
		outcomes, _ := network.ledger.Apply([]chain.Transfer{rival})
		network.uses[rival.NonceKey()] = chain.NonceUse{Payment: rival.Payment, Height: network.height + 1, Outcome: outcomes[0]}
		network.isStalled = false
	}()
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "time_ms,from,to,amount\n0,1,2,10\n"), Ordered: true})
	require.ErrorContains(t, summary.Check(), "1 payments of the trace were not made")
}
