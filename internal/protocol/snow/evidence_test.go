package snow

import (
	"math/rand/v2"
	"strings"
	"testing"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

func TestRoundsNeededForEvidence(t *testing.T) {
	const never = 0
	for _, test := range []struct {
		name           string
		backers        int
		liveShare      float64
		expectedRounds int
	}{
		{"unanimous", 20, 1, 3},
		{"a fifth suspected", 20, 0.8, 5},
		{"a third suspected", 20, 0.667, 9},
		{"a fifth silent", 16, 1, 13},
		{"a minority that suspects the rest", 20, 0.55, never},
		{"exactly theta", 11, 1, never},
	} {
		claim, rounds := NewClaim(0.55, 1e-15), never
		for round := 1; round <= 1000 && rounds == never; round++ {
			if claim.AddRound(test.backers, Sample{Size: 20, LiveShare: test.liveShare}); claim.HasEvidence(2000) {
				rounds = round
			}
		}
		if rounds != test.expectedRounds {
			t.Errorf("%s: evidence after %d rounds, expected %d", test.name, rounds, test.expectedRounds)
		}
	}
}

func TestDisagreeingRoundEndsTheStreak(t *testing.T) {
	claim := NewClaim(0.55, 1e-15)
	for range 100 {
		for _, backers := range []int{20, 20, 10} {
			claim.AddRound(backers, Sample{Size: 20, LiveShare: 1})
		}
	}
	if claim.HasEvidence(2000) {
		t.Error("streaks of two rounds added up to evidence")
	}
}

func TestExactEvidenceCountsEachMemberOnce(t *testing.T) {
	claim := NewClaim(0.55, 1e-15)
	for _, slot := range []roster.Slot{0, 0, 700} {
		claim.AddBacker(slot)
	}
	if !claim.HasEvidence(3) || claim.HasEvidence(4) || GetQuorumSize(0.55, 20) != 12 || GetQuorumSize(0.55, 100) != 56 {
		t.Error("expected two backers to be a quorum of 3 but not of 4, and exactly 55% never to be one")
	}
}

// With ε raised until errors can be counted, a false claim passes less often than the bound says.
func TestErrorRateIsBelowTheBound(t *testing.T) {
	parameters := chain.DefaultParameters()
	parameters.Epsilon = 1e-3
	random, claim, errorCount := rand.New(rand.NewPCG(1, 1)), NewClaim(parameters.Theta, parameters.Epsilon), 0
	const roundCount = 200_000
	for range roundCount {
		backers := 0
		for range parameters.SampleSize {
			if random.Float64() < parameters.Theta {
				backers++
			}
		}
		if claim.AddRound(backers, Sample{Size: parameters.SampleSize, LiveShare: 1}); claim.HasEvidence(2000) {
			claim, errorCount = NewClaim(parameters.Theta, parameters.Epsilon), errorCount+1
		}
	}
	if bound := boundRoundError(parameters, parameters.Theta) * roundCount; errorCount == 0 || float64(errorCount) > bound {
		t.Errorf("%d errors, expected some but at most %.0f", errorCount, bound)
	}
}

// Votes and locks for two children can each stand at 1-θ, at every height of an answer.
func TestYearlyBoundCountsEveryClaimOfARound(t *testing.T) {
	const rosterSize = 2000
	parameters := chain.DefaultParameters()
	bounds := ComputeBounds(parameters, rosterSize)
	roundCount := float64(rosterSize*parameters.QueryRate/parameters.SampleSize) * secondsPerYear
	if least := 2 * 2 * MaxAnswerHeights * roundCount * bounds.PerRoundAtMinority; bounds.PerYear < least {
		t.Errorf("the yearly bound is %g, expected at least %g", bounds.PerYear, least)
	}
}

func TestCheckSafety(t *testing.T) {
	parameters := chain.DefaultParameters()
	if err := CheckSafety(parameters, 2000); err != nil {
		t.Errorf("the defaults were refused: %v", err)
	}
	parameters.Epsilon = 1e-13
	if err := CheckSafety(parameters, 2000); err == nil || !strings.Contains(err.Error(), "<= 1e-06") {
		t.Errorf("got error %v, expected the yearly inequality", err)
	}
}
