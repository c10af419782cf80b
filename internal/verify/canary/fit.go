package canary

import (
	"math"
	"slices"

	"rowena.example/snownet/internal/platform/diagnostics"
)

const fitIterationCount = 100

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

func (r metricRule) listSeconds(validators []validator) (seconds []second) {
	for index, paired := range validators {
		for side, recording := range paired.recordings {
			for sampleIndex, after := range recording.Usage[1:] {
				before, period := recording.Usage[sampleIndex], paired.getPeriod(side)
				seconds = append(seconds, second{
					cost: r.readCost(after) - r.readCost(before), work: r.readWork(after) - r.readWork(before), period: period,
					levels: [factorCount]int{2*index + side, classifyRole(before, after), 2*sampleIndex + period},
				})
			}
		}
	}
	return seconds
}

// fitRates returns each process's cost for a unit of work, had it had the average roles of its period. It fits
// cost = work × process × role × time by iterative proportional scaling. So a role's cost is estimated from the
// processes that had it for a while, and does not count against the release that the protocol gave it to.
func (r metricRule) fitRates(validators []validator) [][2]float64 {
	seconds := r.listSeconds(validators)
	var factors [factorCount][]float64
	for factor := range factors {
		levelCount := 0
		for _, measured := range seconds {
			levelCount = max(levelCount, measured.levels[factor]+1)
		}
		factors[factor] = slices.Repeat([]float64{1}, levelCount)
	}
	predictCost := func(measured second, omittedFactor int) float64 {
		cost := measured.work
		for factor, level := range measured.levels {
			if factor != omittedFactor {
				cost *= factors[factor][level]
			}
		}
		return cost
	}
	for iteration := range fitIterationCount * factorCount {
		factor := iteration % factorCount
		observed, predicted := make([]float64, len(factors[factor])), make([]float64, len(factors[factor]))
		for _, measured := range seconds {
			observed[measured.levels[factor]] += measured.cost
			predicted[measured.levels[factor]] += predictCost(measured, factor)
		}
		for level := range observed {
			if factors[factor][level] = 0; predicted[level] > 0 {
				factors[factor][level] = observed[level] / predicted[level]
			}
		}
	}
	var periodCost, periodWork [2]float64
	for _, measured := range seconds {
		periodCost[measured.period] += predictCost(measured, processFactor)
		periodWork[measured.period] += measured.work
	}
	rates := make([][2]float64, len(validators))
	for index, paired := range validators {
		for side := range rates[index] {
			rates[index][side] = factors[processFactor][2*index+side] * periodCost[paired.getPeriod(side)] / periodWork[paired.getPeriod(side)]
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
