package snow

import (
	"math"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

var testLock = Choice{0, chain.Hash{1}}

// listSlots returns the slots from first up to, but not including, end.
func listSlots(first, end int) (slots []roster.Slot) {
	for slot := first; slot < end; slot++ {
		slots = append(slots, roster.Slot(slot))
	}
	return slots
}

func newSet(slots []roster.Slot) (set Set) {
	for _, slot := range slots {
		set.Add(slot)
	}
	return set
}

func TestQuorumSizes(t *testing.T) {
	for rosterSize, expected := range map[int]int{1: 1, 3: 2, 4: 3, 5: 4, 6: 4, 7: 5, 9: 6, 20: 12, 100: 56, 2000: 1101} {
		require.Equal(t, expected, GetQuorumSize(0.55, rosterSize), "roster of %d", rosterSize)
	}
}

func TestExactEvidenceCountsEachMemberOnce(t *testing.T) {
	decision := NewDecision(new(chain.DefaultParameters()), chain.Rules2)
	for _, slot := range []roster.Slot{0, 0, 700} {
		decision.Observe(slot, &VoteState{Lock: testLock, HighestLock: testLock, Lockers: newSet([]roster.Slot{0, slot})})
	}
	require.Equal(t, Counted, decision.GetShortcut(2))
	require.Zero(t, decision.GetShortcut(3))
}

// Over every draw from a small roster in which one validator less than a quorum backs the claim, each
// factor has a mean of at most 1. Everything else in the argument follows from that.
func TestFactorsHaveAMeanOfAtMostOne(t *testing.T) {
	for rosterSize := 2; rosterSize <= 12; rosterSize++ {
		quorumSize := GetQuorumSize(0.55, rosterSize)
		// The drawer may suspect any validators, so all backers may be in a smaller population.
		for populationSize := 1; populationSize <= rosterSize; populationSize++ {
			backerMask := uint(1)<<(quorumSize-1) - 1
			sums, drawCounts := make([]logFactors, populationSize+1), make([]float64, populationSize+1)
			for drawMask := uint(1); drawMask < 1<<populationSize; drawMask++ {
				tally := Tally{Size: uint8(bits.OnesCount(drawMask)), BackerCount: uint8(bits.OnesCount(drawMask & backerMask)), PopulationSize: uint16(populationSize)}
				drawCounts[tally.Size]++
				for i, logFactor := range computePeerFactors(tally, quorumSize) {
					sums[tally.Size][i] += math.Exp(hedge(roundFloor, logFactor))
				}
			}
			for size := 1; size <= populationSize; size++ {
				for _, sum := range sums[size] {
					require.LessOrEqual(t, sum/drawCounts[size], 1+1e-9, "%d of %d in a roster of %d", size, populationSize, rosterSize)
				}
			}
		}
	}
}

func TestMissingTallyIsTheLeastFactor(t *testing.T) {
	for i, missing := range computePeerFactors(Tally{}, 1101) {
		require.LessOrEqual(t, missing, computePeerFactors(Tally{Size: 255, PopulationSize: 2000}, 1101)[i]+1e-12)
	}
}

// newLockedDecision returns a Decision that has durably locked testLock, now or before a restart.
func newLockedDecision(parameters *chain.Parameters, isRestarted bool) *Decision {
	decision := NewDecision(parameters, chain.Rules2)
	if isRestarted {
		decision.RestoreLock(testLock)
	}
	decision.AddChild(testLock.Child, 0, true)
	decision.Advance()
	decision.ConfirmDurable(Locked, testLock)
	return decision
}

// passesPooledTest reports whether a first round and one later round decide, if every tally has
// backerCount backers among the default number of samples.
func passesPooledTest(populationSize int, backerCount uint8, isDrawn bool) bool {
	parameters := chain.DefaultParameters()
	size, decision := parameters.SampleSize, NewDecision(&parameters, chain.Rules2)
	decision.AddFirstRound(Draw{Slots: listSlots(0, size), PopulationSize: populationSize})
	if decision.AddLaterRound(listSlots(0, 1)); isDrawn {
		decision.AddLaterRound(listSlots(size, 2*size))
	}
	for _, slot := range listSlots(0, 2*size) {
		decision.Observe(slot, &VoteState{Lock: testLock, LockTally: Tally{Size: uint8(size), BackerCount: backerCount, PopulationSize: uint16(populationSize)}})
	}
	decision.WeighEvidence(GetQuorumSize(parameters.Theta, 2000), false)
	_, basis := decision.GetDecided()
	return basis == Sampled
}

func TestTwoRoundsDecideInAHealthyNetwork(t *testing.T) {
	size := uint8(chain.DefaultParameters().SampleSize)
	require.True(t, passesPooledTest(2000, size, true))
	require.False(t, passesPooledTest(2000, size, false), "tallies that happen to arrive are no evidence")
	require.False(t, passesPooledTest(2000, size*2/3, true), "a third dissents")
	require.False(t, passesPooledTest(1100, size, true), "a minority suspects the rest")
}

func TestValidatorHasOneFirstRound(t *testing.T) {
	decision := newLockedDecision(new(chain.DefaultParameters()), false)
	decision.Observe(0, &VoteState{HighestLock: testLock, Lockers: newSet(listSlots(0, 10))})
	decision.AddFirstRound(Draw{Slots: listSlots(9, 12), PopulationSize: 100})
	decision.AddFirstRound(Draw{Slots: listSlots(0, 3), PopulationSize: 100})
	require.EqualValues(t, 1, decision.GetVoteState().LockTally.BackerCount)
}

func TestCheckSafety(t *testing.T) {
	parameters := chain.DefaultParameters()
	require.NoError(t, CheckSafety(parameters, 2000))
	roundCount := float64(2000*parameters.QueryRate/parameters.SampleSize) * secondsPerYear
	require.GreaterOrEqual(t, ComputeBounds(parameters, 2000).PerYear, roundCount*float64(parameters.Depth)*parameters.Epsilon)
	parameters.Epsilon = 1e-16
	require.ErrorContains(t, CheckSafety(parameters, 2000), "<= 1e-06")
}
