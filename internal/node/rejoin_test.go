package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/protocol/engine"
)

func TestMemberRefusesAnotherName(t *testing.T) {
	network := startTestNetwork(t, 1)
	node := network.nodes[0]
	network.stopNodes(node)
	node.config.Name = "renamed"
	node.launch()
	require.ErrorContains(t, node.waitForExit(), "start the node with --name n0")
	node.config.Name = "n0"
	network.startNodes(node)
}

func TestEvictedNodeIsStoredAsAnAbsentPeer(t *testing.T) {
	network := startTestNetwork(t, 5)
	node, evicted := network.nodes[0], network.nodes[4]
	network.stopNodes(evicted)
	node.startLoad()
	node.waitForStatus("the peer file names the absent peer", func(status client.Status) bool {
		for _, member := range network.nodes[:4] {
			d := member.node.currentDriver.Load()
			if d == nil {
				continue
			}
			d.runner.step(func(e *engine.Engine, now time.Duration) {
				e.SubmitChange(now, chain.RosterChange{Kind: chain.Evict, RequestHeight: status.AcceptedHeight, Validator: network.genesis.Validators[4]})
			})
		}
		data, _ := os.ReadFile(filepath.Join(node.config.DataDirectory, nodeconfig.PeerFileName))
		return bytes.Contains(data, []byte("absence_ms"))
	})
}
