package benchmark

import (
	"math"
	"slices"

	"rowena.example/snownet/internal/load/replay"
)

const (
	// MinRate is the lowest rate that is tried, in transfers a second.
	MinRate = 100
	// resolution is the ratio between a failing and a passing rate at which the bisection ends.
	resolution = 1.05
	// confirmationFactor is how many probe durations a rate must last to count as sustained.
	confirmationFactor = 3
	// A failed rate is probed again if the bisection ends with minPassesToRepeat probes that have passed since.
	// Its failure may have had another cause than the rate, such as nodes that had just started.
	minPassesToRepeat = 3
)

// chooseNextProbe returns the probe that follows probes. isDone says that the last one has confirmed its rate, or has failed at MinRate.
func chooseNextProbe(probes []Probe, startRate float64) (rate float64, isConfirmation, isDone bool) {
	if len(probes) == 0 {
		return startRate, false, false
	}
	last := probes[len(probes)-1]
	switch {
	case last.Passed && last.IsConfirmation, !last.Passed && last.Rate <= MinRate:
		return 0, false, true
	case last.IsConfirmation:
		return roundRate(last.Rate / resolution), true, false
	}
	passed, failed, passCount := 0.0, math.Inf(1), 0
	for _, probe := range probes {
		if passCount++; probe.Passed {
			passed = max(passed, probe.Rate)
		} else {
			passCount = 0
		}
	}
	if limiting, isFound := findLimitingProbe(probes); isFound {
		failed = limiting.Rate
	}
	switch {
	case failed <= passed*resolution && passCount >= minPassesToRepeat:
		return failed, false, false
	case failed <= passed*resolution || passed == replay.MaxRate:
		return passed, true, false
	case passed == 0:
		return roundRate(failed / 2), false, false
	}
	return roundRate(min(2*passed, math.Sqrt(passed*failed))), false, false
}

// findLimitingProbe returns the last probe of the lowest rate that has failed and has not passed since.
func findLimitingProbe(probes []Probe) (limiting Probe, isFound bool) {
	for index, probe := range probes {
		hasPassedSince := slices.ContainsFunc(probes[index:], func(later Probe) bool { return later.Passed && later.Rate >= probe.Rate })
		if !hasPassedSince && (!isFound || probe.Rate <= limiting.Rate) {
			limiting, isFound = probe, true
		}
	}
	return limiting, isFound
}

// roundRate returns rate with three significant digits, within the limits.
func roundRate(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return min(max(math.Round(rate/unit)*unit, MinRate), replay.MaxRate)
}
