package snow

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// A peer on an undetected old disk reports two first rounds. Over all pairs of draws, the factor that
// the asker keeps has a mean of at most 2, so by Ville's inequality that peer at most doubles the error.
func TestSecondFirstRoundAtMostDoublesAFactorsMean(t *testing.T) {
	const rosterSize = 10
	quorumSize, greatestMean := GetQuorumSize(0.55, rosterSize), 0.0
	for populationSize := quorumSize; populationSize <= rosterSize; populationSize++ {
		talliesBySize := map[uint8][]Tally{}
		for drawMask := uint(1); drawMask < 1<<populationSize; drawMask++ {
			tally := Tally{uint8(bits.OnesCount(drawMask)), uint8(bits.OnesCount(drawMask % (1 << (quorumSize - 1)))), uint16(populationSize)}
			talliesBySize[tally.Size] = append(talliesBySize[tally.Size], tally)
		}
		for _, tallies := range talliesBySize {
			var means logFactors
			for _, first := range tallies {
				for _, second := range tallies {
					test := pooledTest{isStarted: true}
					for _, tally := range []Tally{first, second} {
						test.addRound([]roster.Slot{0})
						test.observeTally(0, testLock, tally)
					}
					require.Len(t, test.peers, 1)
					for i, logFactor := range computePeerFactors(test.peers[0].tally, quorumSize) {
						means[i] += math.Exp(logFactor) / float64(len(tallies)*len(tallies))
					}
				}
			}
			greatestMean = max(greatestMean, slices.Max(means[:]))
		}
	}
	require.Greater(t, greatestMean, 1.5, "the second round has no effect, so the test shows nothing")
	require.LessOrEqual(t, greatestMean, 2.0)
}

// spreadLock models a race whose tree has failed. Every validator has drawn its first round, the first
// seedCount know of a lock, and the others adopt it from the answers of their first rounds, which arrive
// in random order. It stops one validator short of a quorum, and returns the lockers.
func (t *trial) spreadLock(seedCount int) map[roster.Slot]*Decision {
	lock, lockers := Choice{1, testLock.Child}, map[roster.Slot]*Decision{}
	decisions := make([]*Decision, t.populationSize)
	observeVoteState := func(slot, sender roster.Slot, voteState VoteState) {
		decisions[slot].Observe(sender, &voteState)
		if _, newLock := decisions[slot].Advance(); newLock.IsSet() {
			decisions[slot].ConfirmDurable(Locked, newLock)
			lockers[slot] = decisions[slot]
		}
	}
	for slot := range roster.Slot(t.populationSize) {
		decisions[slot] = NewDecision(&t.parameters, chain.Rules2)
		decisions[slot].AddChild(lock.Child, 0, false)
		if decisions[slot].AddFirstRound(t.drawSample()); int(slot) < seedCount {
			observeVoteState(slot, slot, VoteState{HighestLock: lock})
		}
	}
	// The spread can die out, if nobody has drawn a locker.
	for answerCount := 0; answerCount < 100*t.populationSize && len(lockers) < t.quorumSize-1; answerCount++ {
		slot := roster.Slot(t.random.IntN(t.populationSize))
		if sender := decisions[slot].test.first.Slots[t.random.IntN(t.sampleSize)]; lockers[sender] != nil {
			observeVoteState(slot, sender, lockers[sender].GetVoteState())
		}
	}
	// The worst case: every locker hears of all others.
	backers := newSet(slices.DeleteFunc(listSlots(0, t.populationSize), func(slot roster.Slot) bool { return lockers[slot] == nil }))
	for _, decision := range lockers {
		decision.AddBackers(Locked, lock, backers)
	}
	return lockers
}

// countPasses returns how many of lockers decide within four later rounds.
func (t *trial) countPasses(lockers map[roster.Slot]*Decision) (passCount int) {
	for self := range roster.Slot(t.populationSize) {
		asker := lockers[self]
		if asker == nil {
			continue
		}
		for range 4 {
			drawn := slices.DeleteFunc(t.drawSample().Slots, func(slot roster.Slot) bool { return slot == self })
			asker.AddLaterRound(drawn)
			for _, slot := range drawn {
				if lockers[slot] != nil {
					asker.Observe(slot, new(lockers[slot].GetVoteState()))
					asker.WeighEvidence(t.quorumSize, false)
				}
			}
		}
		if decided, _ := asker.GetDecided(); !decided.IsZero() {
			passCount++
		}
	}
	return passCount
}

func TestErrorRateIsBelowEpsilonWhenLocksSpreadThroughFirstRounds(t *testing.T) {
	for _, populationSize := range []int{130, 145} {
		for _, seedCount := range []int{1, 30} {
			t.Run(fmt.Sprintf("population=%d,seeds=%d", populationSize, seedCount), func(t *testing.T) {
				t.Parallel()
				trial, passCount := newTrial(trialSpec{200, populationSize, 4, 0.05, 1, 200}), 0
				for range trial.trialCount {
					passCount += trial.countPasses(trial.spreadLock(seedCount))
				}
				rate := float64(passCount) / float64(trial.trialCount*populationSize)
				t.Logf("error rate %g", rate)
				require.Positive(t, rate, "the test is too weak to see an error")
				require.Less(t, rate, trial.epsilon)
			})
		}
	}
}
