package ledgerclient

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

// Neither node serves, so that a probe waits for both. The one at height 10 is in epoch 1.
func TestReaderIgnoresAHigherNodeOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		epoch          *uint32
		expectedHeight uint64
	}{"earlier epoch": {new(uint32(0)), 10}, "same epoch": {new(uint32(1)), 40}, "release 2": {nil, 40}} {
		network := &testNetwork{Network: apitest.StartForTest(t, 2), directory: t.TempDir()}
		for index, node := range network.Nodes {
			status := node.GetStatus()
			status.Health, status.Epoch, status.AcceptedHeight = client.HealthStalled, new(uint32(1)), 10
			if index == 1 {
				status.Epoch, status.AcceptedHeight = test.epoch, 40
			}
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) }))
			t.Cleanup(server.Close)
			node.URL = server.URL
		}
		ledger, err := New(network)
		require.NoError(t, err)
		reader, err := ledger.OpenReader(t.Context())
		require.NoError(t, err)
		assert.Equal(t, test.expectedHeight, reader.MinHeight, name)
	}
}

// Neither node reports an epoch. One serves at height 10 in epoch 1. The other is stalled at height 40, and refuses to read its blocks.
func TestReaderIgnoresAHigherNodeOfRelease2WithDroppedBlocks(t *testing.T) {
	t.Parallel()
	network := &testNetwork{Network: apitest.StartForTest(t, 2), directory: t.TempDir()}
	for index, node := range network.Nodes {
		status, block := node.GetStatus(), client.Block{}
		status.Health, status.Epoch, status.AcceptedHeight, block.Epoch = client.HealthServing, nil, 10, 1
		if index == 1 {
			status.Health, status.AcceptedHeight = client.HealthStalled, 40
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path == "/v1/status":
				_ = json.NewEncoder(writer).Encode(status)
			case index == 0:
				_ = json.NewEncoder(writer).Encode(block)
			default:
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(server.Close)
		node.URL = server.URL
	}
	ledger, err := New(network)
	require.NoError(t, err)
	for range 20 { // A probe misses the stalled node if it answers after probeGracePeriod.
		reader, err := ledger.OpenReader(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 10, reader.MinHeight)
	}
}
