package canary

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/google/pprof/profile"

	"rowena.example/snownet/internal/operator/profiling"
)

const (
	modulePrefix = "rowena.example/snownet/"

	maxFunctionCount = 5
	// minFunctionShare omits the many small functions of which a few differ by chance.
	minFunctionShare = 0.1
)

var typeArgumentsPattern = regexp.MustCompile(`\[.*\]`)

// Function is one function's part of a Metric, in its Unit. It includes the libraries that the function calls.
type Function struct {
	Name      string   `json:"name"`
	Baseline  float64  `json:"baseline"`
	Candidate float64  `json:"candidate"`
	Increase  Interval `json:"increase"`
}

// findFunctions returns the functions that certainly cost more in the candidate, and explain a part of totalIncrease.
func (r metricRule) findFunctions(usable sample, totalIncrease float64) (functions []Function, err error) {
	pairsByName := map[string][][2]float64{}
	for index, paired := range usable.validators {
		for side, recording := range paired.recordings {
			costs, err := r.attribute(recording)
			if err != nil {
				return nil, fmt.Errorf("read a profile of %s: %w", recording.Node, err)
			}
			// The profiles cover one second more than the samples.
			transferCount := countTransfers(recording) * float64(len(recording.Usage)) / float64(len(recording.Usage)-1)
			for name, cost := range costs {
				if pairsByName[name] == nil {
					pairsByName[name] = make([][2]float64, len(usable.validators))
				}
				pairsByName[name][index][side] = cost / transferCount
			}
		}
	}
	for name, pairs := range pairsByName {
		if increase := usable.estimateDifference(pairs); increase != nil && increase.Lower > 0 && increase.Estimate >= minFunctionShare*totalIncrease {
			functions = append(functions, Function{name, usable.estimateMean(pairs, baselineSide).Estimate, usable.estimateMean(pairs, candidateSide).Estimate, *increase})
		}
	}
	slices.SortFunc(functions, func(x, y Function) int {
		return cmp.Or(cmp.Compare(y.Increase.Estimate, x.Increase.Estimate), strings.Compare(x.Name, y.Name))
	})
	return functions[:min(len(functions), maxFunctionCount)], nil
}

func attributeCPU(recording profiling.Recording) (map[string]float64, error) {
	const microsecondsPerNanosecond = 1e-3
	costs := map[string]float64{}
	return costs, addSamples(costs, recording.CPU, "cpu", microsecondsPerNanosecond)
}

func attributeHeapGrowth(recording profiling.Recording) (map[string]float64, error) {
	return subtractHeapProfiles(recording, "inuse_space")
}

func attributeAllocations(recording profiling.Recording) (map[string]float64, error) {
	return subtractHeapProfiles(recording, "alloc_space")
}

func subtractHeapProfiles(recording profiling.Recording, sampleType string) (map[string]float64, error) {
	costs := map[string]float64{}
	return costs, cmp.Or(addSamples(costs, recording.Heap, sampleType, 1), addSamples(costs, recording.InitialHeap, sampleType, -1))
}

// addSamples adds scale times each value of sampleType to the cost of the sample's function.
func addSamples(costs map[string]float64, encoded []byte, sampleType string, scale float64) error {
	parsed, err := profile.ParseData(encoded)
	if err != nil {
		return err
	}
	valueIndex, err := parsed.SampleIndexByName(sampleType)
	if err != nil {
		return err
	}
	for _, sample := range parsed.Sample {
		costs[findResponsibleFunction(sample)] += scale * float64(sample.Value[valueIndex])
	}
	return nil
}

// findResponsibleFunction returns the innermost function of this module, without its directory. A stack that
// has none, such as the garbage collector's, counts for its outermost function.
func findResponsibleFunction(sample *profile.Sample) (name string) {
	for _, location := range sample.Location {
		for _, line := range location.Line {
			if name = line.Function.Name; strings.HasPrefix(name, modulePrefix) {
				name = typeArgumentsPattern.ReplaceAllString(name, "")
				return name[strings.LastIndexByte(name, '/')+1:]
			}
		}
	}
	return name
}
