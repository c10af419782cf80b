package sim

import (
	"bytes"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// queueAssemblies stands for the driver's decoding of chunks. All validators share one copy of each block.
func (n *node) queueAssemblies(output *engine.Output) {
	for _, assembly := range output.Assemblies {
		stored, _ := n.cluster.splitBlocks.Load(assembly.BlockID)
		block := stored.(*chain.Block)
		if len(n.cluster.machineShards) == 0 && !bytes.Equal(bytes.Join(assembly.Parts, nil), block.Bytes()) {
			n.fail("%s joined chunks that differ from block %d", n.name, block.Height)
		}
		n.scheduleTask(0, func() {
			n.engine.ConfirmAssembled(n.readClock(), block.ID, block, nil)
			n.step()
		})
	}
}
