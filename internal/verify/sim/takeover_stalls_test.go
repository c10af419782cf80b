package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
)

// receiveNotice makes n demote accused, as if sender had found it unresponsive.
func (n *node) receiveNotice(sender, accused *node) {
	header := chain.Header{
		Format: chain.CurrentFormat, Rules: chain.Rules2, Height: uint64(len(n.cluster.checker.accepted)) + 2, Proposer: sender.disk.id, Process: 1,
		Flags: chain.FlagNotice | chain.FlagUnresponsive, Successor: accused.disk.id,
	}
	n.engine.ReceiveBlock(n.readClock(), sender.disk.id, message.BlockPrefix{}.AppendEncoded(nil), chain.NewBlock(header, nil, nil))
	n.step()
}

func (c *Cluster) listRunningExcept(excluded *node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == excluded || !n.isRunning() })
}

func (c *Cluster) findBackup() *node {
	return c.findNamedNode(func(status *engine.Status) string { return status.Backup })
}

// The proposer locks further blocks before the notice reaches it, and the four running validators are exactly a quorum.
func TestFenceYieldsToAQuorumThatNeedsTheProposer(t *testing.T) {
	runScenario(t, 4, 5, func(t *testing.T, c *Cluster) {
		c.findBackup().kill()
		c.runFor(2 * time.Second)
		since, accused, sender := c.now, c.findProposer(), c.findBackup()
		for _, n := range c.listRunningExcept(accused) {
			n.receiveNotice(sender, accused)
		}
		c.runFor(100 * time.Millisecond)
		accused.receiveNotice(sender, accused)
		c.runFor(c.timing.FenceTime)
		require.Less(t, c.findMaxLatency(since), c.timing.FenceTime)
	})
}

// A restart empties a validator's list of demotions. From 64 validators on, the headers also pass over loaded ones.
func TestValidatorsAgreeOnTheBackupAfterARestart(t *testing.T) {
	for _, nodeCount := range []int{5, 40, 66} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			runScenario(t, 1, nodeCount, func(t *testing.T, c *Cluster) {
				sender, demoted := c.findProposer(), c.findBackup()
				for _, n := range c.nodes {
					n.receiveNotice(sender, demoted)
				}
				demoted.kill()
				demoted.start()
				c.runUntilRecovered(recoveryTimeout)
				c.runFor(2 * c.timing.FenceTime)
				expected := c.findBackup()
				require.NotEqual(t, demoted.name, expected.name)
				for _, n := range c.nodes {
					require.Equal(t, expected.name, n.status.Backup, "the first backup at %s", n.name)
				}
			})
		})
	}
}

// The five validators have three machines, so every batch needs the verdict of n2, which has one to itself.
func TestWaitForAStoppedVerifierDemotesNoProposer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		config := clusterConfig{seed: seed, nodeCount: 5, parameters: chain.DefaultParameters(), hardware: Hardware{ValidatorsPerMachine: 2}}
		config.parameters.SignatureBudget = 1
		c, err := newCluster(config)
		require.NoError(t, err)
		c.startLoad([]float64{8, 200}[seed%2], 2*time.Second)
		incumbent := c.findProposer()
		if incumbent == c.nodes[2] {
			continue
		}
		c.nodes[2].kill()
		c.runFor(2 * time.Second)
		require.NoError(t, c.checker.violation)
		for _, n := range c.listRunningExcept(nil) {
			require.NotContains(t, n.listDemotedNames(), incumbent.name, "seed %d", seed)
		}
	}
}

func (n *node) listDemotedNames() (names []string) {
	for _, demotion := range n.status.Demotions {
		names = append(names, demotion.Name)
	}
	return names
}
