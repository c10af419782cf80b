package api

import (
	"encoding/json"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func (p *pipeServer) postBatchOfSize(size int, query string) net.Conn {
	body, err := json.Marshal(slices.Repeat([]client.Transfer{{Signature: p.signer.Sign(chain.Payment{}).Signature}}, size))
	require.NoError(p.t, err)
	return p.writeRequest(formatRequest("POST", "/v1/transfers"+query, string(body)))
}

// addDebt delays the next turn of budget by duration.
func addDebt(budget *checkBudget, duration time.Duration) {
	for now := time.Now(); budget.cpuTime.ReserveN(now, int(checkBurst)).DelayFrom(now) < duration; {
	}
}

func TestBatchWaitsOnlyForBatchesOfSimilarSize(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		// No slot is free for batches of 128 to 255 transfers.
		const size, lengthInBits = 128, 8
		checks, slotCount := p.batchChecks[lengthInBits], int64(max(minBatchChecks, runtime.GOMAXPROCS(0)))
		require.True(t, checks.TryAcquire(slotCount))
		waiting := p.postBatchOfSize(size, "")
		require.Zero(t, p.counters.submitted.Load())
		p.postBatchOfSize(size-1, "")
		require.EqualValues(t, size-1, p.counters.submitted.Load())
		checks.Release(slotCount)
		synctest.Wait()
		require.EqualValues(t, 2*size-1, p.counters.submitted.Load())
		require.NoError(t, waiting.Close())
		require.True(t, checks.TryAcquire(slotCount))
	})
}

func TestEvictedBatchIsAnsweredWithinTheResultBudget(t *testing.T) {
	const size, debtTime = maxTurnSize + 1, 4 * evictedWriteTimeout
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		evicted := p.postBatchOfSize(size, "?wait=30s")
		time.Sleep(2 * minRequestIdleTime)
		startedAt := time.Now()
		addDebt(p.resultBudget, debtTime)
		p.batchResults.takeEarliest(func(held *slot) *time.Time { return held.idleSince.Load() }).evict()
		statusCode, err := p.readResponse(evicted)
		require.Equal(t, []any{http.StatusServiceUnavailable, nil}, []any{statusCode, err})
		require.GreaterOrEqual(t, time.Since(startedAt), debtTime-time.Millisecond)
	})
}
