package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func runSeeds(t *testing.T, seedCount int, options SeedOptions) {
	t.Helper()
	failures, err := RunSeeds(t.Context(), 1, seedCount, options, func(int, int) {})
	if err != nil {
		t.Fatal(err)
	}
	for _, failure := range failures {
		t.Errorf("%s\n\treplay with: %s", failure.Error, failure.Command)
	}
}

// TestNeedsRecover wipes keys of twelve validators at 10 s. Block 1 evicts a validator whose key is intact.
func TestNeedsRecover(t *testing.T) {
	for name, test := range map[string]struct {
		wipedCount         int
		evictionProposedAt time.Duration
		expected           bool
	}{
		"a quorum of keys remains":           {4, 9 * time.Second, false},
		"eviction proposed before the wipes": {5, 9 * time.Second, true},
		"eviction before they can be known":  {5, 10*time.Second + maxDetectionTime, true},
		"later eviction removes the quorum":  {5, 11*time.Second + time.Millisecond, false},
		"wipes alone remove the quorum":      {6, 11 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			parameters := chain.DefaultParameters()
			cluster, err := NewCluster(1, 12, parameters)
			require.NoError(t, err)
			c := &chaos{Cluster: cluster, lastKeyLossAt: 10 * time.Second}
			for _, n := range c.nodes[:test.wipedCount] {
				n.replaceKey()
			}
			block := &chain.Block{}
			block.Height, block.Changes = 1, []chain.RosterChange{{Kind: chain.Evict, Validator: c.nodes[11].getValidator()}}
			c.checker.noteBlock(block).proposedAt = test.evictionProposedAt
			c.checker.extendChain(block)
			c.checker.acknowledgedHeight = parameters.Depth // The eviction applies from the next height.
			require.Equal(t, test.expected, c.needsRecover())
		})
	}
}

func TestExposedDiskExcusesNoStall(t *testing.T) {
	c, err := NewCluster(1, 2, chain.DefaultParameters())
	require.NoError(t, err)
	exposed := c.nodes[0]
	exposed.disk.isUnverified, c.checker.forgetful[exposed.disk.id] = true, true
	require.False(t, c.lacksQuorumOfKeys(c.checker.getRoster()))
}

func TestLostKeyExcusesNoStallUntilTheSpareHasLeft(t *testing.T) {
	c, err := NewCluster(1, 3, chain.DefaultParameters())
	require.NoError(t, err)
	table, _ := c.checker.getRoster().Apply(1, []chain.RosterChange{{Kind: chain.Leave, Validator: c.nodes[2].getValidator()}})
	c.checker.acknowledgedHeight = c.genesis.Parameters.Depth
	c.nodes[1].replaceKey()
	require.False(t, c.lacksQuorumOfKeys(table))
	c.nodes[2].hasLeft = true
	require.True(t, c.lacksQuorumOfKeys(table))
}

// Block 1 replaces the lost key of n0 from height Depth+1 on. Until then the quorum is n1 and n2,
// and n2 has accepted height Depth.
func TestCanLoseCountsHeightsThatOnlyTheTargetHasAccepted(t *testing.T) {
	parameters := chain.DefaultParameters()
	for peerHeight, expected := range map[uint64]bool{parameters.Depth - 1: false, parameters.Depth: true} {
		cluster, err := NewCluster(1, 3, parameters)
		require.NoError(t, err)
		c := &chaos{Cluster: cluster}
		c.nodes[0].replaceKey()
		for height := uint64(1); height <= parameters.Depth; height++ {
			block := &chain.Block{}
			block.Height, block.ID[0] = height, byte(height)
			if height == 1 {
				block.Changes = []chain.RosterChange{{Kind: chain.Join, Validator: c.nodes[0].getValidator()}}
			}
			c.checker.noteBlock(block)
			c.checker.extendChain(block)
		}
		c.checker.acknowledgedHeight = parameters.Depth
		c.nodes[1].disk.acceptedHeight, c.nodes[2].disk.acceptedHeight = peerHeight, parameters.Depth
		require.Equal(t, expected, c.canLose(c.nodes[2]), "n1 has accepted height %d", peerHeight)
	}
}

// Five of twelve keys are lost, and block 1 evicts a validator whose key is intact.
func TestChangeThatIgnoresAnEarlierKeyLossIsAViolation(t *testing.T) {
	for proposedAt, isViolation := range map[time.Duration]bool{maxDetectionTime: false, maxDetectionTime + 1: true} {
		c, err := NewCluster(1, 12, chain.DefaultParameters())
		require.NoError(t, err)
		for _, n := range c.nodes[:5] {
			n.replaceKey()
		}
		block := &chain.Block{}
		block.Height, block.Changes = 1, []chain.RosterChange{{Kind: chain.Evict, Validator: c.nodes[11].getValidator()}}
		c.checker.noteBlock(block).proposedAt = proposedAt
		c.checker.extendChain(block)
		require.Equal(t, isViolation, c.checker.violation != nil, "proposed at %s: %v", proposedAt, c.checker.violation)
	}
}

func TestChaosWithFixedRoster(t *testing.T) {
	runSeeds(t, 200, SeedOptions{Family: DefaultFamily, MinNodes: 1, MaxNodes: 30})
}

func TestChaosWithRosterChanges(t *testing.T) {
	runSeeds(t, 100, SeedOptions{Family: DefaultFamily, MinNodes: 1, MaxNodes: 30, RosterChanges: true})
}

func TestChurn(t *testing.T) {
	runSeeds(t, 25, SeedOptions{Family: "churn", MinNodes: 3, MaxNodes: 12})
}

func TestP3HoldsFromTheInstantOfAHeal(t *testing.T) {
	runSeeds(t, 30, SeedOptions{Family: "heal", MinNodes: 3, MaxNodes: 20})
}

func TestDegradedNodesDelayNobody(t *testing.T) {
	runSeeds(t, 40, SeedOptions{Family: "sickness", MinNodes: 5, MaxNodes: 20})
}

func TestRepeatedTakeoversDelayNobody(t *testing.T) {
	runSeeds(t, 60, SeedOptions{Family: "takeovers", MinNodes: 5, MaxNodes: 7})
}

func TestFamiliesWithTheDefaultVerification(t *testing.T) {
	for _, family := range ListFamilies() {
		t.Run(family, func(t *testing.T) {
			options, seedCount := SeedOptions{Family: family, MinNodes: 5, MaxNodes: 12, Verify: chain.DefaultParameters().Verify}, 10
			if family == "overload" {
				options.MaxNodes, seedCount = 6, 1
			}
			runSeeds(t, seedCount, options)
		})
	}
}

func TestLatencyReturnsAfterAnOverload(t *testing.T) {
	runSeeds(t, 3, SeedOptions{Family: "overload", MinNodes: 3, MaxNodes: 9})
}
