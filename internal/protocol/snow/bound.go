package snow

import (
	"fmt"

	"rowena.example/snownet/internal/chain"
)

const (
	// MaxYearlyRisk is the greatest Bounds.PerYear that CheckSafety allows.
	MaxYearlyRisk = 1e-6

	// claimsPerTest bounds the choices that one test is applied to.
	claimsPerTest  = maxClaims
	secondsPerYear = 365.25 * 24 * 3600
)

// Bounds are upper bounds on the probability of an error, derived in docs/consensus.md.
type Bounds struct {
	// UnanimousSamples is the fewest samples, own and pooled, that can be evidence. It is 0 in a
	// roster so small that only counting decides.
	UnanimousSamples int `json:"unanimous_samples"`
	// PerYear bounds the chance that any test of any validator passes on a false claim in one
	// network-year. It also holds while chain.ForgetfulShare of the roster have forgotten their votes.
	PerYear float64 `json:"per_year"`
}

// ComputeBounds returns the error bounds of the locking rule for a roster of rosterSize. It assumes
// the worst schedule: every round of every validator starts a test for each of Depth heights.
func ComputeBounds(parameters chain.Parameters, rosterSize int) (bounds Bounds) {
	if count := GetUnanimousSamples(rosterSize, GetQuorumSize(parameters.Theta, rosterSize), parameters.Epsilon); count <= rosterSize*parameters.SampleSize {
		bounds.UnanimousSamples = count
	}
	roundsPerYear := float64(rosterSize) * float64(parameters.QueryRate) / float64(parameters.SampleSize) * secondsPerYear
	bounds.PerYear = min(1, roundsPerYear*float64(parameters.Depth)*claimsPerTest*parameters.Epsilon)
	return bounds
}

// CheckSafety returns an error that names the inequality if parameters are unsafe at rosterSize.
func CheckSafety(parameters chain.Parameters, rosterSize int) error {
	if err := parameters.Validate(); err != nil {
		return err
	}
	if risk := ComputeBounds(parameters, rosterSize).PerYear; risk > MaxYearlyRisk {
		return fmt.Errorf("the error bound per network-year at %d validators must satisfy %.2g <= %g; lower epsilon %g",
			rosterSize, risk, MaxYearlyRisk, parameters.Epsilon)
	}
	return nil
}
