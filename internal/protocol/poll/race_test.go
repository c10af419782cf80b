package poll_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/poll"
	"rowena.example/snownet/internal/protocol/snow"
)

// race is a validator in a large roster with three rivals at height 1, the best-ranked first.
type race struct {
	*parttest.Validator
	poller *poll.Poller
	rivals [3]*chain.Block
	// unanswered are the peers of the preference round with this stamp.
	unanswered []chain.ValidatorID
	stamp      uint64
}

func newRace(t *testing.T) *race {
	r := &race{}
	r.Validator, r.poller = newPoller(t, 600)
	r.Parameters.Proposers = len(r.rivals)
	for i := range r.rivals {
		r.rivals[i] = r.BuildBlock(r.Chain.GetRoot(), chain.Header{Position: uint32(i + 1)})
	}
	return r
}

// startPreferenceRound delivers the two worse rivals, and expects the round at once.
func (r *race) startPreferenceRound(t *testing.T) {
	r.AttachBlock(r.rivals[2])
	r.AttachBlock(r.rivals[1])
	r.poller.StartRounds(true)
	receivers, bodies := r.PopPackets(message.KindQuery)
	for i, body := range bodies {
		var query message.Query
		if query.Read(body); query.Awaited.Event == message.PreferenceEvent {
			r.unanswered, r.stamp = append(r.unanswered, receivers[i]), query.Round
		}
	}
	require.GreaterOrEqual(t, len(r.unanswered), 6)
}

// answerRound has one more peer prefer each of the rivals with these indexes.
func (r *race) answerRound(rivalIndexes ...int) {
	for _, index := range rivalIndexes {
		branch := message.Branch{FromHeight: 1, Parent: r.rivals[index].Parent, VoteStates: []snow.VoteState{{Preferred: r.rivals[index].ID}}}
		r.poller.ReceiveAnswer(r.unanswered[0], &message.Answer{Round: r.stamp, Branch: branch})
		r.unanswered = r.unanswered[1:]
	}
}

// getVote closes the rounds that are due, and returns the block that the validator then votes for, or zero.
func (r *race) getVote() (vote chain.Hash) {
	r.poller.CloseRounds()
	r.Chain.Advance(r)
	for _, record := range r.SyncLog().Records {
		if record.Kind == chain.VoteRecord {
			vote = record.BlockID
		}
	}
	return vote
}

func TestMajorityEndsAPreferenceRound(t *testing.T) {
	r := newRace(t)
	r.startPreferenceRound(t)
	r.answerRound(1, 1, 1)
	require.Zero(t, r.getVote())
	r.answerRound(1)
	require.Equal(t, r.rivals[1].ID, r.getVote())
}

func TestTieWaitsForTheBestRankedBlock(t *testing.T) {
	r := newRace(t)
	r.startPreferenceRound(t)
	r.answerRound(0, 0, 1, 1, 2, 2)
	require.Zero(t, r.getVote())
	r.AttachBlock(r.rivals[0])
	require.Equal(t, r.rivals[0].ID, r.getVote())
}

func TestSilentPeersDelayAPreferenceRoundByOneRoundTrip(t *testing.T) {
	r := newRace(t)
	r.startPreferenceRound(t)
	r.answerRound(1, 1, 1, 2)
	require.Zero(t, r.getVote())
	r.Now += r.Peers.GetRoundTrip() * 5 / 4
	require.Equal(t, r.rivals[1].ID, r.getVote())
}

func TestGossipLeavesTheBudgetForAPreferenceRound(t *testing.T) {
	r := newRace(t)
	r.Peers.NoteRound(100, 0)
	parent := r.AttachBlock(r.rivals[0])
	r.Chain.AddBackers(message.Claim{Height: 1, Parent: parent.Block.Parent, Kind: snow.Locked, Choice: snow.Choice{Child: parent.ID}}, nil)
	for endAt := r.Now + 2*time.Second; r.Now < endAt; r.Now += time.Millisecond {
		r.poller.StartRounds(true)
	}
	require.Greater(t, r.Counters.Queries, uint64(2*r.Parameters.QueryRate), "gossip has spent the saved budget")
	r.PopOutput()
	for i := range r.rivals {
		r.rivals[i] = r.BuildBlock(parent, chain.Header{Position: uint32(i + 1)})
	}
	r.startPreferenceRound(t)
}
