package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
)

// buildEpochPacket returns a query as release 4 sends it, whose epoch counts without a proof.
func buildEpochPacket(epoch uint32) []byte {
	return new(message.Query).AppendEncoded(message.AppendHeader(nil, message.KindQuery, epoch), message.MaxDatagramSize)
}

func TestLaterEpochStopsANodeUntilItsSenderDeniesIt(t *testing.T) {
	for _, isDeniedByHead := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeniedByHead=", isDeniedByHead), func(t *testing.T) { checkEpochDenial(t, isDeniedByHead) })
	}
}

func checkEpochDenial(t *testing.T, isDeniedByHead bool) {
	network := startTestNetwork(t, 1)
	node := network.nodes[0]
	peer, err := p2p.Listen(p2p.Config{
		Credential: node.node.access.getCredential(), GenesisHash: network.genesis.Hash, ListenAddress: "127.0.0.1:0", BootstrapAddresses: []string{node.getPeerAddress()},
		Self: p2p.Peer{Validator: chain.Validator{ID: 99, Name: "canary", Site: "site0"}},
	})
	require.NoError(t, err)
	var repliedEpoch, replyCount atomic.Uint32
	var repliedHead atomic.Pointer[statesync.Head]
	repliedEpoch.Store(1)
	node.waitForStatus("it has accepted a block", func(status client.Status) bool { return status.AcceptedHeight > 0 })
	acceptedHead := node.node.storage.History.GetAccumulator().GetHead()
	repliedHead.Store(&statesync.Head{Height: acceptedHead.Height, BlockID: chain.Hash{1}, Epoch: 1})
	statesync.ServeProcessEpoch(peer, func() statesync.ProcessEpoch {
		replyCount.Add(1)
		return statesync.ProcessEpoch{RecordVersion: peer.GetRecordVersion(), GreatestEpoch: repliedEpoch.Load(), Head: *repliedHead.Load()}
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = peer.Run(t.Context(), p2p.Handlers{}) }) // A failure shows as a timeout.
	running.Go(func() {
		for clock.Sleep(t.Context(), 10*time.Millisecond) {
			peer.SendDatagrams([]p2p.Datagram{{Peer: network.genesis.Validators[0].ID, Payload: buildEpochPacket(1)}})
		}
	})
	node.waitForStatus("it abstains after three confirmations", func(status client.Status) bool { return replyCount.Load() >= 3 && !status.Voting })
	// The peer names a block outside the node's chain, as a survivor of release 4 does.
	status := node.waitForStatus("three more confirmations", func(client.Status) bool { return replyCount.Load() >= 6 })
	require.False(t, status.Voting)
	require.Contains(t, status.Reason, "recovered into epoch 1")

	if acceptedHead.Epoch = 1; isDeniedByHead {
		repliedHead.Store(&acceptedHead)
	} else {
		repliedEpoch.Store(0)
	}
	node.expectResult(firstPayment, client.StatusAccepted, 0)
}

func TestNodeConfirmsTheEpochOfItsEngineAndOfItsRecord(t *testing.T) {
	network := startTestNetwork(t, 2)
	caller, callee := network.nodes[0].node.currentSession.Load(), network.nodes[1].node.currentSession.Load()
	requireReply := func(epoch uint32, head statesync.Head) {
		require.Eventually(t, func() bool {
			replies := caller.syncClient.FetchProcessEpochs(t.Context(), []chain.ValidatorID{callee.self.ID})
			return replies[callee.self.ID] == statesync.ProcessEpoch{RecordVersion: callee.network.GetRecordVersion(), GreatestEpoch: epoch, Head: head}
		}, testTimeout, 10*time.Millisecond)
	}
	requireReply(0, statesync.Head{})
	head := statesync.Head{Height: 7, BlockID: chain.Hash{7}, Epoch: 1}
	callee.node.currentDriver.Load().runner.inspect(func(*engine.Engine, time.Duration) { callee.epochFilter.raiseOwnEpoch(1, head) })
	requireReply(1, head)
	require.NoError(t, callee.node.epochs.RecordEpoch(2, nil))
	requireReply(2, head)
}

func TestDenialCoversOnlyOneEpochOfOneProcess(t *testing.T) {
	const peer = 7
	claimed := p2p.Datagram{Peer: peer, Payload: buildEpochPacket(2), SenderVersion: 10}
	denial := statesync.ProcessEpoch{RecordVersion: 10}
	for name, other := range map[string]p2p.Datagram{
		"another process": {Peer: peer, Payload: claimed.Payload, SenderVersion: 11},
		"another epoch":   {Peer: peer, Payload: buildEpochPacket(1), SenderVersion: 10},
	} {
		var filter epochFilter
		require.True(t, filter.admitDatagram(claimed))
		claim := filter.selectOpenClaims(0)[peer]
		require.False(t, filter.refuteClaim(peer, claim, statesync.ProcessEpoch{RecordVersion: 11}, 0, false), "a denial by another process")
		require.False(t, filter.refuteClaim(peer, claim, statesync.ProcessEpoch{RecordVersion: 10, GreatestEpoch: 1}, 0, false), "an overstated later epoch")
		require.True(t, filter.refuteClaim(peer, claim, denial, 0, false))
		require.False(t, filter.admitDatagram(claimed))

		require.True(t, filter.admitDatagram(other), name)
		require.False(t, filter.refuteClaim(peer, claim, denial, 0, false), "a late denial after %s", name)
	}
}
