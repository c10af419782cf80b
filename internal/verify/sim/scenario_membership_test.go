package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// A new node requests its join, crashes, and is drained. The request reaches the proposer after the node has gone.
func TestDrainCancelsADelayedJoin(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run("wiped="+strconv.FormatBool(isWiped), func(t *testing.T) {
			runScenario(t, 2, 4, func(t *testing.T, c *Cluster) {
				joiner := c.createNode()
				join := chain.RosterChange{Kind: chain.Join, RequestHeight: c.checker.acknowledgedHeight, Validator: joiner.getValidator()}
				if isWiped {
					joiner.replaceKey()
				}
				joiner.drain()
				joiner.start()
				c.runUntil(5*time.Second, func() error {
					if !joiner.hasLeft {
						return fmt.Errorf("%s has not finished its drain", joiner.name)
					}
					return nil
				})
				c.repeat(100*time.Millisecond, func() {
					c.nodes[0].engine.SubmitChange(c.nodes[0].readClock(), join)
					c.nodes[0].step()
				})
				c.requireProgress(2*int(c.genesis.Parameters.Depth), 20*time.Second)
				require.Equal(t, 4, c.nodes[0].status.RosterSize)
			})
		})
	}
}

// A bare quorum restarts, so it suspects nobody at first, and one of its members is draining.
func TestLeaveAfterARestartDoesNotRemoveTheQuorum(t *testing.T) {
	runScenario(t, 4, 10, func(_ *testing.T, c *Cluster) {
		proposer := c.findProposer()
		survivors := append(c.drawNodes(c.checker.getQuorumSize(len(c.nodes))-1, func(n *node) bool { return n != proposer }), proposer)
		for _, n := range c.nodes {
			n.crash()
		}
		c.runFor(2 * time.Second)
		leave := chain.RosterChange{Kind: chain.Leave, RequestHeight: c.checker.acknowledgedHeight, Validator: survivors[0].getValidator()}
		survivors[0].drain()
		for _, n := range survivors {
			n.start()
			n.engine.SubmitChange(n.readClock(), leave)
			n.step()
		}
		c.requireProgress(3*int(c.genesis.Parameters.Depth), time.Minute)
	})
}
