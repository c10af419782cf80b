package replay

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// recoveredNetwork has announced epoch 1.
type recoveredNetwork struct {
	ledgerclient.Network
}

func (recoveredNetwork) GetAnnouncedEpoch() (uint32, error) { return 1, nil }

func TestGeneratorOnAnAgentIgnoresADroppedEpoch(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 8, 100)
	network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
	options := Options{TracePath: writeTrace(t, "from,to,amount,nonce\n1,2,7,0\n"), KeepNonces: true, FromSites: true}
	network.runLoad(t.Context(), options)
	network.setStalled(true)
	network.mutex.Lock()
	stalled := api.State{AcceptedHeight: network.height, BlockID: network.headID, Health: client.HealthStalled, ServesReads: true}
	network.mutex.Unlock()
	options.ReportProgress = func(format string, _ ...any) {
		if strings.HasPrefix(format, "if this replay is interrupted") { // The look-ups before it need confirmed answers.
			network.nodes[0].server.PublishState(stalled)
		}
	}
	options.DrainTimeout = time.Second
	summary, err := Run(t.Context(), recoveredNetwork{network}, options)
	require.NoError(t, err)
	require.Zero(t, summary.Accepted)
	require.EqualValues(t, 1, summary.Pending)
}
