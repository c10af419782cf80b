package forward_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
)

func TestGapBetweenBlocksFindsAFailedCollector(t *testing.T) {
	const transferCount = 10
	for hasFailed, expectedCount := range map[bool]int{false: 0, true: transferCount} {
		h := newHolderOverBudget(t, parttest.NewWithID(t, 300, 7))
		for range 200 {
			h.Peers.NoteRoundTrip(time.Millisecond, true)
		}
		h.attachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{}))
		h.submit(transferCount, transferCount, 0)
		collector := slices.DeleteFunc(h.run(50*time.Millisecond, nil), func(batch sentBatch) bool { return len(batch.Ages) == 0 })[0].to
		sent := h.run(250*time.Millisecond, func(batch sentBatch, _ *message.Ack) bool { return !hasFailed || batch.to != collector })
		reroutedCount := countTransfers(slices.DeleteFunc(sent, func(batch sentBatch) bool { return batch.to == collector }))
		require.Equal(t, expectedCount, min(reroutedCount, transferCount), "hasFailed=%v", hasFailed)
	}
}
