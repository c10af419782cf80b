package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/message"
)

func restartNodes(nodes []*node) {
	for _, n := range nodes {
		n.crash()
		n.start()
	}
}

// removeProof returns payload as release 4 sends it.
func removeProof(payload []byte) []byte {
	reader := wire.NewReader(payload)
	switch kind, _ := message.ReadHeader(&reader); kind {
	case message.KindQuery:
		new(message.Query).Read(&reader)
	case message.KindAnswer:
		new(message.Answer).Read(&reader)
	default:
		return payload
	}
	rest := reader.ReadRest()
	heartbeats, _, _ := message.SplitProof(rest)
	return payload[:len(payload)-len(rest)+len(heartbeats)]
}

// receiptFault is what a canary does to the receipts that it sends.
type receiptFault string

const validReceipts, invalidReceipts, missingReceipts receiptFault = "valid", "invalid", "missing"

// runFalseClaimScenario runs scenario on five nodes, of which some have restarted beside a canary that overstates
// HeardSequence. The canary is stopped when scenario begins.
func runFalseClaimScenario(t *testing.T, receipts receiptFault, omitsProofs bool, scenario func(t *testing.T, c *Cluster, canary *node)) {
	for _, restartedCount := range []int{1, 4} {
		t.Run(fmt.Sprint("restarted=", restartedCount), func(t *testing.T) {
			runScenario(t, 3, 5, func(t *testing.T, c *Cluster) {
				const heardSequenceOffset, receiptSize = message.HeaderSize + 24, len(message.Receipt{})
				canary := c.nodes[4]
				canary.degradation.rewriteDatagram = func(payload []byte) []byte {
					if kind := message.Kind(payload[1]); kind == message.KindAnswer {
						binary.BigEndian.PutUint64(payload[heardSequenceOffset:], 1<<60)
						if !omitsProofs && receipts != validReceipts {
							clear(payload[len(payload)-1-receiptSize : len(payload)-1])
						}
					} else if kind == message.KindReceiptReply && receipts == invalidReceipts {
						clear(payload[len(payload)-receiptSize:])
					} else if kind == message.KindReceiptReply && receipts == missingReceipts {
						clear(payload[message.HeaderSize:]) // Without its stamp, it answers no request.
					}
					if omitsProofs {
						return removeProof(payload)
					}
					return payload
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
	for _, omitsProofs := range []bool{false, true} {
		for _, receipts := range []receiptFault{validReceipts, invalidReceipts, missingReceipts} {
			if omitsProofs && receipts == missingReceipts {
				continue // See TestRollbackEndsTheStallOverAFalseClaimOfLostVotes.
			}
			t.Run(fmt.Sprintf("omitsProofs=%t,receipts=%s", omitsProofs, receipts), func(t *testing.T) {
				runFalseClaimScenario(t, receipts, omitsProofs, func(_ *testing.T, c *Cluster, _ *node) { c.requireProgress(10, 10*time.Second) })
			})
		}
	}
}

// The canary sends exactly what a correct witness of release 4 sends whose replies are lost, so its claim must hold.
func TestRollbackEndsTheStallOverAFalseClaimOfLostVotes(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsAgain=", restartsAgain), func(t *testing.T) {
			runFalseClaimScenario(t, missingReceipts, true, func(t *testing.T, c *Cluster, canary *node) {
				c.runFor(5 * time.Second)
				require.Contains(t, c.nodes[0].status.Reason, "n4 remembers votes that this disk lacks")
				if restartsAgain {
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
