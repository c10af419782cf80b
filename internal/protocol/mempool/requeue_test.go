package mempool

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResendsOfOverdueTransfersTakeBoundedMemory(t *testing.T) {
	const entryCount, now = 100, time.Minute
	q := NewQueue(1000)
	for nonce := range uint64(entryCount) {
		addTransfer(q, now, 1, nonce, time.Duration(nonce))
	}
	for range 1000 {
		for _, entry := range q.Take(now, 14, 14, math.MaxInt, isAnyEntry) {
			q.Requeue(now, entry)
		}
	}
	require.LessOrEqual(t, max(len(q.oldest), len(q.newest)), 2*entryCount+1)
	require.Len(t, q.Take(now, 1000, 1000, math.MaxInt, isAnyEntry), entryCount)
}
