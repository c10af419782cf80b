package canary

import (
	"math"

	"gonum.org/v1/gonum/mathext"

	"rowena.example/snownet/internal/verify/finding"
)

// Confidence is the least probability that an Interval covers the true value after every round.
const Confidence = 0.95

// Interval is an estimate with its confidence interval.
type Interval struct {
	Estimate float64 `json:"estimate"`
	Lower    float64 `json:"lower"`
	Upper    float64 `json:"upper"`
}

func (i *Interval) judge(limit float64) finding.Verdict {
	switch {
	case i != nil && i.Lower > limit:
		return finding.Fail
	case i != nil && i.Upper <= limit:
		return finding.Pass
	}
	return finding.Unchecked
}

// newInterval returns Student's interval, or nil if an argument is not finite.
func (s sample) newInterval(estimate, variance float64, degreesOfFreedom int) *Interval {
	if sum := estimate + variance; degreesOfFreedom < 1 || math.IsNaN(sum) || math.IsInf(sum, 0) {
		return nil
	}
	degrees := float64(degreesOfFreedom)
	// P(|T| > t) is the regularized incomplete beta function of degrees / (degrees + t²).
	squaredQuantile := degrees/mathext.InvRegIncBeta(degrees/2, 0.5, s.errorRate) - degrees
	margin := math.Sqrt(squaredQuantile * variance)
	return &Interval{estimate, estimate - margin, estimate + margin}
}

// summarizeValues returns the mean of values, and the sum of their squared deviations from it.
func summarizeValues(values []float64) (mean, squareSum float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	for _, value := range values {
		squareSum += (value - mean) * (value - mean)
	}
	return mean, squareSum
}

// estimateMean returns the mean of one side of pairs.
func (s sample) estimateMean(pairs [][2]float64, side int) *Interval {
	values := make([]float64, len(pairs))
	for index, pair := range pairs {
		values[index] = pair[side]
	}
	mean, squareSum := summarizeValues(values)
	return s.newInterval(mean, squareSum/float64((len(values)-1)*len(values)), len(values)-1)
}

// estimateDifference returns the candidate's value minus the baseline's. pairs has an element for each of
// s.validators. Each half of each round gets the same weight, which cancels any difference between the periods.
func (s sample) estimateDifference(pairs [][2]float64) *Interval {
	halves := make([][]float64, s.periodCount)
	for index, pair := range pairs {
		half := &halves[s.validators[index].candidatePeriod]
		*half = append(*half, pair[candidateSide]-pair[baselineSide])
	}
	var estimate, squareSum, varianceFactor float64
	weight, degreesOfFreedom := 1/float64(len(halves)), len(pairs)-len(halves)
	for _, differences := range halves {
		if len(differences) < MinNodeCount/2 {
			return nil
		}
		halfMean, halfSquareSum := summarizeValues(differences)
		estimate, squareSum, varianceFactor = estimate+weight*halfMean, squareSum+halfSquareSum, varianceFactor+weight*weight/float64(len(differences))
	}
	return s.newInterval(estimate, varianceFactor*squareSum/float64(degreesOfFreedom), degreesOfFreedom)
}

// estimateRatio is estimateDifference as a fraction of the baseline.
func (s sample) estimateRatio(pairs [][2]float64) *Interval {
	logarithms := make([][2]float64, len(pairs))
	for index, pair := range pairs {
		logarithms[index] = [2]float64{math.Log(pair[0]), math.Log(pair[1])}
	}
	difference := s.estimateDifference(logarithms)
	if difference == nil || math.IsInf(math.Exp(difference.Upper), 0) {
		return nil
	}
	return &Interval{math.Expm1(difference.Estimate), math.Expm1(difference.Lower), math.Expm1(difference.Upper)}
}
