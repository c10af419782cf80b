package cluster

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

func TestChurnOffersALogBeforeItDeletesTheNode(t *testing.T) {
	t.Parallel()
	network, lineCount := startNetwork(t, UpOptions{NodeCount: 5}), 0
	ctx, endCommand, err := network.BeginCommand(t.Context())
	require.NoError(t, err)
	defer endCommand()
	c := &churner{network: network, beforeDelete: func(ctx context.Context, names []string) {
		require.NoError(t, network.ReadLogs(ctx, observe.LogOptions{Selector: plan.Selector{Names: names}, LineCount: 1}, func(observe.LogLine) error {
			lineCount++
			return nil
		}))
	}}
	_, err = c.applyAction(ctx, plan.ChurnDrain, []string{"n4"})
	require.NoError(t, err)
	require.Positive(t, lineCount)
	require.NoDirExists(t, network.GetPath("nodes", "n4"))
}

func TestEvictedUnmanagedNodeIsListedWhileItIsDiverged(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	var health atomic.Value
	// The status is also a valid roster without members.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(writer).Encode(client.Status{Name: "extra", GenesisHash: genesis.Hash.String(), Health: health.Load().(string)}))
	}))
	defer server.Close()
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		current.UnmanagedNodes = []inventory.Node{{Name: "extra", APIURL: server.URL, State: inventory.Active, Unmanaged: true}}
		return nil
	}))
	discoverNodes := func(reportedHealth string) []inventory.NodeStatus {
		health.Store(reportedHealth)
		current, err := network.ReadState()
		require.NoError(t, err)
		search := &observe.Discovery{Network: network.Observer, Current: current, Timeout: hosttest.WaitTimeout}
		require.True(t, search.ReadRoster(t.Context(), server.URL))
		network.RecordUnmanagedNodes(t.Context(), current, search.Found, search.IsMember)
		return search.Found
	}

	for range 2 {
		require.Len(t, discoverNodes(client.HealthDiverged), 1)
	}
	stored, err := network.ReadState()
	require.NoError(t, err)
	require.Empty(t, stored.UnmanagedNodes, "a recovery must not wait for the node")
	require.Empty(t, discoverNodes(client.HealthDraining))
}
