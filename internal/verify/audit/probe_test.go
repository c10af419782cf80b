package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// Only n0 was serving when the audit last polled the nodes, and it has been paused since.
func TestProbeLeavesTheOnlyNodeWhoseLastStatusWasServing(t *testing.T) {
	t.Parallel()
	for health, expected := range map[string]results.Status{client.HealthServing: results.Accepted, client.HealthCatchingUp: results.Pending} {
		n := newFakeNetwork(t, 6)
		setHealth := func(health string) {
			n.runLocked(func() {
				for _, node := range n.nodes[1:] {
					node.health = health
				}
			})
		}
		setHealth(client.HealthStalled)
		auditor := n.newAuditor(Options{})
		require.NoError(t, auditor.pollAllNodes(t.Context()))
		setHealth(health)
		n.runLocked(func() { n.nodes[0].isDown = true })
		prober, err := auditor.newProber(t.Context())
		require.NoError(t, err)
		prober.sendProbe(t.Context(), 0, chain.Payment{From: prober.account, To: prober.account})
		var statuses []results.Status
		require.NoError(t, auditor.probes.scanValues(func(row results.Row) { statuses = append(statuses, row.Status) }))
		assert.Equal(t, []results.Status{expected}, statuses)
	}
}
