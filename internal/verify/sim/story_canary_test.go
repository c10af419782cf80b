package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/protocol/message"
)

func TestFalseClaimOfLostVotesDoesNotStopRestartedNodes(t *testing.T) {
	for _, restartedCount := range []int{1, 4} {
		t.Run(fmt.Sprint("restarted=", restartedCount), func(t *testing.T) {
			runStory(t, 3, 5, func(_ *testing.T, c *Cluster) {
				const heardSequenceOffset = message.HeaderSize + 24
				faulty := c.nodes[4]
				faulty.sickness.rewriteDatagram = func(payload []byte) {
					if message.Kind(payload[1]) == message.KindAnswer {
						binary.BigEndian.PutUint64(payload[heardSequenceOffset:], 1<<60)
					}
				}
				restartNodes := func() {
					for _, n := range c.nodes[:restartedCount] {
						n.crash()
						n.start()
					}
				}
				restartNodes()
				c.runFor(time.Second)
				faulty.crash()
				c.requireProgress(10, 10*time.Second)
				restartNodes()
				c.requireProgress(10, 10*time.Second)
			})
		})
	}
}

func TestRunningNodeWithAFalseEpochStopsNoOther(t *testing.T) {
	runStory(t, 1, 5, func(t *testing.T, c *Cluster) {
		c.nodes[0].sickness.rewriteDatagram = func(payload []byte) { payload[message.HeaderSize-1] = 1 }
		c.runFor(15 * time.Second)
		var violation error
		for _, n := range c.nodes[1:] {
			if !n.status.Voting {
				violation = fmt.Errorf("%s does not vote: %s", n.name, n.status.Reason)
			}
		}
		knownissue.ExpectFailure(t, "false-epoch", violation)
	})
}
