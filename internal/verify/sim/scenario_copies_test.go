package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

// Four of five disks are intact copies. Nothing shows them that the fifth key has no disk elsewhere with later votes.
func TestCopyOfANetworkWithAWipedNodeResumes(t *testing.T) {
	runScenario(t, 1, 5, func(t *testing.T, c *Cluster) {
		for _, n := range c.nodes {
			n.crash()
		}
		for _, n := range c.nodes[:4] {
			n.disk.isUnverified = true
			n.start()
		}
		c.nodes[4].restartWiped()
		c.runFor(30 * time.Second)
		var violation error
		if copied := c.nodes[0]; !copied.isServing() {
			require.Regexp(t, `do not answer \(n4\).*wiped.*snownet recover --force`, copied.status.Reason)
			violation = fmt.Errorf("n0 is %s (%s), expected serving", copied.status.Health, copied.status.Reason)
		}
		knownissue.ExpectFailure(t, "copy-with-wiped-node", violation)
	})
}
