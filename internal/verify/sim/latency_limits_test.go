package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

// findViolatingSeed returns the violation of the first seed that has one. So an unrelated change of the random
// draws does not hide a miss that shows only in a share of the seeds.
func findViolatingSeed(seedCount uint64, run func(seed uint64) error) error {
	for seed := uint64(1); seed <= seedCount; seed++ {
		if err := run(seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

// findKnownLateTransfer is findLateTransfer. A latency above maxKnownLatency is a regression, and fails the test.
func (c *Cluster) findKnownLateTransfer(t *testing.T, since, maxKnownLatency time.Duration) error {
	t.Helper()
	violation := c.findLateTransfer(t, since)
	latencies, _, _ := listLatencies(c.clients.listRequests(since, c.now+1))
	require.LessOrEqual(t, slices.Max(latencies), maxKnownLatency)
	return violation
}

func TestP3OnSaturatedCores(t *testing.T) {
	for name, test := range map[string]struct {
		fault         string
		proposerCount int
	}{
		"after a heal":        {"three-way", 1},
		"a fifth is paused":   {"pause-fifth", 1},
		"a racer is paused":   {"pause-fifth", 3},
		"load above capacity": {"burst", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownissue.ExpectFailure(t, "late-on-saturated-cores", findViolatingSeed(40, func(seed uint64) error {
				config := newReferenceConfig(seed, 36)
				config.hasZipfAccounts, config.parameters.Proposers, config.hardware.ValidatorsPerMachine = true, test.proposerCount, 6
				c, err := newCluster(config)
				require.NoError(t, err)
				c.startLoad(5000, 2*time.Second)
				since, undo := c.now, loadFaults[test.fault](c, &LoadOptions{Rate: 5000, BurstRate: 5000})
				c.runFor(4 * time.Second)
				if undo(); test.fault == "three-way" {
					since = c.now
					c.runFor(3 * time.Second)
				}
				return c.findKnownLateTransfer(t, since, 12*time.Second)
			}))
		})
	}
}

func TestP3UnderTheClassicRuleWithAFifthPaused(t *testing.T) {
	t.Parallel()
	parameters := chain.DefaultParameters()
	parameters.Consensus = chain.Classic
	measurement, violation := Measure(1, findCase("paused-unsuspected"), 60, 100, parameters)
	require.NoError(t, violation)
	require.Zero(t, measurement.Pending, "a stall is not the known issue")
	if measurement.TransferMs.Max > float64(promisedLatency.Milliseconds()) {
		violation = fmt.Errorf("the slowest conflict-free transfer took %.0f ms, expected at most %s", measurement.TransferMs.Max, promisedLatency)
	}
	knownissue.ExpectFailure(t, "late-under-classic-rule", violation)
}

// The proposer's delay is too short for a prompt demotion, and stretches the block interval and every timeout.
func TestP3WithAProposerThatBarelyPassesItsProbes(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "late-behind-borderline-proposer", findViolatingSeed(200, func(seed uint64) error {
		c, err := newCluster(newReferenceConfig(seed, 60))
		require.NoError(t, err)
		c.startLoad(300, c.drawDuration(3*time.Second, 4*time.Second))
		for _, n := range c.listRelayRootFifth() {
			n.sickness = sickness{delay: 90 * time.Millisecond, loss: 0.15}
		}
		c.runFor(6 * time.Second)
		return c.findKnownLateTransfer(t, 0, 4*time.Second)
	}))
}
