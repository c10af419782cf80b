package canary

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/profiling"
	"rowena.example/snownet/internal/platform/diagnostics"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/verify/finding"
)

// recordProposerRound returns a round without noise, in which a random validator proposes for each term. A second as the
// proposer costs 3 times an ordinary one on the baseline, and candidateFactor times on the candidate.
func recordProposerRound(t *testing.T, random *rand.Rand, nodeCount int, candidateFactor float64) (round Round) {
	const periodSeconds, termSeconds = 10, 4 // A round of 20 s has about five terms.
	emptyProfile := encodeProfile(t, []string{"cpu"}, nil)
	for period := range round {
		proposers := random.Perm(nodeCount)
		for node := range nodeCount {
			recording, proposerFactor := profiling.Recording{Node: fmt.Sprint("n", node), Release: "old", CPU: emptyProfile}, 3.0
			if node%2 == period {
				recording.Release, proposerFactor = "new", candidateFactor
			}
			var usage diagnostics.Usage
			for index := range periodSeconds + 1 {
				cost := 1e-6 * baseMicroseconds * transfersPerSecond
				if proposers[index/termSeconds] == node {
					cost, usage.ProposedBlocks = proposerFactor*cost, usage.ProposedBlocks+20
				}
				usage.CPUSeconds, usage.AcceptedTransfers = usage.CPUSeconds+cost, usage.AcceptedTransfers+transfersPerSecond
				recording.Usage = append(recording.Usage, usage)
			}
			round[period] = append(round[period], recording)
		}
	}
	return round
}

// The candidate's proposer raises the mean validator's CPU time by 17%, and the limit is 5%.
func TestExtraCPUOfTheProposerAloneFails(t *testing.T) {
	const nodeCount, maxRoundCount, trialCount, candidateFactor = 10, 3, 20, 5.04
	verdictCounts := map[finding.Verdict]int{}
	for seed := range uint64(trialCount) {
		random, comparison := rand.New(rand.NewPCG(seed, 0)), &Comparison{}
		experiment := Experiment{Baseline: "old", Candidate: "new", MaxRoundCount: maxRoundCount, Limits: map[string]float64{CPUKey: 0.05}}
		for len(experiment.Rounds) == 0 || len(experiment.Rounds) < maxRoundCount && !comparison.IsConclusive() {
			experiment.Rounds = append(experiment.Rounds, recordProposerRound(t, random, nodeCount, candidateFactor))
			var err error
			comparison, err = Compare(experiment)
			require.NoError(t, err)
		}
		require.NotNil(t, comparison.Metrics[0].Change)
		verdictCounts[comparison.Metrics[0].Verdict]++
	}
	var violation error
	if float64(verdictCounts[finding.Fail]) < Confidence*trialCount {
		violation = fmt.Errorf("the verdicts of %d trials are %v, expected %s", trialCount, verdictCounts, finding.Fail)
	}
	knownissue.ExpectFailure(t, "canary-misses-proposer-cost", violation)
}
