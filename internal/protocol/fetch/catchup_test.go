package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/snow"
)

// straggler is a validator that lacks blocks, which its peers have accepted.
type straggler struct {
	*parttest.Validator
	fetcher *fetch.Fetcher
	blocks  []*chain.Block
}

// The straggler's ID is 1, so these peers are in its site.
const firstPeer, secondPeer chain.ValidatorID = 4, 7

func newStraggler(t *testing.T, blockCount int) *straggler {
	v, builder := parttest.NewWithID(t, 9, 1), parttest.New(t, 9)
	s := &straggler{Validator: v, fetcher: fetch.New(v.Context, v.Chain, v.Peers)}
	for parent := builder.Chain.GetRoot(); len(s.blocks) < blockCount; s.blocks = append(s.blocks, parent.Block) {
		parent = builder.AttachBlock(builder.BuildBlock(parent, chain.Header{}))
	}
	return s
}

// reportAccepted passes on an answer in which peer has accepted the first blockCount blocks.
func (s *straggler) reportAccepted(peer chain.ValidatorID, blockCount int) {
	branch := message.Branch{FromHeight: 1, Parent: s.blocks[0].Parent}
	for _, block := range s.blocks[:blockCount] {
		branch.VoteStates = append(branch.VoteStates, snow.VoteState{Preferred: block.ID, Accepted: true})
	}
	s.fetcher.NoteBranch(peer, &branch, true)
}

// listRequests steps the Fetcher for duration, and returns the receiver of each request.
func (s *straggler) listRequests(duration time.Duration) []chain.ValidatorID {
	for endAt := s.Now + duration; s.Now < endAt; s.Now += time.Millisecond {
		s.fetcher.Step()
	}
	receivers, _ := s.PopPackets(message.KindFetch)
	return receivers
}

func TestCatchUpKeepsOneSourceUntilItFails(t *testing.T) {
	s := newStraggler(t, 6)
	s.reportAccepted(firstPeer, 3)
	require.Len(t, s.listRequests(time.Millisecond), 3)
	for _, block := range s.blocks[:3] {
		s.fetcher.ReceiveBlock(firstPeer, message.BlockPrefix{}, block)
	}
	s.reportAccepted(secondPeer, 6)
	require.Equal(t, slices.Repeat([]chain.ValidatorID{firstPeer}, 3), s.listRequests(time.Millisecond))
	require.Equal(t, slices.Repeat([]chain.ValidatorID{secondPeer}, 3), s.listRequests(4*s.Peers.GetAckTimeout(true)))
}

func TestBlocksQueuedAtASlowSourceAreRequestedOnce(t *testing.T) {
	s := newStraggler(t, 8)
	s.reportAccepted(firstPeer, len(s.blocks))
	require.Len(t, s.listRequests(time.Millisecond), len(s.blocks))
	for _, block := range s.blocks {
		require.Empty(t, s.listRequests(2*s.Peers.GetAckTimeout(true)))
		s.fetcher.ReceiveBlock(firstPeer, message.BlockPrefix{}, block)
		s.reportAccepted(secondPeer, len(s.blocks))
	}
}

func TestCatchUpIsPacedOnlyJustAfterALongPause(t *testing.T) {
	for timeSincePause, expectedCount := range map[time.Duration]int{0: 5, 3 * time.Second: 16} {
		s := newStraggler(t, 16)
		s.fetcher.NoteLongPause()
		s.Now += timeSincePause
		s.reportAccepted(firstPeer, len(s.blocks))
		require.Len(t, s.listRequests(s.Peers.GetBlockInterval()), expectedCount)
	}
}

func TestRivalOfAnAcceptedBlockIsNotFetched(t *testing.T) {
	s := newStraggler(t, 1)
	s.fetcher.NoteBranch(secondPeer, &message.Branch{FromHeight: 1, Parent: s.blocks[0].Parent, VoteStates: []snow.VoteState{{Preferred: chain.Hash{1}}}}, false)
	s.reportAccepted(firstPeer, 1)
	require.Equal(t, []chain.ValidatorID{firstPeer}, s.listRequests(time.Millisecond))
}
