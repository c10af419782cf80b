package sim

import (
	"slices"
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
)

// newChunkConfig has 16 machines in each site, so that chunks take two hops there. At chunkRate a block has two chunks or more.
func newChunkConfig(validatorsPerMachine int) clusterConfig {
	return clusterConfig{
		seed: 1, nodeCount: 16 * siteCount * validatorsPerMachine, parameters: chain.DefaultParameters(), timingSettings: []string{"MinBlockInterval=150ms"},
		hardware: Hardware{ValidatorsPerMachine: validatorsPerMachine, CostScale: 0.5, ReceiveInterval: 5 * time.Millisecond},
	}
}

const chunkRate = 6000

// requireChunks fails the run unless most of the last ten blocks have travelled as chunks.
func (c *Cluster) requireChunks() {
	wholeBlocks := slices.DeleteFunc(slices.Clone(c.checker.accepted[len(c.checker.accepted)-10:]), func(block *chain.Block) bool {
		_, isSplit := c.splitBlocks.Load(block.ID)
		return isSplit
	})
	if len(wholeBlocks) > 4 {
		c.checker.fail("%d of the last 10 blocks were not split", len(wholeBlocks))
	}
}

func TestChunksKeepP3WhileAFifthOfTheMachinesFails(t *testing.T) {
	const validatorsPerMachine = 2
	for name, begin := range map[string]func(*Cluster){
		"random machines pause": func(c *Cluster) { c.failMachines(len(c.machines)/stoppedDivisor, pauseProcess) },
		"consecutive machines pause": func(c *Cluster) {
			c.injectFault(c.nodes[:len(c.machines)/stoppedDivisor*validatorsPerMachine], pauseProcess)
		},
		"gateways pause": func(c *Cluster) {
			c.injectFault(c.drawNodes(len(c.nodes)/stoppedDivisor, func(n *node) bool {
				return slices.Index(c.nodes, n)/siteCount%validatorsPerMachine == 0
			}), pauseProcess)
		},
		"machines damage chunks": func(c *Cluster) {
			c.failMachines(len(c.machines)/stoppedDivisor, func(n *node) { n.degradation.damagesChunks = true })
		},
	} {
		requirePromisedLatency(t, name, 1, newChunkConfig(validatorsPerMachine), chunkRate, func(c *Cluster) {
			c.requireChunks()
			begin(c)
			c.runFor(2 * time.Second)
		})
	}
}
