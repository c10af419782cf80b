package poll_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/poll"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	streamRosterSize, streamStride = 600, 5
	streamInterval                 = 50 * time.Millisecond
)

// stream is a serving validator of a large roster that gets owned blocks with transfers.
type stream struct {
	*parttest.Validator
	t      *testing.T
	poller *poll.Poller
	blocks []*chain.Block
}

// sentRound is the queries with one stamp.
type sentRound struct {
	message.Query
	receivers []chain.ValidatorID
}

// newStream returns a stream that has accepted the first block, which names the owner of the others.
func newStream(t *testing.T) *stream {
	v, poller := newPoller(t, streamRosterSize)
	v.Gates.Update()
	require.False(t, v.Gates.NeedsReports())
	s := &stream{Validator: v, t: t, poller: poller}
	s.blocks = []*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{IntervalMs: 50, Successor: 1, SuccessorProcess: 1})}
	require.NoError(t, v.Chain.ImportAccepted(s.blocks))
	v.SyncLog()
	s.startRounds()
	return s
}

func (s *stream) buildBlock() *chain.Block {
	header := chain.Header{Epoch: s.Chain.GetTip().GetHeader().Epoch, IntervalMs: 50, Proposer: 1, Process: 1, Successor: 1, SuccessorProcess: 1, Flags: chain.FlagOwned}
	return s.BuildBlock(s.Chain.GetTip(), header, chain.Transfer{Payment: chain.Payment{To: 1, Amount: 1, Nonce: s.Chain.GetTip().Height}})
}

// lockBlock durably locks a new block after delay.
func (s *stream) lockBlock(delay time.Duration) *consensus.Node {
	s.Now += delay
	s.blocks = append(s.blocks, s.buildBlock())
	node := s.AttachBlock(s.blocks[len(s.blocks)-1])
	s.SyncLog()
	s.poller.ObserveSelf()
	return node
}

func (s *stream) startRounds() (rounds []*sentRound) {
	s.poller.StartRounds(true)
	receivers, bodies := s.PopPackets(message.KindQuery)
	for index, body := range bodies {
		var query message.Query
		if query.Read(body); len(rounds) == 0 || rounds[len(rounds)-1].Round != query.Round {
			rounds = append(rounds, &sentRound{Query: query})
		}
		rounds[len(rounds)-1].receivers = append(rounds[len(rounds)-1].receivers, receivers[index])
	}
	return rounds
}

// runUntilEarlyRound locks blocks until a round asks about the height after the tip.
func (s *stream) runUntilEarlyRound() *sentRound {
	for range 2 * streamStride {
		tip := s.lockBlock(streamInterval)
		for _, round := range s.startRounds() {
			if round.Awaited.Height == tip.Height+1 {
				return round
			}
		}
	}
	require.FailNow(s.t, "no early round was sent")
	return nil
}

// answerRound answers as senders that have locked every block, and have this tally at each height.
func (s *stream) answerRound(round *sentRound, senders []chain.ValidatorID, tally snow.Tally) {
	answer := message.Answer{Round: round.Round, Branch: message.Branch{FromHeight: round.FromHeight, Parent: s.blocks[round.FromHeight-1].Parent}}
	for _, block := range s.blocks[round.FromHeight-1:] {
		lock := snow.Choice{Child: block.ID}
		answer.Branch.VoteStates = append(answer.Branch.VoteStates, snow.VoteState{Preferred: block.ID, Vote: lock, Lock: lock, HighestLock: lock, LockTally: tally})
	}
	for _, sender := range senders {
		s.poller.ReceiveAnswer(sender, &answer)
	}
	s.Chain.Advance(s.poller)
}

func (s *stream) getOwnTally(height uint64) snow.Tally {
	return s.Chain.BuildBranch(height, nil).VoteStates[0].LockTally
}

// startPoolingRound makes the tip urgent, and returns the round that asks for tallies.
func (s *stream) startPoolingRound() *sentRound {
	s.Chain.MarkUrgent(s.Chain.GetTip().Height)
	rounds := s.startRounds()
	index := slices.IndexFunc(rounds, func(round *sentRound) bool { return round.Awaited.Event == message.LockTallyEvent })
	require.GreaterOrEqual(s.t, index, 0, "no pooling round was sent")
	return rounds[index]
}

var fullTally = snow.Tally{Size: 10, BackerCount: 10, PopulationSize: streamRosterSize}

func TestOneEarlyDrawServesTheHeightsSinceTheLastTurn(t *testing.T) {
	s := newStream(t)
	first := s.runUntilEarlyRound()
	require.Empty(t, first.Branch.VoteStates)
	s.lockBlock(streamInterval)
	require.Empty(t, s.startRounds(), "the early round was the first round")
	s.lockBlock(streamInterval)
	require.NoError(t, s.Chain.ImportAccepted(s.blocks))

	second := s.runUntilEarlyRound()
	require.Equal(t, first.Awaited.Height+streamStride, second.Awaited.Height)
	s.lockBlock(streamInterval)
	s.answerRound(second, second.receivers, snow.Tally{})
	for height := first.Awaited.Height + 1; height <= second.Awaited.Height; height++ {
		require.Equal(t, fullTally, s.getOwnTally(height), "at height %d, which may be decided", height)
	}
}

func TestLateBlockIsAskedOfTheSamePeers(t *testing.T) {
	s := newStream(t)
	early := s.runUntilEarlyRound()
	tip := s.lockBlock(time.Second)
	rounds := s.startRounds()
	require.NotEmpty(t, rounds, "the early round has expired")
	require.Equal(t, early.receivers, rounds[0].receivers, "a second draw")
	s.answerRound(rounds[0], rounds[0].receivers, snow.Tally{})
	require.Equal(t, fullTally, s.getOwnTally(tip.Height))
}

func TestEarlyDrawKeepsItsPopulationSizeAfterAHeal(t *testing.T) {
	const liveCount = 560
	s := newStream(t)
	s.PassTime(3*time.Second, liveCount)
	drawnFromCount := s.Peers.GetSpan().LiveCount
	early := s.runUntilEarlyRound()
	s.PassTime(streamInterval, streamRosterSize)
	require.Less(t, drawnFromCount, s.Peers.GetSpan().LiveCount)
	tip := s.lockBlock(time.Second)
	s.startRounds()
	s.answerRound(early, early.receivers, snow.Tally{})
	require.EqualValues(t, drawnFromCount, s.getOwnTally(tip.Height).PopulationSize, "the population of the draw")
}

// Until the epoch's first block is synced, the validator draws from the old roster, whose size says nothing about the new quorum.
func TestNoEarlyDrawPrecedesTheRosterOfANewEpoch(t *testing.T) {
	s := newStream(t)
	first, _ := s.Chain.GetState().Build(s.Chain.GetTip().Result, chain.Header{Epoch: 1}, []chain.RosterChange{{Kind: chain.Survive, Validator: s.Self}}, nil)
	require.NoError(t, s.Chain.ImportAccepted([]*chain.Block{first}))
	for range streamStride {
		require.NoError(t, s.Chain.ImportAccepted([]*chain.Block{s.buildBlock()}))
		for _, round := range s.startRounds() {
			require.NotEqual(t, message.LockEvent, round.Awaited.Event, "a first round from the old roster")
		}
	}
}

func TestPoolingNeedsTwelveOfTwentyTalliesAtEachHeight(t *testing.T) {
	s := newStream(t)
	for range streamStride {
		s.lockBlock(streamInterval)
	}
	s.Now += time.Second
	tip := s.lockBlock(0)
	round := s.startPoolingRound()
	require.Len(t, round.receivers, 20)
	s.answerRound(round, round.receivers[:11], fullTally)
	s.answerRound(round, round.receivers[:11], fullTally)
	require.EqualValues(t, 1, s.Chain.GetRoot().Height, "decided on eleven draws")
	s.answerRound(round, round.receivers[11:12], fullTally)
	require.Equal(t, tip, s.Chain.GetRoot())
	require.EqualValues(t, streamStride+1, s.Counters.SampledAcceptances)
}

// The yearly bound counts one new test at each height for every k queries, so a smaller round must start none.
func TestRoundThatStartsNoTestPoolsOnlyBesideAFirstRound(t *testing.T) {
	for _, startsTests := range []bool{false, true} {
		s := newStream(t)
		tip, round := s.lockBlock(streamInterval), &sentRound{Query: message.Query{Round: s.NewStamp(), FromHeight: 2}}
		slots := s.Peers.DrawLocal(20)
		for _, slot := range slots {
			round.receivers = append(round.receivers, s.Peers.GetID(slot))
		}
		s.Chain.AddLaterRound(slots, tip.Height, startsTests)
		s.answerRound(round, round.receivers, fullTally)
		require.Equal(t, startsTests, s.Chain.GetRoot() == tip, "whether a test was started")
	}
}

func TestLateAnswerCausesOneFollowUpRound(t *testing.T) {
	for silentCount, expectedCount := range []int{0, 1, 1} {
		s := newStream(t)
		s.runUntilEarlyRound()
		s.poller.DropRounds() // Their timeouts would count as loss.
		require.NoError(t, s.Chain.ImportAccepted(s.blocks))
		early := s.runUntilEarlyRound()
		s.lockBlock(streamInterval)
		s.answerRound(early, early.receivers[silentCount:], snow.Tally{})
		plainCount := 0
		for range streamStride {
			s.poller.CloseRounds()
			for _, round := range s.startRounds() {
				if round.Awaited.Event == message.NoEvent && len(round.receivers) >= s.Parameters.SampleSize-1 {
					plainCount++
				}
			}
			s.lockBlock(streamInterval)
		}
		require.Equal(t, expectedCount, plainCount, "with %d silent peers", silentCount)
	}
}

// Every answer comes after its round has timed out, as in an overloaded network.
func TestLastingTimeoutsDoNotTakeTheWholeQueryRate(t *testing.T) {
	const blockCount = 200
	s := newStream(t)
	for index := range blockCount {
		if s.lockBlock(streamInterval); index >= 20 {
			require.NoError(t, s.Chain.ImportAccepted(s.blocks[:len(s.blocks)-20]))
		}
		s.poller.CloseRounds()
		s.startRounds()
	}
	require.True(t, s.poller.CountsOwnedLocks())
	require.Less(t, float64(s.Counters.Queries)/(blockCount*streamInterval.Seconds()), 0.8*float64(s.Parameters.QueryRate))
}

// With 15% of the roster suspected, samples need over 1.25 and under 1.5 times as many answers.
func TestCountDecidesOnlyOnceItEndsAClientsWait(t *testing.T) {
	s := newStream(t)
	s.PassTime(time.Second, streamRosterSize*85/100)
	var quorum snow.Set
	for slot := range roster.Slot(s.Chain.GetQuorumSize(2)) {
		quorum.Add(slot)
	}
	countLocks := func(node *consensus.Node) {
		s.startRounds()
		s.Chain.AddBackers(message.Claim{Height: node.Height, Parent: node.Block.Parent, Kind: snow.Locked, Choice: snow.Choice{Child: node.ID}}, quorum)
		s.Chain.Advance(s.poller)
	}
	root, first, second, third := s.Chain.GetRoot(), s.lockBlock(streamInterval), s.lockBlock(streamInterval), s.lockBlock(streamInterval)
	countLocks(first)
	require.True(t, s.poller.CountsOwnedLocks())
	require.Same(t, root, s.Chain.GetRoot(), "no client waits")
	s.Chain.MarkUrgent(third.Height)
	countLocks(second)
	require.Same(t, root, s.Chain.GetRoot(), "the client's height has no count")
	countLocks(third)
	require.Same(t, third, s.Chain.GetRoot())
}
