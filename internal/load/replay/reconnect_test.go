package replay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
)

func TestEndlessLoadContinuesAfterEveryAgentHasRestarted(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	for _, site := range []string{"site0", "site1"} {
		network.addAgent(inventory.HostRecord{Address: site, Site: site}, restartAgent)
	}
	stop := make(chan struct{})
	network.runUntilCleanup(func(context.Context) {
		network.waitUntilUsed(100)
		close(stop)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	summary, err := Run(ctx, network, Options{Rate: 100, Duration: MaxDuration, FromSites: true, Stop: stop})
	require.NoError(t, err)
	require.NoError(t, summary.Check())
	require.Equal(t, summary.Submitted, summary.Accepted)
	require.Contains(t, summary.Format(), "the agent has restarted")
}
