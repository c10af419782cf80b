package sim

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Failure is a seed whose run violated a promise or stalled.
type Failure struct {
	Seed  uint64 `json:"seed"`
	Error string `json:"error"`
	// Command replays the run.
	Command string `json:"command"`
}

// RunSeeds runs seedCount seeds of RunSeed on all cores, and returns the failures in seed order.
// It calls reportProgress, one call at a time, after each run.
func RunSeeds(ctx context.Context, firstSeed uint64, seedCount int, options SeedOptions, reportProgress func(doneCount, failureCount int)) ([]Failure, error) {
	var (
		group     errgroup.Group
		mutex     sync.Mutex
		doneCount int
		failures  = []Failure{}
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := firstSeed; seed < firstSeed+uint64(seedCount) && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			err := runSeedCatchingPanic(seed, options)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, Failure{seed, err.Error(), formatCommand(seed, options)})
			}
			doneCount++
			reportProgress(doneCount, len(failures))
			return nil
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	slices.SortFunc(failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return failures, err
}

func runSeedCatchingPanic(seed uint64, options SeedOptions) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	return RunSeed(seed, options)
}

func formatCommand(seed uint64, options SeedOptions) string {
	command := fmt.Sprintf("snownet sim --family %s --seed %d --seeds 1 --min-nodes %d --max-nodes %d --roster-changes=%t --short-terms=%t",
		options.Family, seed, options.MinNodes, options.MaxNodes, options.RosterChanges, options.ShortTerms)
	if options.HasHypervisor {
		command += " --steal"
	}
	if options.Verify != "" {
		command += " --verify " + string(options.Verify)
	}
	for _, setting := range options.TimingSettings {
		command += " --timing " + setting
	}
	return command
}
