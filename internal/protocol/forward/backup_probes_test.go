package forward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/parttest"
)

func TestDetouredTransferIsCopiedOnceTheProposerAcknowledgesAgain(t *testing.T) {
	h, detoured := newHolder(parttest.New(t, 9)), newTransfer(1, 0)
	require.NoError(t, h.Submit(detoured, 0))
	runForwarder(h.Validator, h.Forwarder, 50*time.Millisecond) // The packet to the proposer is lost.
	require.Len(t, h.forwardAndAcknowledge(250*time.Millisecond), 1)
	require.NoError(t, h.Submit(newTransfer(2, 0), 0))
	require.Contains(t, h.forwardAndAcknowledge(50*time.Millisecond), *detoured)
}
