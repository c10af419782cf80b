package snow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// trialSpec describes a Monte Carlo experiment on a false claim: one validator less than a quorum has
// locked. Draws are from the first populationSize slots, so no locker is suspected.
type trialSpec struct {
	rosterSize, populationSize, sampleSize int
	epsilon                                float64
	// processCount is how many processes of each peer report to the asker, one after another.
	processCount, trialCount int
}

type trial struct {
	trialSpec
	random     *rand.Rand
	parameters chain.Parameters
	quorumSize int
	population []roster.Slot
	lockers    Set
}

func newTrial(spec trialSpec) *trial {
	t := &trial{trialSpec: spec, random: rand.New(rand.NewPCG(1, 1)), parameters: chain.DefaultParameters(), population: listSlots(0, spec.populationSize)}
	t.parameters.Epsilon, t.quorumSize = spec.epsilon, GetQuorumSize(t.parameters.Theta, spec.rosterSize)
	t.lockers = newSet(listSlots(0, t.quorumSize-1))
	return t
}

func (t *trial) drawSample() Draw {
	for i := range t.sampleSize {
		j := i + t.random.IntN(len(t.population)-i)
		t.population[i], t.population[j] = t.population[j], t.population[i]
	}
	return Draw{Slots: slices.Clone(t.population[:t.sampleSize]), PopulationSize: len(t.population)}
}

// startProcess returns a validator that has locked, now or before a restart, and has heard its whole first round.
func (t *trial) startProcess(isRestarted bool) *Decision {
	decision := newLockedDecision(&t.parameters, isRestarted)
	decision.AddFirstRound(t.drawSample())
	decision.Observe(0, &VoteState{HighestLock: testLock, Lockers: t.lockers})
	return decision
}

// runAsker reports whether one validator's test passes at any of its looks, which follow every answer. The
// schedule favors the claim: every locker answers, and the asker also hears lockers that it did not draw.
func (t *trial) runAsker() bool {
	const roundCount = 4
	asker, voteStates := t.startProcess(false), map[roster.Slot]VoteState{}
	for range roundCount {
		drawn := t.drawSample().Slots
		asker.AddLaterRound(drawn)
		for _, slot := range append(drawn, t.drawSample().Slots...) {
			for process := 0; process < t.processCount && t.lockers.Contains(slot); process++ {
				if _, isRunning := voteStates[slot]; !isRunning || process > 0 {
					voteStates[slot] = t.startProcess(process > 0).GetVoteState()
				}
				asker.Observe(slot, new(voteStates[slot]))
				asker.WeighEvidence(t.quorumSize, false)
			}
		}
	}
	decided, _ := asker.GetDecided()
	return !decided.IsZero()
}

func (t *trial) runDirectTest() bool {
	tallies := make([]Tally, MaxDirectRounds)
	for i := range tallies {
		tallies[i] = t.drawSample().CountBackers(t.lockers)
	}
	return HasDirectEvidence(tallies, t.quorumSize, t.epsilon)
}

func (t *trial) measurePassRate(runTest func() bool) float64 {
	passCount := 0
	for range t.trialCount {
		if runTest() {
			passCount++
		}
	}
	return float64(passCount) / float64(t.trialCount)
}

// With ε raised until errors can be counted, a false claim passes less often than that.
func TestPooledErrorRateIsBelowEpsilon(t *testing.T) {
	checkRate := func(name string, spec trialSpec, expectsErrors bool) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := newTrial(spec)
			rate := trial.measurePassRate(trial.runAsker)
			t.Logf("error rate %g", rate)
			require.False(t, expectsErrors && rate == 0, "the test is too weak to see an error")
			require.Less(t, rate, spec.epsilon)
		})
	}
	checkRate("some others are suspected", trialSpec{200, 145, 4, 0.05, 1, 10_000}, true)
	checkRate("the others are mostly suspected", trialSpec{200, 130, 4, 0.05, 1, 5000}, true)
	checkRate("the peers keep restarting", trialSpec{200, 130, 4, 0.05, 10, 3000}, true)
	for _, populationSize := range []int{400, 320, 250} {
		for _, processCount := range []int{1, 4} {
			checkRate(fmt.Sprintf("population=%d,processes=%d", populationSize, processCount), trialSpec{400, populationSize, 5, 0.02, processCount, 4000}, false)
		}
	}
}

func TestPooledTestPassesOnAUnanimousRoster(t *testing.T) {
	trial := newTrial(trialSpec{400, 400, 5, 0.02, 1, 100})
	trial.lockers = newSet(trial.population)
	require.Greater(t, trial.measurePassRate(trial.runAsker), 0.99)
}

func TestDirectErrorRateIsBelowEpsilonForEachTally(t *testing.T) {
	trial := newTrial(trialSpec{200, 200, 4, 1e-3, 1, 2000})
	rate := trial.measurePassRate(trial.runDirectTest)
	require.Positive(t, rate, "the test is too weak to see an error")
	require.LessOrEqual(t, rate, trial.epsilon*MaxDirectRounds)
}
