package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

func TestNamedBlockIsFetchedUnlessTheRelayBringsIt(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		v := parttest.New(t, 9)
		fetcher, block := fetch.New(v.Context, v.Chain, v.Peers), v.BuildBlock(v.Chain.GetRoot(), chain.Header{})
		countRequests := func(duration time.Duration) (count int) {
			for endAt := v.Now + duration; v.Now < endAt; v.Now += time.Millisecond {
				fetcher.Step()
				receivers, _ := v.PopPackets(message.KindFetch)
				count += len(receivers)
			}
			return count
		}
		fetcher.NoteBranch(2, &message.Branch{FromHeight: 1, Parent: block.Parent, VoteStates: []snow.VoteState{{Preferred: block.ID}}}, true)
		require.Zero(t, countRequests(20*time.Millisecond))
		if isRelayed {
			fetcher.ReceiveBlock(3, message.BlockPrefix{}, block)
			require.Zero(t, countRequests(5*time.Second))
		} else {
			require.InDelta(t, 5, countRequests(5*time.Second), 3, "the requests back off, and end once no peer names the block")
		}
		require.False(t, fetcher.HasMissingBlocks())
	}
}

func TestRequestMovesFromADemotedSitePeerToAnotherSite(t *testing.T) {
	const localPeer, remotePeer = 4, 2
	v := parttest.NewWithID(t, 9, 1)
	fetcher, block := fetch.New(v.Context, v.Chain, v.Peers), v.BuildBlock(v.Chain.GetRoot(), chain.Header{})
	nameBlock := func(sources ...chain.ValidatorID) (receivers []chain.ValidatorID) {
		for _, source := range sources {
			fetcher.NoteBranch(source, &message.Branch{FromHeight: 1, Parent: block.Parent, VoteStates: []snow.VoteState{{Preferred: block.ID}}}, false)
		}
		fetcher.Step()
		receivers, _ = v.PopPackets(message.KindFetch)
		return receivers
	}
	require.Equal(t, []chain.ValidatorID{localPeer}, nameBlock(localPeer, remotePeer))
	v.Peers.Demote(localPeer, peers.Unresponsive, 0)
	require.Equal(t, []chain.ValidatorID{remotePeer}, nameBlock(remotePeer, localPeer))
}

func TestRivalBranchIsFetchedOnceAndOnlyIfItIsLocked(t *testing.T) {
	for _, isLocked := range []bool{false, true} {
		v := parttest.New(t, 9)
		fetcher, own := fetch.New(v.Context, v.Chain, v.Peers), v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
		voteStates, expectedCount := []snow.VoteState{{Preferred: chain.Hash{1}}, {Preferred: chain.Hash{2}}, {Preferred: chain.Hash{3}}}, 1
		if isLocked {
			voteStates[0].Lock, expectedCount = snow.Choice{Child: chain.Hash{1}}, len(voteStates)
		}
		fetcher.NoteBranch(2, &message.Branch{FromHeight: 1, Parent: own.Block.Parent, VoteStates: voteStates}, false)
		fetcher.Step()
		if isLocked {
			v.Now += 2 * v.Peers.GetAckTimeout(false)
			fetcher.Step()
		}
		receivers, _ := v.PopPackets(message.KindFetch)
		require.Len(t, receivers, expectedCount)
	}
}

func TestUnacknowledgedDelegateIsReplaced(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		v := parttest.New(t, 300)
		fetcher := fetch.New(v.Context, v.Chain, v.Peers)
		v.PopOutput()
		fetcher.Publish(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
		delegates := map[chain.ValidatorID]bool{}
		for _, sent := range v.PopOutput().Messages {
			reader := wire.NewReader(sent.Prefix)
			if prefix := message.ReadBlockPrefix(&reader); prefix.Stamp != 0 {
				if delegates[sent.To] = true; isAcknowledged {
					fetcher.NoteAck(message.Ack{Stamp: prefix.Stamp})
				}
			}
		}
		require.NotEmpty(t, delegates)
		v.Now += time.Second
		fetcher.Step()
		require.Equal(t, !isAcknowledged, slices.ContainsFunc(v.PopOutput().Messages, func(sent step.Message) bool { return !delegates[sent.To] }))
	}
}

func TestFenceStopsOnlyWhatComesFromTheProposerItself(t *testing.T) {
	selfID := parttest.New(t, 9).Self.ID // It follows from the genesis hash.
	fenced, other := selfID%9+1, (selfID+1)%9+1
	for name, test := range map[string]struct {
		from                     chain.ValidatorID
		fenceAge                 time.Duration
		namesSelf                bool
		expectsHeld, expectsSent bool
	}{
		"from the proposer":     {from: fenced},
		"from a relay":          {from: other, expectsHeld: true},
		"after the fence":       {from: fenced, fenceAge: 2 * time.Second, expectsHeld: true},
		"handover to this node": {from: fenced, namesSelf: true, expectsHeld: true, expectsSent: true},
	} {
		t.Run(name, func(t *testing.T) {
			v := parttest.NewWithID(t, 9, 5)
			header := chain.Header{Proposer: fenced, Successor: fenced}
			if test.namesSelf {
				header.Successor = v.Self.ID
			}
			fetcher, block := fetch.New(v.Context, v.Chain, v.Peers), v.BuildBlock(v.Chain.GetRoot(), header)
			v.Peers.Demote(fenced, peers.Unresponsive, 0)
			v.Now += test.fenceAge
			v.PopOutput()
			fetcher.ReceiveBlock(test.from, message.BlockPrefix{}, block)
			require.Equal(t, test.expectsHeld, v.Chain.FindNode(block.ID) != nil)
			require.Equal(t, test.expectsSent, len(v.PopOutput().Messages) > 0)
			fetcher.NoteBranch(test.from, &message.Branch{FromHeight: 1, Parent: block.Parent, VoteStates: []snow.VoteState{{Preferred: block.ID}}}, true)
			require.False(t, fetcher.HasMissingBlocks())
		})
	}
}

func TestRivalOfARelayedBlockTravelsAsADelta(t *testing.T) {
	v := parttest.New(t, 300)
	fetcher, transfers := fetch.New(v.Context, v.Chain, v.Peers), make([]chain.Transfer, 50)
	for i := range transfers {
		transfers[i].From = uint32(i)
	}
	relayBlock := func(transfers []chain.Transfer) (*chain.Block, []step.Message) {
		block := v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, transfers...)
		v.PopOutput()
		fetcher.ReceiveBlock(1, message.BlockPrefix{Assignment: relay.Assignment{End: 300}}, block)
		messages := v.PopOutput().Messages
		require.NotEmpty(t, messages)
		return block, messages
	}
	first, messages := relayBlock(transfers[:48])
	for _, sent := range messages {
		require.Equal(t, first.Bytes(), sent.GetBody())
	}
	rival, messages := relayBlock(transfers[2:])
	for _, sent := range messages {
		require.Less(t, len(sent.GetBody()), len(rival.Bytes())/4)
		decoded, err := message.DecodeDelta(sent.GetBody(), func(id chain.Hash) *chain.Block { return map[chain.Hash]*chain.Block{first.ID: first}[id] })
		require.NoError(t, err)
		require.Equal(t, rival.Bytes(), decoded.Bytes())
	}
	fetcher.ServeFetch(messages[0].To, message.FetchRequest{BlockID: rival.ID})
	require.Equal(t, rival.Bytes(), v.PopOutput().Messages[0].GetBody(), "a peer that fetches may have lost the base")
}

func TestHandoverThatOvertakesItsParentIsSpreadAfterIt(t *testing.T) {
	other := parttest.New(t, 9)
	parent := other.AttachBlock(other.BuildBlock(other.Chain.GetRoot(), chain.Header{Proposer: 2, Successor: 2}))
	handover := other.BuildBlock(parent, chain.Header{Proposer: 2, Successor: other.Self.ID})
	for _, isFenced := range []bool{false, true} {
		v := parttest.New(t, 9)
		if v.PopOutput(); isFenced {
			v.Peers.Demote(2, peers.Omitting, 0)
		}
		fetcher := fetch.New(v.Context, v.Chain, v.Peers)
		fetcher.ReceiveBlock(2, message.BlockPrefix{}, handover)
		require.Empty(t, v.PopOutput().Messages)
		fetcher.ReceiveBlock(3, message.BlockPrefix{}, parent.Block)
		fetcher.Step()
		require.NotNil(t, v.Chain.FindNode(handover.ID))
		require.Equal(t, handover, v.Output.Messages[0].Block)
	}
}

func TestNodeThatCannotRelayRefusesUntilAPeerAcknowledges(t *testing.T) {
	v := parttest.New(t, 9)
	fetcher, lastStamp := fetch.New(v.Context, v.Chain, v.Peers), uint64(0)
	relayBlock := func() (isRefused bool) {
		v.Now += 400 * time.Millisecond
		fetcher.Step()
		v.PopOutput()
		block := v.BuildBlock(v.Chain.GetRoot(), chain.Header{TimeMs: v.Now.Milliseconds()})
		fetcher.ReceiveBlock(1, message.BlockPrefix{Assignment: relay.Assignment{End: 9}, Stamp: 7}, block)
		for _, sent := range v.Output.Messages {
			reader := wire.NewReader(sent.Prefix)
			lastStamp = max(lastStamp, message.ReadBlockPrefix(&reader).Stamp)
		}
		_, bodies := v.PopPackets(message.KindAck)
		return len(message.ReadAck(bodies[0]).Refused) > 0
	}
	require.Equal(t, []bool{false, false, false, true}, []bool{relayBlock(), relayBlock(), relayBlock(), relayBlock()})
	v.Now += time.Second
	fetcher.Step()
	fetcher.NoteAck(message.Ack{Stamp: lastStamp})
	require.False(t, relayBlock(), "even a late acknowledgement shows that the streams work")
}

func TestRefusedAssignmentMovesOnAtOnce(t *testing.T) {
	v := parttest.New(t, 300)
	fetcher := fetch.New(v.Context, v.Chain, v.Peers)
	v.PopOutput()
	fetcher.Publish(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
	first := v.PopOutput().Messages[0]
	reader := wire.NewReader(first.Prefix)
	fetcher.NoteAck(message.Ack{Stamp: message.ReadBlockPrefix(&reader).Stamp, Refused: []uint16{0}})
	require.Len(t, v.Output.Messages, 1)
	require.NotEqual(t, first.To, v.Output.Messages[0].To)
	require.False(t, v.Peers.IsResponsive(first.To))
}

// After repeated takeovers every peer that runs may be a demoted one.
func TestRequestMovesFromAFailedPeerToADemotedOne(t *testing.T) {
	const failedPeer, demotedPeer = 9, 2
	for name, test := range map[string]struct{ liveCount, expectedRequestCount int }{"suspected": {8, 1}, "unsuspected": {9, 2}} {
		t.Run(name, func(t *testing.T) {
			v := parttest.NewWithID(t, 9, 1)
			fetcher, block := fetch.New(v.Context, v.Chain, v.Peers), v.BuildBlock(v.Chain.GetRoot(), chain.Header{})
			branch := &message.Branch{FromHeight: 1, Parent: block.Parent, VoteStates: []snow.VoteState{{Preferred: block.ID}}}
			v.Peers.Demote(demotedPeer, peers.Unresponsive, 0)
			v.PassTime(3*time.Second, test.liveCount)
			fetcher.NoteBranch(failedPeer, branch, false)
			var receivers []chain.ValidatorID
			for endAt := v.Now + time.Second; v.Now < endAt && !slices.Contains(receivers, demotedPeer); v.Now += 10 * time.Millisecond {
				fetcher.Step()
				added, _ := v.PopPackets(message.KindFetch)
				receivers = append(receivers, added...)
				fetcher.NoteBranch(demotedPeer, branch, false)
			}
			require.Equal(t, append(slices.Repeat([]chain.ValidatorID{failedPeer}, test.expectedRequestCount), demotedPeer), receivers)
		})
	}
}
