package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/knownissue"
)

// recoveredNetwork has announced epoch 1. With reportsStall, its status shows n0 stalled in epoch 0.
type recoveredNetwork struct {
	ledgerclient.Network
	reportsStall bool
}

func (recoveredNetwork) GetAnnouncedEpoch() (uint32, error) { return 1, nil }

func (n recoveredNetwork) GetStatus(ctx context.Context, selector cluster.Selector) (*cluster.Report, error) {
	report, err := n.Network.GetStatus(ctx, selector)
	if n.reportsStall {
		report.Nodes[0].SetDetail(&client.Status{Name: "n0", Health: client.HealthStalled, Epoch: new(uint32(0))})
	}
	return report, err
}

func TestGeneratorsGetNoEndpointOfADroppedEpoch(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	hasDroppedEndpoint := false
	intercepted := interceptedNetwork{network, func(_ context.Context, request json.RawMessage) json.RawMessage {
		if bytes.Contains(request, []byte(network.nodes[0].record.APIURL+`"`)) {
			hasDroppedEndpoint = true
		}
		return request
	}}
	summary, err := Run(t.Context(), recoveredNetwork{intercepted, true}, Options{TracePath: writeTrace(t, "from,to,amount\n1,2,7\n"), FromSites: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.Accepted)
	require.False(t, hasDroppedEndpoint)
}

func TestAgentOfRelease2IgnoresADroppedEpochThatTheStatusMissed(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	options := Options{TracePath: writeTrace(t, "from,to,amount,nonce\n1,2,7,0\n"), KeepNonces: true, FromSites: true}
	network.runLoad(t.Context(), options)
	network.setStalled(true)
	network.nodes[0].server.PublishState(api.State{AcceptedHeight: network.nodes[0].GetStatus().AcceptedHeight, Health: client.HealthStalled, ServesReads: true})
	intercepted := interceptedNetwork{network, func(_ context.Context, request json.RawMessage) json.RawMessage {
		return bytes.ReplaceAll(request, []byte("min_epoch"), []byte("unknown_field"))
	}}
	summary, err := Run(t.Context(), recoveredNetwork{intercepted, false}, options)
	var violation error
	if err == nil && summary.Accepted > 0 {
		violation = errors.New("a row counts as accepted in epoch 0, expected no answer below epoch 1")
	}
	knownissue.ExpectFailure(t, "older-agent-believes-dropped-epoch", violation)
}
