package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stopProposerAfterDelay delays every packet of an idle network, ends that, and pauses the proposer after interval.
// It returns the misses of P3 over six seeds.
func stopProposerAfterDelay(t *testing.T, interval time.Duration) (violation error) {
	for seed := range uint64(6) {
		c, err := newCluster(newReferenceConfig(seed+1, 5))
		require.NoError(t, err)
		for _, n := range c.nodes {
			n.degradation.delay = 200 * time.Millisecond
		}
		c.runFor(20 * time.Second)
		for _, n := range c.nodes {
			n.degradation.delay = 0
		}
		c.runFor(interval)
		since := c.now
		c.injectFault([]*node{c.findProposer()}, pauseProcess)
		c.sendSingleTransfer()
		violation = errors.Join(violation, c.findLateTransfer(t, since))
	}
	return violation
}

func TestProposerFailureAfterAHealedDelayKeepsP3(t *testing.T) {
	require.NoError(t, stopProposerAfterDelay(t, time.Second))
	require.NoError(t, stopProposerAfterDelay(t, 2*time.Second))
}

func TestProposerFailureAtTheEndOfADelayKeepsP3(t *testing.T) {
	require.NoError(t, stopProposerAfterDelay(t, 0))
}
