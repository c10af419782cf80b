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
	}{"earlier epoch": {new(uint32(0)), 10}, "same epoch": {new(uint32(1)), 40}} {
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
