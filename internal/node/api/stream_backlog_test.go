package api_test

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func TestNewTransferDoesNotWaitForBlockedLookupsOfItsStream(t *testing.T) {
	const repeatCount = 1500
	network, node, nodeClient := startNode(t)
	released := make(chan struct{})
	defer close(released)
	node.BeforeLookup = func(context.Context) { <-released }
	settled := network.Sign(1, 2, 10, 0)
	_, err := nodeClient.Submit(t.Context(), settled, 0)
	require.NoError(t, err)
	network.AcceptBlock()

	node.SetLookupError(context.DeadlineExceeded)
	stream := openStream(t, node)
	go func() { _, _ = io.Copy(io.Discard, stream.body) }() // It ends with the stream.
	stream.writeLines(strings.Repeat(encodeJSON(t, settled)+"\n", repeatCount) + encodeJSON(t, network.Sign(2, 1, 10, 0)))
	clocktest.WaitUntil(t, 3*apitest.WaitTimeout, "the new transfer is submitted", func() bool {
		return node.Server.GetCounters()["api_submitted_transfers"] == 1+repeatCount+1
	})
	network.AcceptBlock() // The stream ends only after its last answer.
}
