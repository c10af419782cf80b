package peers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
)

// The sampled test is sound only if every member of the population is equally likely, and the
// reported population is no larger than the real one.
func TestUniformDrawCoversTheLiveMembersEqually(t *testing.T) {
	const rosterSize, drawCount, sampleSize = 30, 10_000, 6
	for _, liveCount := range []int{30, 24, 10} {
		v := parttest.New(t, rosterSize)
		v.PassTime(3*time.Second, liveCount)
		require.InDelta(t, liveCount, v.Peers.GetSpan().LiveCount, 1, "the node itself is live too")
		require.Equal(t, liveCount > 16, v.Peers.HasQuorum())
		counts := map[roster.Slot]int{}
		for range drawCount {
			draw := v.Peers.DrawUniform(sampleSize)
			restricted := draw.Restrict(1)
			require.LessOrEqual(t, restricted.PopulationSize, v.Peers.GetPopulationSize())
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(restricted.Slots))), sampleSize)
			require.Empty(t, draw.Restrict(v.Chain.GetHorizon()+1).Slots, "that height's roster is not known")
			for _, slot := range restricted.Slots {
				counts[slot]++
			}
		}
		require.Len(t, counts, v.Peers.GetPopulationSize())
		for _, count := range counts {
			require.InEpsilon(t, drawCount*sampleSize/len(counts), count, 0.1)
		}
	}
}

func TestDemotedProposerIsPassedOverForAWhile(t *testing.T) {
	v := parttest.New(t, 9)
	first := v.Peers.GetRoles().Proposers[0]
	v.Peers.Demote(v.Peers.GetID(first), peers.Omitting, 1)
	v.PassTime(50*time.Second, 9)
	require.NotContains(t, slices.Concat(v.Peers.GetRoles().Proposers, v.Peers.GetRoles().Backups), first)
	v.PassTime(11*time.Second, 9)
	require.Equal(t, first, v.Peers.GetRoles().Proposers[0])
}

func TestChainOverrulesTheDemotionForAnInvalidBlock(t *testing.T) {
	v := parttest.New(t, 9)
	named := v.Peers.GetRoles().Proposers[0]
	v.Peers.Demote(v.Peers.GetID(named), peers.Invalid, 2)
	for _, isProposer := range []bool{false, true} {
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{Successor: v.Peers.GetID(named)})}))
		v.Peers.Refresh()
		require.Equal(t, isProposer, v.Peers.GetRoles().Proposers[0] == named)
	}
}

func TestTimeoutsFollowTheRoundTrip(t *testing.T) {
	v := parttest.New(t, 9)
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 20 * time.Millisecond} {
		for range 10_000 {
			v.Peers.NoteRoundTrip(roundTrip, false)
		}
		require.InEpsilon(t, roundTrip, v.Peers.GetRoundTrip(), 0.1)
		require.Greater(t, v.Peers.GetAnswerTimeout(), roundTrip)
	}
	v.Peers.NoteAck(1, 0, false)
	require.Less(t, v.Peers.GetAckTimeout(false), 150*time.Millisecond, "one acknowledgement after 1 s")
}

func TestShortTermsFenceOnlyASilentProposer(t *testing.T) {
	for _, hasShortTerms := range []bool{false, true} {
		v := parttest.New(t, 9)
		v.Parameters.ShortTerms = hasShortTerms
		v.Peers.Demote(1, peers.Omitting, 1)
		v.Peers.Demote(2, peers.Silent, 1)
		v.Peers.Demote(3, peers.Invalid, 1)
		require.Equal(t, []bool{!hasShortTerms, true, false}, []bool{v.Peers.IsFenced(1), v.Peers.IsFenced(2), v.Peers.IsFenced(3)})
	}
}

func TestSuspectedProposerKeepsItsRoleWhileItsBlocksArrive(t *testing.T) {
	const rosterSize, incumbent = 9, 9
	v := parttest.NewWithID(t, rosterSize, 1)
	getProposer := func() chain.ValidatorID { return v.Peers.GetID(v.Peers.GetRoles().Proposers[0]) }
	for range 10 {
		v.AttachBlock(v.BuildBlock(v.Chain.GetTip(), chain.Header{Proposer: incumbent, Successor: incumbent}))
		v.PassTime(100*time.Millisecond, rosterSize-1)
	}
	require.False(t, v.Peers.IsLive(incumbent-1))
	require.EqualValues(t, incumbent, getProposer(), "a late heartbeat has moved the role")
	v.PassTime(time.Second, rosterSize-1)
	require.NotEqualValues(t, incumbent, getProposer())
}
