package canary

import (
	"math"
	"slices"

	"rowena.example/snownet/internal/platform/diagnostics"
)

// The fit ends once no factor changes by more than fitTolerance.
const fitTolerance, maxFitIterationCount = 1e-5, 300

// The factors of the cost in one second.
const (
	processFactor = iota
	roleFactor
	timeFactor
	factorCount
)

// second is what one process consumed and did between two samples.
type second struct {
	cost, work float64
	period     int
	// levels has the level of each factor.
	levels [factorCount]int
}

// classifyRole returns one bit for each role that a validator had between two samples.
func classifyRole(before, after diagnostics.Usage) (role int) {
	for bit, hasRole := range []bool{
		after.ProposedBlocks > before.ProposedBlocks, after.IssuedVerdicts > before.IssuedVerdicts,
		before.IsCollector || after.IsCollector, before.IsBackup || after.IsBackup,
	} {
		if hasRole {
			role |= 1 << bit
		}
	}
	return role
}

func (r metricRule) listSeconds(usable sample) (seconds []second) {
	for index, paired := range usable.validators {
		for side, recording := range paired.recordings {
			for sampleIndex, after := range recording.Usage[1:] {
				before, period := recording.Usage[sampleIndex], paired.getPeriod(side)
				seconds = append(seconds, second{
					cost: r.readCost(after) - r.readCost(before), work: r.readWork(after) - r.readWork(before), period: period,
					levels: [factorCount]int{2*index + side, classifyRole(before, after), usable.periodCount*sampleIndex + period},
				})
			}
		}
	}
	return seconds
}

// costModel has the value of each level of each factor.
type costModel [factorCount][]float64

func (m *costModel) predictCost(measured second, omittedFactor int) float64 {
	cost := measured.work
	for factor, level := range measured.levels {
		if factor != omittedFactor {
			cost *= m[factor][level]
		}
	}
	return cost
}

// scaleFactor makes the predicted cost of each level of factor equal its measured cost, and returns the largest relative change.
func (m *costModel) scaleFactor(seconds []second, factor int) (change float64) {
	observed, predicted := make([]float64, len(m[factor])), make([]float64, len(m[factor]))
	for _, measured := range seconds {
		observed[measured.levels[factor]] += measured.cost
		predicted[measured.levels[factor]] += m.predictCost(measured, factor)
	}
	for level, previous := range m[factor] {
		if m[factor][level] = 0; predicted[level] > 0 && observed[level] > 0 {
			m[factor][level] = observed[level] / predicted[level]
			change = max(change, math.Abs(previous/m[factor][level]-1))
		}
	}
	return change
}

// fitRates returns each process's cost for a unit of work, had it had the average roles of its period. It fits
// cost = work × process × role × time by iterative proportional scaling. So a role's cost is estimated from the
// processes that had it for a while, and does not count against the release that the protocol gave it to.
func (r metricRule) fitRates(usable sample) [][2]float64 {
	seconds := r.listSeconds(usable)
	var fit costModel
	for factor := range fit {
		levelCount := 0
		for _, measured := range seconds {
			levelCount = max(levelCount, measured.levels[factor]+1)
		}
		fit[factor] = slices.Repeat([]float64{1}, levelCount)
	}
	for range maxFitIterationCount {
		if max(fit.scaleFactor(seconds, processFactor), fit.scaleFactor(seconds, roleFactor), fit.scaleFactor(seconds, timeFactor)) < fitTolerance {
			break
		}
	}
	periodCost, periodWork := make([]float64, usable.periodCount), make([]float64, usable.periodCount)
	for _, measured := range seconds {
		periodCost[measured.period] += fit.predictCost(measured, processFactor)
		periodWork[measured.period] += measured.work
	}
	rates := make([][2]float64, len(usable.validators))
	for index, paired := range usable.validators {
		for side := range rates[index] {
			rates[index][side] = fit[processFactor][2*index+side] * periodCost[paired.getPeriod(side)] / periodWork[paired.getPeriod(side)]
		}
	}
	return rates
}

// fitHeapGrowth returns the live heap's growth for each transfer, or NaN without two measurements. It is the
// median slope between any two (Theil-Sen), which a buffer that is live at only a few of them does not move.
func fitHeapGrowth(samples []diagnostics.Usage) float64 {
	samples = slices.DeleteFunc(slices.Clone(samples), func(usage diagnostics.Usage) bool { return usage.LiveHeapBytes == 0 })
	var slopes []float64
	for index, after := range samples {
		for _, before := range samples[:index] {
			if transferCount := readTransfers(after) - readTransfers(before); transferCount > 0 {
				slopes = append(slopes, (float64(after.LiveHeapBytes)-float64(before.LiveHeapBytes))/transferCount)
			}
		}
	}
	if len(slopes) == 0 {
		return math.NaN()
	}
	slices.Sort(slopes)
	return (slopes[(len(slopes)-1)/2] + slopes[len(slopes)/2]) / 2
}
