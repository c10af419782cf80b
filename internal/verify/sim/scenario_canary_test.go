package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/protocol/message"
)

func restartNodes(nodes []*node) {
	for _, n := range nodes {
		n.crash()
		n.start()
	}
}

// receiptFault is what a canary does to its replies to requests for a receipt.
type receiptFault string

const validReceipts, invalidReceipts, missingReceipts receiptFault = "valid", "invalid", "missing"

// runFalseClaimScenario runs scenario on five nodes, of which some have restarted beside a canary that overstates
// HeardSequence. The canary is stopped when scenario begins.
func runFalseClaimScenario(t *testing.T, receipts receiptFault, scenario func(t *testing.T, c *Cluster, canary *node)) {
	for _, restartedCount := range []int{1, 4} {
		t.Run(fmt.Sprint("restarted=", restartedCount), func(t *testing.T) {
			runScenario(t, 3, 5, func(t *testing.T, c *Cluster) {
				const heardSequenceOffset = message.HeaderSize + 24
				canary := c.nodes[4]
				canary.degradation.rewriteDatagram = func(payload []byte) {
					if kind := message.Kind(payload[1]); kind == message.KindAnswer {
						binary.BigEndian.PutUint64(payload[heardSequenceOffset:], 1<<60)
					} else if kind == message.KindReceiptReply && receipts == invalidReceipts {
						clear(payload[len(payload)-len(message.Receipt{}):])
					} else if kind == message.KindReceiptReply && receipts == missingReceipts {
						clear(payload[message.HeaderSize:]) // Without its stamp, it answers no request.
					}
				}
				restartNodes(c.nodes[:restartedCount])
				c.runFor(time.Second)
				canary.crash()
				scenario(t, c, canary)
			})
		})
	}
}

func TestFalseClaimOfLostVotesDoesNotStopRestartedNodes(t *testing.T) {
	for _, receipts := range []receiptFault{validReceipts, invalidReceipts, missingReceipts} {
		t.Run("receipts="+string(receipts), func(t *testing.T) {
			runFalseClaimScenario(t, receipts, func(t *testing.T, c *Cluster, _ *node) {
				expectedHeight := len(c.checker.accepted) + 10
				c.runFor(10 * time.Second)
				var violation error
				if height := len(c.checker.accepted); height < expectedHeight {
					violation = fmt.Errorf("the height is %d, expected %d; n0 reports: %s", height, expectedHeight, c.nodes[0].status.Reason)
				}
				if receipts != missingReceipts {
					require.NoError(t, violation)
				} else {
					knownissue.ExpectFailure(t, "false-claim-outlasts-restart", violation)
					require.ErrorContains(t, violation, "n4 remembers votes that this disk lacks")
				}
			})
		})
	}
}

func TestRollbackEndsTheStallOverAFalseClaimOfLostVotes(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsAgain=", restartsAgain), func(t *testing.T) {
			runFalseClaimScenario(t, missingReceipts, func(_ *testing.T, c *Cluster, canary *node) {
				if c.runFor(5 * time.Second); restartsAgain {
					restartNodes(c.nodes[:4])
					c.runFor(5 * time.Second)
				}
				canary.endDegradation()
				c.requireVoting(10*time.Second, c.nodes...)
				c.requireProgress(10, 10*time.Second)
			})
		})
	}
}
