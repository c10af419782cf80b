package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
)

func TestDatagramHoldsAsManyTransfersAsTheirReferencesAllow(t *testing.T) {
	for referenceCount, expectedCount := range map[uint32]int{0: 14, 3: 14, 5: 13, 40: 13} {
		v := parttest.New(t, 9)
		forwarder := newForwarder(v)
		var submitted, sent []chain.Transfer
		for index := range uint32(40) {
			transfer := newTransfer(1, uint64(index))
			if index < referenceCount {
				transfer.Reference = 1 + uint64(index)
			}
			submitted = append(submitted, *transfer)
			require.NoError(t, forwarder.Submit(transfer, 0))
		}
		for range 50 {
			_, batches := runForwarder(v, forwarder, time.Millisecond)
			for _, batch := range batches {
				if len(sent) == 0 {
					require.Len(t, batch.Transfers, expectedCount, "%d references", referenceCount)
				}
				sent = append(sent, batch.Transfers...)
				forwarder.NoteAck(message.Ack{Stamp: batch.Stamp})
			}
		}
		require.ElementsMatch(t, submitted, sent)
	}
}
