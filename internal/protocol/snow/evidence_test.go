package snow

import (
	"math"
	"math/bits"
	"math/rand/v2"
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
		decision.Observe(slot, &Stance{Lock: testLock, HighestLock: testLock, Lockers: newSet([]roster.Slot{0, slot})})
	}
	require.True(t, decision.HasShortcut(2))
	require.False(t, decision.HasShortcut(3))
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

// falseClaim is a network of 200 in which one validator less than a quorum has locked.
type falseClaim struct {
	random     *rand.Rand
	population []roster.Slot
	lockers    Set
	parameters chain.Parameters
}

const falseClaimQuorum, falseClaimSampleSize = 111, 4

func newFalseClaim(populationSize int, epsilon float64) *falseClaim {
	c := &falseClaim{random: rand.New(rand.NewPCG(1, 1)), population: listSlots(0, populationSize), lockers: newSet(listSlots(0, falseClaimQuorum-1))}
	c.parameters = chain.DefaultParameters()
	c.parameters.Epsilon = epsilon
	return c
}

func (c *falseClaim) draw() Draw {
	for i := range falseClaimSampleSize {
		j := i + c.random.IntN(len(c.population)-i)
		c.population[i], c.population[j] = c.population[j], c.population[i]
	}
	return Draw{Slots: append([]roster.Slot(nil), c.population[:falseClaimSampleSize]...), PopulationSize: len(c.population)}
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

// startPeer returns the stance of a process that has locked and has drawn its first round.
func (c *falseClaim) startPeer(isRestarted bool) Stance {
	peer := newLockedDecision(&c.parameters, isRestarted)
	peer.AddFirstRound(c.draw())
	peer.Observe(0, &Stance{HighestLock: testLock, Lockers: c.lockers})
	return peer.GetStance()
}

// measureErrorRate runs one validator's test many times, and looks at it after every answer. Lockers
// that it did not draw answer too, and each drawn one runs processCount times.
func (c *falseClaim) measureErrorRate(trialCount, processCount int) float64 {
	errorCount := 0
	for range trialCount {
		decision, stances := NewDecision(&c.parameters, chain.Rules2), map[roster.Slot]Stance{}
		decision.AddFirstRound(c.draw())
		for range 4 {
			drawn := c.draw().Slots
			decision.AddLaterRound(drawn)
			for _, slot := range append(drawn, c.draw().Slots...) {
				for process := 0; process < processCount && c.lockers.Contains(slot); process++ {
					if _, isRunning := stances[slot]; !isRunning || process > 0 {
						stances[slot] = c.startPeer(process > 0)
					}
					decision.Observe(slot, new(stances[slot]))
					decision.WeighEvidence(falseClaimQuorum, false)
				}
			}
		}
		if decided, _ := decision.GetDecided(); !decided.IsZero() {
			errorCount++
		}
	}
	return float64(errorCount) / float64(trialCount)
}

// With ε raised until errors can be counted, a false claim passes less often than that.
func TestPooledErrorRateIsBelowEpsilon(t *testing.T) {
	const epsilon = 0.05
	for name, test := range map[string]struct{ populationSize, trialCount, processCount int }{
		"some others are suspected": {145, 10_000, 1}, "the others are mostly suspected": {130, 5000, 1}, "the peers keep restarting": {130, 3000, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rate := newFalseClaim(test.populationSize, epsilon).measureErrorRate(test.trialCount, test.processCount)
			t.Logf("error rate %g", rate)
			require.Positive(t, rate, "the test is too weak to see an error")
			require.LessOrEqual(t, rate, epsilon)
		})
	}
}

func TestDirectErrorRateIsBelowEpsilonForEachTally(t *testing.T) {
	const epsilon, trialCount = 1e-3, 2000
	c, errorCount := newFalseClaim(200, epsilon), 0
	for range trialCount {
		tallies := make([]Tally, MaxDirectRounds)
		for i := range tallies {
			tallies[i] = c.draw().CountBackers(c.lockers)
		}
		if HasDirectEvidence(tallies, falseClaimQuorum, epsilon) {
			errorCount++
		}
	}
	require.Positive(t, errorCount, "the test is too weak to see an error")
	require.LessOrEqual(t, float64(errorCount), epsilon*MaxDirectRounds*trialCount)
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
		decision.Observe(slot, &Stance{Lock: testLock, LockTally: Tally{Size: uint8(size), BackerCount: backerCount, PopulationSize: uint16(populationSize)}})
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
	decision.Observe(0, &Stance{HighestLock: testLock, Lockers: newSet(listSlots(0, 10))})
	decision.AddFirstRound(Draw{Slots: listSlots(9, 12), PopulationSize: 100})
	decision.AddFirstRound(Draw{Slots: listSlots(0, 3), PopulationSize: 100})
	require.EqualValues(t, 1, decision.GetStance().LockTally.BackerCount)
}

func TestCheckSafety(t *testing.T) {
	parameters := chain.DefaultParameters()
	require.NoError(t, CheckSafety(parameters, 2000))
	roundCount := float64(2000*parameters.QueryRate/parameters.SampleSize) * secondsPerYear
	require.GreaterOrEqual(t, ComputeBounds(parameters, 2000).PerYear, roundCount*float64(parameters.Depth)*parameters.Epsilon)
	parameters.Epsilon = 1e-16
	require.ErrorContains(t, CheckSafety(parameters, 2000), "<= 1e-06")
}
