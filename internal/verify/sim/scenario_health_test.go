package sim

import (
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
)

func TestNodesKeepServingThroughSnapshotsAndIdleness(t *testing.T) {
	parameters := chain.DefaultParameters()
	parameters.Depth, parameters.SnapshotInterval = 8, 24
	runScenarioWithParameters(t, 10, 3, parameters, func(_ *testing.T, c *Cluster) {
		c.requireReadiness()
		c.setLoad(500)
		c.requireProgress(4*int(parameters.SnapshotInterval), 30*time.Second)
		c.finishLoad(promisedLatency)
		c.requireProgress(4, 30*time.Second)
	})
}
