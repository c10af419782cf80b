package snow

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// errorTrial is a roster in which the first backerCount slots have locked one child.
type errorTrial struct {
	random                                  *rand.Rand
	parameters                              chain.Parameters
	quorumSize, backerCount, populationSize int
	// processCount is how many processes of each peer report to the asker, one after another.
	processCount int
}

var trialLock = Choice{0, chain.Hash{1}}

func (e *errorTrial) drawSlots() (slots []roster.Slot) {
	for len(slots) < e.parameters.SampleSize {
		if slot := roster.Slot(e.random.IntN(e.populationSize)); !slices.Contains(slots, slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// startProcess returns a validator that has locked, now or before a restart, and has heard its whole first round.
func (e *errorTrial) startProcess(isRestart bool) *Decision {
	d := NewDecision(&e.parameters, chain.Rules2)
	if isRestart {
		d.RestoreLock(trialLock)
	}
	d.AddChild(trialLock.Child, 0, true)
	d.Advance()
	d.ConfirmDurable(Locked, trialLock)
	slots := e.drawSlots()
	d.AddFirstRound(Draw{slots, e.populationSize})
	for _, slot := range slots {
		if int(slot) < e.backerCount {
			d.Observe(slot, &Stance{Lock: trialLock})
		}
	}
	return d
}

// decides reports whether one asker's test passes at any of its looks. The schedule favors the
// claim: every backer answers, and the asker also hears the tallies of peers that it did not draw.
func (e *errorTrial) decides() bool {
	const roundCount = 4
	asker := e.startProcess(false)
	for range roundCount {
		slots := e.drawSlots()
		asker.AddLaterRound(slots)
		for _, slot := range append(slots, roster.Slot(e.random.IntN(e.backerCount))) {
			for process := 0; int(slot) < e.backerCount && process < e.processCount; process++ {
				stance := e.startProcess(process > 0).GetStance()
				stance.Lockers = nil
				asker.Observe(slot, &stance)
			}
			asker.WeighEvidence(e.quorumSize, false)
		}
	}
	decided, _ := asker.GetDecided()
	return !decided.IsZero()
}

func (e *errorTrial) measurePassRate(trialCount int) float64 {
	passCount := 0
	for range trialCount {
		if e.decides() {
			passCount++
		}
	}
	return float64(passCount) / float64(trialCount)
}

func newErrorTrial(populationSize, processCount int) *errorTrial {
	const rosterSize = 400
	parameters := chain.DefaultParameters()
	parameters.Epsilon, parameters.SampleSize = 0.02, 5
	quorumSize := GetQuorumSize(parameters.Theta, rosterSize)
	return &errorTrial{rand.New(rand.NewPCG(1, 2)), parameters, quorumSize, quorumSize - 1, populationSize, processCount}
}

// One validator less than a quorum backs the claim, and no backer is suspected.
func TestPooledTestErrsLessOftenThanEpsilon(t *testing.T) {
	for _, populationSize := range []int{400, 320, 250} {
		for _, processCount := range []int{1, 4} {
			t.Run(fmt.Sprintf("population=%d,processes=%d", populationSize, processCount), func(t *testing.T) {
				t.Parallel()
				trial := newErrorTrial(populationSize, processCount)
				errorRate := trial.measurePassRate(4000)
				t.Logf("error rate %.5f", errorRate)
				assert.Less(t, errorRate, trial.parameters.Epsilon)
			})
		}
	}
}

func TestPooledTestPassesOnAUnanimousRoster(t *testing.T) {
	trial := newErrorTrial(400, 1)
	trial.backerCount = trial.populationSize
	assert.Greater(t, trial.measurePassRate(100), 0.99)
}
