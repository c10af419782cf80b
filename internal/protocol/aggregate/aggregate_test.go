package aggregate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/aggregate"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/snow"
)

// network has a validator for each slot. All hold the same two rival blocks.
type network struct {
	validators  []*parttest.Validator
	aggregators []*aggregate.Aggregator
	rivals      [2]*chain.Block
	// isSilent marks the validators that neither send nor receive. Nobody suspects them.
	isSilent []bool
	// The last abstainerCount validators report no vote.
	abstainerCount int
	ballot         uint32
	datagramCount  int
}

func newNetwork(t *testing.T, rosterSize int) *network {
	n := &network{isSilent: make([]bool, rosterSize), ballot: 1}
	for id := range chain.ValidatorID(rosterSize) {
		v := parttest.NewWithID(t, rosterSize, id+1)
		for i := range n.rivals {
			n.rivals[i] = v.BuildBlock(v.Chain.GetRoot(), chain.Header{Position: uint32(i)})
			v.AttachBlock(n.rivals[i])
		}
		n.validators, n.aggregators = append(n.validators, v), append(n.aggregators, aggregate.New(v.Context, v.Chain, v.Peers))
	}
	return n
}

// countVotes has the validators that are not silent report a vote: the first voterCount of them for
// the second rival, and the others for the first. It returns how many of them know a lock a second later.
func (n *network) countVotes(voterCount int) (lockedCount int) {
	for slot, aggregator := range n.aggregators[:len(n.aggregators)-n.abstainerCount] {
		if n.isSilent[slot] {
			continue
		}
		block := n.rivals[0]
		if voterCount--; voterCount >= 0 {
			block = n.rivals[1]
		}
		aggregator.Report(message.Claim{Height: 1, Parent: block.Parent, Kind: snow.Voted, Choice: snow.Choice{Ballot: n.ballot, Child: block.ID}})
	}
	for range 200 {
		for slot, v := range n.validators {
			v.Now += 5 * time.Millisecond
			n.aggregators[slot].Step()
			receivers, bodies := v.PopPackets(message.KindBackers)
			for i, id := range receivers {
				if n.datagramCount++; !n.isSilent[id-1] {
					n.aggregators[id-1].ReceiveBackers(v.Self.ID, new(message.ReadBackers(bodies[i])))
				}
			}
		}
	}
	for _, v := range n.validators {
		if v.Chain.Advance(v); v.Chain.GetRoot().HasLockedChild() && v.Chain.GetTip().ID == n.rivals[1].ID {
			lockedCount++
		}
	}
	return lockedCount
}

func TestEveryValidatorLocksExactlyWhenAQuorumHasVoted(t *testing.T) {
	for _, rosterSize := range []int{3, 5, 24, 200} {
		t.Run(fmt.Sprint(rosterSize), func(t *testing.T) {
			quorumSize := snow.GetQuorumSize(chain.DefaultParameters().Theta, rosterSize)
			require.Equal(t, rosterSize, newNetwork(t, rosterSize).countVotes(quorumSize))
			require.Zero(t, newNetwork(t, rosterSize).countVotes(quorumSize-1))
		})
	}
}

func TestOnlyTheFirstSplitBallotIsFollowedByAVoteForItsLeader(t *testing.T) {
	const rosterSize, secondRivalCount = 60, 31
	// The second rival leads with 31 votes to 17. With 31 to 29, the better rank does.
	for abstainerCount, leaderIndex := range map[int]int{12: 1, 0: 0} {
		for _, ballot := range []uint32{1, 2} {
			n := newNetwork(t, rosterSize)
			n.ballot = ballot
			n.abstainerCount = abstainerCount
			require.Zero(t, n.countVotes(secondRivalCount))
			for _, v := range n.validators {
				records := v.SyncLog().Records
				vote := records[len(records)-1]
				require.Equal(t, ballot == 1, vote.Ballot == ballot+1 && vote.BlockID == n.rivals[leaderIndex].ID, "%s after ballot %d: %+v", v.Self.Name, ballot, vote)
			}
		}
	}
}

func TestCountTakesAboutTwoDatagramsForEachValidator(t *testing.T) {
	const rosterSize = 300
	n := newNetwork(t, rosterSize)
	require.Equal(t, rosterSize, n.countVotes(rosterSize))
	require.Less(t, n.datagramCount, 5*rosterSize/2)
}

// Over the five offsets every validator is silent once, and so is every aggregator and root.
func TestCountSurvivesAnUnsuspectedSilentFifth(t *testing.T) {
	const rosterSize, liveCount = 100, 80
	for offset := range 5 {
		n := newNetwork(t, rosterSize)
		for slot := offset; slot < rosterSize; slot += 5 {
			n.isSilent[slot] = true
		}
		require.Equal(t, liveCount, n.countVotes(liveCount), "offset %d", offset)
	}
}
