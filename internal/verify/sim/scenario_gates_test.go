package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/protocol/message"
)

// requireVoting fails the run unless all of nodes serve and vote within timeout.
func (c *Cluster) requireVoting(timeout time.Duration, nodes ...*node) {
	c.runUntil(timeout, func() error {
		for _, n := range nodes {
			if !n.isServing() || !n.status.Voting {
				return fmt.Errorf("%s is %s (%s)", n.name, n.status.Health, n.status.Reason)
			}
		}
		return nil
	})
}

func TestRestartedNodesVoteAlthoughALiveMemberCannotAnswerThem(t *testing.T) {
	for name, cutCount := range map[string]int{"from all": 5, "from two": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 6, func(t *testing.T, c *Cluster) {
				degraded := c.nodes[5]
				degraded.degradation.cannotHear = map[*node]bool{}
				for _, n := range c.nodes[:cutCount] {
					degraded.degradation.cannotHear[n] = true
				}
				c.runFor(3 * time.Second)
				if cutCount == 5 {
					require.Equal(t, 5, c.nodes[0].status.LiveCount, "a node that receives nothing keeps its heartbeat still")
					require.Equal(t, 1, degraded.status.LiveCount)
				}
				for _, n := range c.nodes[:2] {
					n.crash()
					n.start()
					c.requireVoting(3*time.Second, n)
				}
				c.requireProgress(10, 2*time.Second)
			})
		})
	}
}

func TestFifthWithAnotherEncodingOfAnswersDoesNoLastingHarm(t *testing.T) {
	const heardSequenceOffset, acceptedHeightOffset = message.HeaderSize + 24, message.HeaderSize + 32
	for field, offset := range map[string]int{"HeardSequence": heardSequenceOffset, "AcceptedHeight": acceptedHeightOffset} {
		for _, nodeCount := range []int{5, 70} {
			t.Run(fmt.Sprintf("%s,nodes=%d", field, nodeCount), func(t *testing.T) {
				runScenario(t, 1, nodeCount, func(t *testing.T, c *Cluster) {
					c.runFor(4 * time.Second)
					faulty, correct := c.nodes[:nodeCount/stoppedDivisor], c.nodes[nodeCount/stoppedDivisor:]
					for _, n := range faulty {
						n.degradation.rewriteDatagram = func(payload []byte) []byte {
							if message.Kind(payload[1]) == message.KindAnswer {
								binary.LittleEndian.PutUint64(payload[offset:], binary.BigEndian.Uint64(payload[offset:]))
							}
							return payload
						}
					}
					for range 30 {
						c.runFor(superviseInterval)
						c.requireVoting(0, correct...)
					}
					correct[0].crash()
					correct[0].start()
					c.runFor(2 * time.Second)

					for _, n := range faulty {
						n.crash()
						n.endDegradation()
					}
					c.runUntilRecovered(10 * time.Second)
					for index, n := range c.nodes {
						require.Equal(t, c.genesis.Validators[index].ID, n.disk.id, "the key of %s", n.name)
					}
				})
			})
		}
	}
}

func TestFalseEpochStopsNoPeer(t *testing.T) {
	runScenario(t, 3, 5, func(_ *testing.T, c *Cluster) {
		faulty, correct := c.nodes[0], c.nodes[1:]
		faulty.degradation.rewriteDatagram = func(payload []byte) []byte {
			payload[message.HeaderSize-1] = 1
			return payload
		}
		for range 30 {
			c.runFor(superviseInterval)
			c.requireVoting(0, correct...)
		}
		restartNodes(correct)
		c.requireVoting(5*time.Second, correct...)
		c.requireProgress(10, 10*time.Second)
	})
}

func TestUnprovenEpochOfRelease4EndsWithTheRollbackOrTheStopOfItsSender(t *testing.T) {
	runScenario(t, 2, 5, func(_ *testing.T, c *Cluster) {
		faulty := c.nodes[0]
		for _, isRolledBack := range []bool{true, false} {
			faulty.degradation.rewriteDatagram = func(payload []byte) []byte {
				payload[message.HeaderSize-1] = 1
				return removeProof(payload)
			}
			c.runFor(2 * time.Second)
			if faulty.crash(); isRolledBack {
				faulty.endDegradation()
				c.requireVoting(4*time.Second, c.nodes...)
			}
		}
		c.requireVoting(10*time.Second, c.nodes[1:]...)
	})
}

// All peers but one have lost their receipts of the restored node's votes.
func TestOneWitnessKeepsAnOldDiskFromEveryHeightOfItsLostVotes(t *testing.T) {
	runScenario(t, 3, 6, func(t *testing.T, c *Cluster) {
		restored := c.nodes[0]
		oldDisk := restored.disk.clone()
		oldID := oldDisk.id
		c.runFor(20 * time.Second)
		horizon := restored.disk.acceptedHeight + c.genesis.Parameters.Depth
		restored.crash()
		c.runFor(time.Second)
		for _, n := range c.nodes[2:] {
			n.crash()
			n.disk.receipts = receiptFile{}
			n.start()
		}
		restored.restoreUndetected(oldDisk)
		restored.start()
		c.requireVoting(15*time.Second, restored)
		require.GreaterOrEqual(t, restored.status.DurableHeight, horizon)
		require.Equal(t, oldID, restored.disk.id)
		require.False(t, restored.disk.isUnverified)

		// The next start must not reopen the dispute, since a bare quorum cannot accept blocks without this node.
		c.runFor(time.Second)
		for _, n := range []*node{c.nodes[4], c.nodes[5], restored} {
			n.crash()
		}
		restored.start()
		c.requireProgress(10, 10*time.Second)
	})
}

// restoreTwoOfSix stops n0 and n1, lets the others accept blocks, and then runs n0 and n1 with old disks of n2 and n3.
// In a larger cluster, each pair is a third of the nodes.
func (c *Cluster) restoreTwoOfSix(isRecognizedAsCopy bool) {
	absent, restored := c.nodes[:len(c.nodes)/3], c.nodes[len(c.nodes)/3:len(c.nodes)/3*2]
	for _, n := range absent {
		n.crash()
	}
	var oldDisks []*disk
	for _, n := range restored {
		oldDisks = append(oldDisks, n.disk.clone())
	}
	c.requireProgress(10, 5*time.Second)
	for _, n := range c.nodes {
		n.kill()
	}
	c.runFor(time.Second)
	for index, n := range restored {
		oldDisks[index].isUnverified = isRecognizedAsCopy
		n.restoreUndetected(oldDisks[index])
	}
	for _, n := range slices.Concat(absent, restored) {
		n.start()
	}
}

func TestCopiedDisksWaitForTheMembersThatMayRememberTheirVotes(t *testing.T) {
	runScenario(t, 3, 6, func(t *testing.T, c *Cluster) {
		c.restoreTwoOfSix(true)
		c.runFor(5 * time.Second)
		c.nodes[2].crash()
		c.nodes[2].start()
		c.runFor(10 * time.Second)
		require.Contains(t, c.nodes[2].status.Reason, "do not answer (n4, n5)")
		c.nodes[4].disk.receipts, c.nodes[5].disk.receipts = receiptFile{}, receiptFile{}
		c.nodes[4].start()
		c.requireVoting(10*time.Second, c.nodes[:5]...)
		c.nodes[5].start()
		c.runUntilRecovered(10 * time.Second)
	})
}

func TestCopiedDisksThatARestartedWitnessExposesWaitForAQuorumOfOthers(t *testing.T) {
	runScenario(t, 3, 6, func(t *testing.T, c *Cluster) {
		c.restoreTwoOfSix(true)
		c.nodes[4].start()
		c.runFor(10 * time.Second)
		require.Contains(t, c.nodes[2].status.Reason, "n4 remembers votes that this disk lacks")
		var violation error
		if witness := c.nodes[4]; !witness.isServing() {
			require.Contains(t, witness.status.Reason, "3 of 6 validators are reachable and ready to vote")
			violation = fmt.Errorf("with 5 of 6 nodes running, n4 is %s (%s), expected serving", witness.status.Health, witness.status.Reason)
		} else {
			c.requireVoting(0, c.nodes[:5]...)
		}
		knownissue.ExpectFailure(t, "lost-key-beside-stopped-fifth", violation)
		c.nodes[5].start()
		c.runUntilRecovered(10 * time.Second)
	})
}

func TestCopyOfAWholeNetworkResumes(t *testing.T) {
	runScenario(t, 1, 30, func(_ *testing.T, c *Cluster) {
		for _, n := range c.nodes {
			n.crash()
		}
		for _, n := range c.nodes {
			n.disk.isUnverified = true
			n.start()
		}
		c.runUntilRecovered(10 * time.Second)
	})
}

// requireRefutedBlock requires the verdict behind chain_replaced from n0, as soon as its chain has reached height.
func (c *Cluster) requireRefutedBlock(t *testing.T, height uint64, blockID chain.Hash) {
	c.checker.continuesAfterViolation = true
	for deadline := c.now + 30*time.Second; c.now < deadline && c.nodes[0].engine.GetState().Height < height; {
		c.runFor(time.Millisecond)
	}
	require.Equal(t, ancestry.Fork, c.nodes[0].engine.GetState().Ancestry.CheckAncestry(height, blockID), c.describeState())
}

// requireReportedFork runs past the stale read at which the checker would stop, until n0 refutes the last block that was accepted before.
func (c *Cluster) requireReportedFork(t *testing.T) {
	require.NoError(t, c.checker.violation)
	answered := c.checker.accepted[len(c.checker.accepted)-1]
	c.requireRefutedOrStalledFork(t, answered.Height)
	require.ErrorContains(t, c.checker.violation, "P5: ")
	c.checker.violation = nil
}

// The disks come back block for block, as from a virtual machine's snapshot, so no file is a copy.
func TestBlockLevelRestoreOfAThirdOfTheRosterIsReported(t *testing.T) {
	runScenario(t, 1, 6, func(t *testing.T, c *Cluster) {
		c.restoreTwoOfSix(false)
		c.requireReportedFork(t)
	})
}

func TestBlockLevelRestoreBesideDistantWitnessesAcceptsNoRival(t *testing.T) {
	for _, nodeCount := range []int{6, 12, 30} {
		for _, delay := range []time.Duration{700 * time.Millisecond, 900 * time.Millisecond} {
			t.Run(fmt.Sprintf("nodes=%d/delay=%s", nodeCount, delay), func(t *testing.T) {
				runScenario(t, 1, nodeCount, func(t *testing.T, c *Cluster) {
					c.restoreTwoOfSix(false)
					for _, witness := range c.nodes[nodeCount/3*2:] {
						witness.degradation.delay = delay
						witness.start()
					}
					c.runFor(10 * time.Second)
					require.NoError(t, c.checker.violation)
				})
			})
		}
	}
}

func TestRestartBesideAnAbsentFifthKeepsP3(t *testing.T) {
	for _, nodeCount := range []int{5, 10} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runScenario(t, 4, nodeCount, func(_ *testing.T, c *Cluster) {
				for _, n := range c.nodes[1:] {
					n.kill()
				}
				c.runFor(500 * time.Millisecond)
				for _, n := range c.nodes[1 : nodeCount*4/5] {
					n.start()
				}
				c.requireProgress(1, 2*time.Second)
			})
		})
	}
}

func TestBlockLevelRestoreBesideSlowWitnessesIsReported(t *testing.T) {
	runScenario(t, 1, 6, func(t *testing.T, c *Cluster) {
		c.restoreTwoOfSix(false)
		for _, witness := range c.nodes[4:] {
			witness.degradation.delay = 2 * time.Second
			witness.start()
		}
		c.requireReportedFork(t)
	})
}
