package fetch_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// chunkReceiver is the validator with ID id. Those with IDs 1, 4 and 7 share a machine.
type chunkReceiver struct {
	*parttest.Validator
	fetcher *fetch.Fetcher
	// block has four chunks.
	block *chain.Block
}

func newChunkReceiver(t *testing.T, id chain.ValidatorID) *chunkReceiver {
	v, transfers := parttest.NewWithID(t, 30, id), make([]chain.Transfer, 3000)
	for index := range transfers {
		transfers[index].Payment = chain.Payment{From: uint32(index % parttest.AccountCount), Nonce: uint64(index / parttest.AccountCount)}
	}
	v.Peers.SetProfiles(step.Profiles{1: {Machine: 100}, 4: {Machine: 100}, 7: {Machine: 100}})
	v.Peers.Refresh()
	v.PopOutput()
	r := &chunkReceiver{v, fetch.New(v.Context, v.Chain, v.Peers), v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, transfers...)}
	require.Equal(t, 4, message.CountChunks(len(r.block.Bytes())))
	return r
}

func (r *chunkReceiver) receiveChunks(from chain.ValidatorID, assignment relay.Assignment, indexes ...int) step.Output {
	for _, index := range indexes {
		r.fetcher.ReceiveChunk(from, message.BlockPrefix{Assignment: assignment}, message.NewChunk(r.block, index))
	}
	return r.PopOutput()
}

// waitForRequest lets a peer name the block, and returns the node's request and its delay.
func (r *chunkReceiver) waitForRequest(t *testing.T, peer chain.ValidatorID) (message.FetchRequest, time.Duration) {
	r.fetcher.NoteBranch(peer, &message.Branch{FromHeight: 1, Parent: r.block.Parent, VoteStates: []snow.VoteState{{Preferred: r.block.ID}}}, true)
	for delay := time.Duration(0); ; delay, r.Now = delay+time.Millisecond, r.Now+time.Millisecond {
		require.Less(t, delay, time.Second)
		r.fetcher.Step()
		if _, bodies := r.PopPackets(message.KindFetch); len(bodies) > 0 {
			return message.ReadFetchRequest(bodies[0]), delay
		}
	}
}

func listReceivers(output step.Output) (receivers []chain.ValidatorID) {
	for _, sent := range output.Messages {
		receivers = append(receivers, sent.To)
	}
	return receivers
}

func TestChunkIsPassedOnOnceAndBeforeItsBlockIsComplete(t *testing.T) {
	r, coversMachine := newChunkReceiver(t, 1), relay.Assignment{CoversMachine: true}
	output := r.receiveChunks(10, coversMachine, 2, 2)
	require.Equal(t, []chain.ValidatorID{4, 7}, listReceivers(output))
	require.Empty(t, output.Assemblies)
	require.True(t, r.fetcher.ExpectsChild(r.Chain.GetRoot()))

	assemblies := r.receiveChunks(13, coversMachine, 3, 0, 1, 0).Assemblies
	require.Len(t, assemblies, 1)
	block, err := assemblies[0].DecodeBlock()
	require.NoError(t, err)
	r.fetcher.ConfirmAssembled(block.ID, block)
	require.Equal(t, r.block.Bytes(), r.Chain.FindBlock(r.block.ID).Bytes())
}

func TestGatewayFetchesOnlyTheMissingChunkAndPassesItOn(t *testing.T) {
	gateway, sibling, holder := newChunkReceiver(t, 1), newChunkReceiver(t, 4), newChunkReceiver(t, 10)
	gateway.receiveChunks(13, relay.Assignment{}, 0, 1, 3)
	request, delay := gateway.waitForRequest(t, 10)
	_, siblingDelay := sibling.waitForRequest(t, 10)
	require.Less(t, delay, siblingDelay)

	holder.AttachBlock(holder.block)
	holder.fetcher.ServeFetch(1, request)
	replies := holder.PopOutput().Messages
	require.Len(t, replies, 1)
	chunk, err := message.DecodeChunk(replies[0].Prefix[message.BlockPrefixSize:], replies[0].Chunk)
	require.NoError(t, err)
	gateway.fetcher.ReceiveChunk(10, message.BlockPrefix{}, chunk)
	require.Len(t, gateway.Output.Assemblies, 1)
	require.Equal(t, []chain.ValidatorID{4, 7}, listReceivers(gateway.PopOutput()))
}

func TestChunksThatFormNoBlockLeaveItMissingAndNotInvalid(t *testing.T) {
	r := newChunkReceiver(t, 1)
	damaged := message.NewChunk(r.block, 1)
	damaged.Data = bytes.Repeat([]byte{1}, len(damaged.Data))
	_, err := message.DecodeChunk(damaged.Descriptor, damaged.Data)
	require.ErrorContains(t, err, "checksum")

	r.fetcher.ReceiveChunk(10, message.BlockPrefix{}, damaged) // Its sender computed the checksum after the damage.
	_, err = r.receiveChunks(10, relay.Assignment{}, 0, 2, 3).Assemblies[0].DecodeBlock()
	require.ErrorContains(t, err, "body hash")
	r.fetcher.ConfirmAssembled(r.block.ID, nil)
	require.Nil(t, r.Chain.FindNode(r.block.ID))
	require.Zero(t, r.Counters.InvalidBlocks)
	request, _ := r.waitForRequest(t, 10)
	require.Equal(t, message.FetchRequest{BlockID: r.block.ID}, request)
}

func TestLargeBlockIsServedAfterItsTransfersAreFreed(t *testing.T) {
	r := newChunkReceiver(t, 1)
	node := r.AttachBlock(r.block)
	for block := r.block; block.Height <= 3; block = r.BuildBlock(r.Chain.GetRoot(), chain.Header{}) {
		require.NoError(t, r.Chain.ImportAccepted([]*chain.Block{block}))
		r.SyncLog()
	}
	require.Empty(t, node.Block.Transfers)
	require.Equal(t, r.block.Transfers, r.Chain.FindBlock(r.block.ID).Transfers)
	r.fetcher.ServeFetch(10, message.FetchRequest{BlockID: r.block.ID, HeldChunks: 1})
	require.Equal(t, r.block.Bytes(), r.Output.Messages[0].GetBody())
}

func TestNodeSendsWholeBlocksOnceTwoPeersReportDamagedChunks(t *testing.T) {
	r := newChunkReceiver(t, 1)
	r.fetcher.Publish(r.block)
	r.PopOutput()
	r.fetcher.NoteDamage(10)
	r.fetcher.NoteDamage(10)
	require.Empty(t, r.PopOutput().Messages)
	r.fetcher.NoteDamage(13)
	require.Equal(t, r.block.Bytes(), r.PopOutput().Messages[0].GetBody())

	r.fetcher.ReceiveChunk(10, message.BlockPrefix{Assignment: relay.Assignment{CoversMachine: true}, Stamp: 7}, message.NewChunk(r.block, 0))
	_, acks := r.PopPackets(message.KindAck)
	require.NotEmpty(t, message.ReadAck(acks[0]).Refused)
}

func TestChunkThatCameFromThisMachineIsNotPassedOnThereAgain(t *testing.T) {
	r := newChunkReceiver(t, 4)
	r.receiveChunks(1, relay.Assignment{}, 0)
	require.Empty(t, r.receiveChunks(10, relay.Assignment{CoversMachine: true}, 0).Messages)
	require.Len(t, r.receiveChunks(10, relay.Assignment{CoversMachine: true}, 1).Messages, 2)
}

func TestLoadedNodeFetchesNothingWhileTheRelayBringsEarlierBlocks(t *testing.T) {
	for load, isFetched := range map[liveness.Load]bool{liveness.MediumLoad: true, liveness.FullLoad: false} {
		r := newChunkReceiver(t, 1)
		r.Peers.SetOwnLoad(load)
		r.Peers.UpdateLiveness(true)
		child := chain.Hash{2}
		r.fetcher.NoteBranch(10, &message.Branch{FromHeight: 1, Parent: r.block.Parent, VoteStates: []snow.VoteState{{Preferred: r.block.ID}, {Preferred: child}}}, true)
		requestsChild := func() bool {
			r.Now += 20 * time.Millisecond
			r.fetcher.Step()
			_, bodies := r.PopPackets(message.KindFetch)
			return slices.ContainsFunc(bodies, func(body *wire.Reader) bool { return message.ReadFetchRequest(body).BlockID == child })
		}
		isRequested := false
		for index := range 3 {
			r.receiveChunks(13, relay.Assignment{}, index)
			isRequested = requestsChild() || isRequested
		}
		require.Equal(t, isFetched, isRequested)
		require.True(t, isFetched || requestsChild(), "the relay has stopped")
	}
}

func TestBlockOfAnotherBranchIsNoExpectedChild(t *testing.T) {
	r := newChunkReceiver(t, 1)
	root := r.Chain.GetRoot()
	abandoned := r.AttachBlock(r.BuildBlock(root, chain.Header{Position: 1}))
	tip := r.AttachBlock(r.BuildBlock(root, chain.Header{Position: 2}))
	r.block = r.BuildBlock(abandoned, chain.Header{}, r.block.Transfers...)
	r.receiveChunks(10, relay.Assignment{}, 0)
	require.True(t, r.fetcher.ExpectsChild(abandoned))
	require.False(t, r.fetcher.ExpectsChild(tip), "after a chunk")

	r.fetcher.NoteBranch(10, &message.Branch{FromHeight: 1, Parent: root.ID, VoteStates: []snow.VoteState{{Preferred: abandoned.ID}, {Preferred: r.block.ID}}}, true)
	require.True(t, r.fetcher.HasMissingBlocks())
	require.False(t, r.fetcher.ExpectsChild(tip), "after an answer")
}

func TestRemainingChunksOfFencedProposerAreExpectedForOneRoundTrip(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		r := newChunkReceiver(t, 1)
		r.block = r.BuildBlock(r.Chain.GetRoot(), chain.Header{Proposer: 13}, r.block.Transfers...)
		if r.receiveChunks(10, relay.Assignment{}, 0); isFenced {
			r.Peers.Demote(13, peers.Silent, 0)
		}
		require.True(t, r.fetcher.ExpectsChild(r.Chain.GetRoot()))
		r.Now += r.Peers.GetUsualRoundTrip() + r.Timing.TimeoutMargin
		require.Equal(t, !isFenced, r.fetcher.ExpectsChild(r.Chain.GetRoot()))
	}
}
