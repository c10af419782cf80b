package canary

import (
	"math"

	"gonum.org/v1/gonum/mathext"

	"rowena.example/snownet/internal/verify/finding"
)

// Confidence is the probability that an Interval covers the true value.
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
func newInterval(estimate, variance float64, degreesOfFreedom int) *Interval {
	if sum := estimate + variance; degreesOfFreedom < 1 || math.IsNaN(sum) || math.IsInf(sum, 0) {
		return nil
	}
	degrees := float64(degreesOfFreedom)
	// P(|T| > t) is the regularized incomplete beta function of degrees / (degrees + t²).
	squaredQuantile := degrees/mathext.InvRegIncBeta(degrees/2, 0.5, 1-Confidence) - degrees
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
func estimateMean(pairs [][2]float64, side int) *Interval {
	values := make([]float64, len(pairs))
	for index, pair := range pairs {
		values[index] = pair[side]
	}
	mean, squareSum := summarizeValues(values)
	return newInterval(mean, squareSum/float64((len(values)-1)*len(values)), len(values)-1)
}

// estimateDifference returns the candidate's value minus the baseline's. pairs has an element for each of
// validators. Both halves get the same weight, which cancels any difference between the periods.
func estimateDifference(validators []validator, pairs [][2]float64) *Interval {
	var halves [2][]float64
	for index, pair := range pairs {
		half := &halves[validators[index].candidatePeriod]
		*half = append(*half, pair[candidateSide]-pair[baselineSide])
	}
	var estimate, squareSum, weight float64
	for _, differences := range halves {
		if len(differences) < MinNodeCount/2 {
			return nil
		}
		halfMean, halfSquareSum := summarizeValues(differences)
		estimate, squareSum, weight = estimate+halfMean/2, squareSum+halfSquareSum, weight+1/float64(4*len(differences))
	}
	return newInterval(estimate, weight*squareSum/float64(len(pairs)-2), len(pairs)-2)
}

// estimateRatio is estimateDifference as a fraction of the baseline.
func estimateRatio(validators []validator, pairs [][2]float64) *Interval {
	logarithms := make([][2]float64, len(pairs))
	for index, pair := range pairs {
		logarithms[index] = [2]float64{math.Log(pair[0]), math.Log(pair[1])}
	}
	difference := estimateDifference(validators, logarithms)
	if difference == nil || math.IsInf(math.Exp(difference.Upper), 0) {
		return nil
	}
	return &Interval{math.Expm1(difference.Estimate), math.Expm1(difference.Lower), math.Expm1(difference.Upper)}
}
