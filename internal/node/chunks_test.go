package node

import (
	"fmt"
	"slices"
	"testing"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/protocol/step"
)

func TestChunksReachTheValidatorsOfOneMachineThroughItsGateway(t *testing.T) {
	const transferCount = 3000
	network := newTestNetwork(t, 6)
	machines := map[string]string{}
	for index, node := range network.nodes {
		node.config.Machine = fmt.Sprint("host", index/3)
		machines[node.config.Name] = node.config.Machine
	}
	network.startNodes(network.nodes...)
	for _, node := range network.nodes {
		node.waitForStatus("it knows every machine", func(client.Status) bool {
			profiles, _ := node.node.currentSession.Load().network.ListProfiles(0)
			return len(profiles) == 6 && profiles[node.node.storage.GetIdentity()].Machine == step.ComputeMachineID(node.config.Machine)
		})
	}
	entry := network.nodes[0]
	isRelayedByMachine := func(height uint64) bool {
		var chunkedCount, localCount int
		for _, node := range network.nodes {
			node.waitForHeight(height)
			traces := node.node.listBlockTraces(height, height)
			if len(traces) == 0 { // The node has imported the block after a pause.
				return false
			}
			arrivals := traces[0].Arrivals
			if len(arrivals) > 1 {
				chunkedCount++
			}
			if len(arrivals) > 0 && !slices.ContainsFunc(arrivals, func(arrival client.BlockArrival) bool { return machines[arrival.From] != node.config.Machine }) {
				localCount++
			}
		}
		return chunkedCount == 3 && localCount == 4
	}
	// A burst may end up in small blocks, and on a busy machine a node may fetch.
	nextNonce, nextHeight := uint64(0), uint64(1)
	entry.waitForStatus("a large block has entered the other machine once", func(status client.Status) bool {
		for ; nextHeight <= status.AcceptedHeight; nextHeight++ {
			if isRelayedByMachine(nextHeight) {
				return true
			}
		}
		if status.PendingTransfers == 0 {
			submissions := make([]api.Submission, transferCount)
			for index := range submissions {
				submissions[index].Transfer = network.signer.Sign(chain.Payment{From: uint32(index % 50), To: 60, Nonce: nextNonce + uint64(index/50)})
			}
			entry.node.Submit(submissions)
			nextNonce += transferCount / 50
		}
		return false
	})
}
