package statesync

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
)

func TestSequentialReadsMeetTheirDeadline(t *testing.T) {
	const blockCount, readTimeout = 200, 3 * time.Second
	for name, test := range map[string]struct {
		// Each block from firstLargeHeight on adds blockTime to the roundTrip of its reply.
		roundTrip, blockTime          time.Duration
		firstLargeHeight              uint64
		maxCallCount, maxFailureCount int
	}{
		"narrow link":                {blockTime: 200 * time.Millisecond, maxCallCount: 40},
		"large blocks after empty":   {blockTime: 200 * time.Millisecond, firstLargeHeight: 2, maxCallCount: 40},
		"no time after a read-ahead": {blockTime: 2500 * time.Millisecond, firstLargeHeight: 2, maxCallCount: blockCount + 2, maxFailureCount: 1},
		"block exceeds the deadline": {blockTime: 8 * time.Second, maxCallCount: blockCount},
		"distant holder":             {roundTrip: 600 * time.Millisecond, maxCallCount: 10},
	} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c := newTestChain(blockCount, 0)
				archive, local := network.addArchive(c, interval.Range{First: 1, Last: blockCount}), network.addPeer(c, blockCount, blockCount)
				handle := archive.handlers[methodBlocks]
				archive.Handle(methodBlocks, func(ctx context.Context, from chain.ValidatorID, data []byte) ([]byte, error) {
					var request rangeRequest
					if err := json.Unmarshal(data, &request); err != nil {
						return nil, err
					}
					if !clock.Sleep(ctx, test.roundTrip+test.blockTime*time.Duration(request.To+1-max(request.From, test.firstLargeHeight))) {
						return nil, ctx.Err()
					}
					return handle(ctx, from, data)
				})
				remote, failureCount := NewRemoteHistory(local.client), 0
				for height := uint64(1); height <= blockCount; {
					ctx, cancel := context.WithTimeout(t.Context(), readTimeout)
					block, err := remote.ReadBlock(ctx, height)
					if cancel(); err != nil {
						failureCount++
						require.LessOrEqual(t, failureCount, test.maxFailureCount, "height %d: %v", height, err)
						continue
					}
					require.Equal(t, c.blocks[height].ID, block.ID)
					height++
				}
				require.LessOrEqual(t, network.callCounts[methodBlocks], test.maxCallCount)
			})
		})
	}
}
