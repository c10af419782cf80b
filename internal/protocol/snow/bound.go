package snow

import (
	"fmt"
	"math"
	"sort"

	"rowena.example/snownet/internal/chain"
)

const (
	// MaxYearlyRisk is the greatest Bounds.PerYear that CheckSafety allows.
	MaxYearlyRisk = 1e-6

	// MaxAnswerHeights is the most heights that one answer, and so one round, reports on.
	MaxAnswerHeights = 24
	// claimsPerHeight is how many false claims can each have about 1-θ of the roster at one height:
	// the votes for two children, and the locks on two.
	claimsPerHeight = 4

	secondsPerHour = 3600
	secondsPerYear = 365.25 * 24 * secondsPerHour
)

// Bounds are upper bounds on the probability of an error, derived in docs/consensus.md. Each
// assumes the worst schedule: every validator polls at its cap on as many contested claims as an
// answer can back.
type Bounds struct {
	// UnanimousRounds is the least β at which a streak without dissent is evidence.
	UnanimousRounds int `json:"unanimous_rounds"`
	// PerRoundAtTheta and PerRoundAtMinority bound the chance that one round completes evidence
	// for a claim backed by θ, and by 1-θ, of the roster.
	PerRoundAtTheta    float64 `json:"per_round_at_theta"`
	PerRoundAtMinority float64 `json:"per_round_at_minority"`
	// PerYear bounds a divergence in one network-year while no validator forgets a vote.
	PerYear float64 `json:"per_year"`
	// PerHourWithSlack and PerYearWithSlack bound it while chain.ForgetfulShare of the roster have
	// forgotten their votes at every undecided height, throughout a stall of that length.
	PerHourWithSlack float64 `json:"per_hour_with_slack"`
	PerYearWithSlack float64 `json:"per_year_with_slack"`
}

// GetUnanimousRounds returns the least β at which a streak without dissent is evidence, when
// liveShare of the roster is not suspected. liveShare must exceed θ.
func GetUnanimousRounds(parameters *chain.Parameters, liveShare float64) int {
	return int(math.Ceil(math.Log(parameters.Epsilon) / math.Log(parameters.Theta/liveShare) / float64(parameters.SampleSize)))
}

// ComputeBounds returns the error bounds of the locking rule for a roster of rosterSize.
func ComputeBounds(parameters chain.Parameters, rosterSize int) Bounds {
	theta, claimCount := parameters.Theta, float64(claimsPerHeight*min(parameters.Depth, MaxAnswerHeights))
	roundsPerSecond := float64(rosterSize) * float64(parameters.QueryRate) / float64(parameters.SampleSize)
	roundsPerYear := roundsPerSecond * secondsPerYear
	bounds := Bounds{
		UnanimousRounds:    GetUnanimousRounds(&parameters, 1),
		PerRoundAtTheta:    boundRoundError(parameters, theta),
		PerRoundAtMinority: boundRoundError(parameters, 1-theta),
	}
	// Two conflicting claims have disjoint backers. Either one has at most 1-θ and passes a test, or
	// their shares are s and at most 1-s, with 1-θ < s <= 1/2, and both pass. Take the worst s.
	const intervalCount = 4
	bothPass, width := 0.0, (theta-0.5)/intervalCount
	for i := range intervalCount {
		lowest := 1 - theta + float64(i)*width
		smaller, larger := boundRoundError(parameters, lowest+width), boundRoundError(parameters, 1-lowest)
		bothPass = max(bothPass, min(1, roundsPerYear*smaller)*min(1, roundsPerYear*larger))
	}
	bounds.PerYear = min(1, claimCount*(roundsPerYear*bounds.PerRoundAtMinority+bothPass))
	// With the slack, the two sets of backers overlap, and the smaller has at most (1+slack)/2.
	perSecondWithSlack := claimCount * roundsPerSecond * boundRoundError(parameters, (1+chain.ForgetfulShare)/2)
	bounds.PerHourWithSlack = min(1, perSecondWithSlack*secondsPerHour)
	bounds.PerYearWithSlack = min(1, perSecondWithSlack*secondsPerYear)
	return bounds
}

// CheckSafety returns an error that names the inequality if parameters are unsafe at rosterSize.
func CheckSafety(parameters chain.Parameters, rosterSize int) error {
	if err := parameters.Validate(); err != nil {
		return err
	}
	if risk := ComputeBounds(parameters, rosterSize).PerYear; risk > MaxYearlyRisk {
		return fmt.Errorf("the error bound per network-year at %d validators must satisfy %.2g <= %g; lower epsilon %g or raise theta %g",
			rosterSize, risk, MaxYearlyRisk, parameters.Epsilon, parameters.Theta)
	}
	return nil
}

// boundRoundError bounds the chance that a claim backed by trueShare of the roster passes at any β
// in one round. It takes the worst live share, with every backer among the live validators.
func boundRoundError(parameters chain.Parameters, trueShare float64) (worst float64) {
	const liveShareStep = 0.001
	requiredSurprise := -math.Log(parameters.Epsilon)
	for liveShare := 1.0; liveShare > parameters.Theta; liveShare -= liveShareStep {
		total := 0.0
		for rounds := 1; rounds <= MaxStreak; rounds++ {
			size := float64(rounds * parameters.SampleSize)
			// Find the fewest backers that pass, then the chance of as many at trueShare.
			passing := float64(sort.Search(int(size)+1, func(backers int) bool {
				return tally{float64(backers), size, size * parameters.Theta / liveShare}.getSurprise() >= requiredSurprise
			}))
			if passing <= size {
				total += math.Exp(-tally{passing, size, size * trueShare / liveShare}.getSurprise())
			}
		}
		worst = max(worst, total)
	}
	return worst
}
