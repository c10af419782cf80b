package statesync

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/knownissue"
)

// One client resends 500 transfers a second, from more blocks than the cache of verified uses holds.
func TestLookupsOfPrunedTransfersStayWithinTheArchivesByteRate(t *testing.T) {
	const blockCount, transfersPerBlock, lookupCount, lookupInterval = 12, 4096, 240, 2 * time.Millisecond
	runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
		c := newTestChain(0, 0)
		node, archive := network.addPeer(c, 1, 0), network.addArchive(c)
		var head Head
		for blockIndex := range uint64(blockCount) {
			transfers, outcomes := make([]chain.Transfer, transfersPerBlock), make([]chain.Outcome, transfersPerBlock)
			for index := range transfers {
				transfers[index].Nonce, outcomes[index] = blockIndex*transfersPerBlock+uint64(index), chain.Accepted
			}
			header := chain.Header{Rules: chain.Rules2, Height: head.Height + 1, Parent: head.BlockID, OutcomesHash: chain.HashOutcomes(outcomes)}
			block := chain.NewBlock(header, nil, transfers)
			require.NoError(t, archive.storage.History.Append(chain.ExecutedBlock{Block: block, Outcomes: outcomes}))
			head = Head{Height: block.Height, BlockID: block.ID}
		}
		node.storage.History.AdvanceAccumulator(ancestry.New(ancestry.MaxSpanLength, head))
		var servedBytes atomic.Int64
		handle := archive.handlers[methodBlocks]
		archive.Handle(methodBlocks, func(ctx context.Context, from chain.ValidatorID, request []byte) ([]byte, error) {
			reply, err := handle(ctx, from, request)
			servedBytes.Add(int64(len(reply)))
			return reply, err
		})

		startedAt := time.Now()
		for index := range uint64(lookupCount) {
			key := chain.NonceKey{Nonce: index%blockCount*transfersPerBlock + index}
			report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(interval.All.Last), key)
			require.NoError(t, err)
			require.NotNil(t, report.Use)
			time.Sleep(lookupInterval)
		}
		var violation error
		if byteRate := float64(servedBytes.Load()) / time.Since(startedAt).Seconds(); byteRate > maxServedBytesPerSecond {
			violation = fmt.Errorf("the archive served %.0f bytes/s of blocks for look-ups, expected at most %d", byteRate, maxServedBytesPerSecond)
		}
		knownissue.ExpectFailure(t, "pruned-lookups-lack-budget", violation)
	})
}
