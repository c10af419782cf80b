package system

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "the first seed to run")
	seedCount    = flag.Uint64("seeds", 2, "the number of seeds to run")
	episodeCount = flag.Int("episodes", 4, "the number of episodes of each seed")
	onlyActions  = flag.String("actions", "", "draw only these comma-separated actions")
	fixedLayout  = flag.String("layout", "", "HOSTS,SITES,NODES,SIGNATURE_BUDGET,LINK_DELAY_MS in place of the drawn values, with an eviction timeout of 1 minute")
	// The mode budgeted runs more of the engine.
	usesDefaultVerification = flag.Bool("default-verification", false, "create the network without --verify budgeted and --signature-budget")
	// The virtual clock stops while a goroutine runs, or waits for a mutex.
	frozenClockTimeout = flag.Duration("frozen-clock-timeout", 2*time.Minute, "the real time after which a virtual clock that stands still ends the test")
	keepsRecords       = flag.Bool("keep", false, "also keep the record of a run that passes")
)

func TestMain(m *testing.M) {
	// A node would otherwise limit the memory of the whole process to its own target.
	_ = os.Setenv("GOMEMLIMIT", "off")
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			found := runWorld(t, seed, func(w *world) {
				for range *episodeCount {
					w.runEpisode(w.drawActions())
				}
			})
			if found != nil {
				t.Errorf("seed %d: %s", seed, found)
			}
		})
	}
}

// runWorld creates a network from seed, calls runEpisodes, deletes the network, and returns the first violation.
func runWorld(t *testing.T, seed uint64, runEpisodes func(*world)) *violation {
	return runWorldWithLayout(t, seed, func(*layout) {}, runEpisodes)
}

// runWorldWithLayout is runWorld, with changeLayout applied to the drawn layout. It must not change hostCount or linkDelay.
func runWorldWithLayout(t *testing.T, seed uint64, changeLayout func(*layout), runEpisodes func(*world)) *violation {
	return runEmptyWorld(t, seed, func(w *world) {
		changeLayout(&w.layout)
		w.run(runEpisodes)
	})
}

// runEmptyWorld calls run on machines without a network, and returns the first violation.
func runEmptyWorld(t *testing.T, seed uint64, run func(*world)) (found *violation) {
	directory, err := os.MkdirTemp("", fmt.Sprintf("system-%d-", seed))
	require.NoError(t, err)
	var tickCount atomic.Uint64
	defer watchVirtualClock(directory, &tickCount)()
	var summary string
	func() {
		defer ignoreLeakedGoroutines()
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed, directory, &tickCount)
			run(w)
			w.stopMachines()
			found, summary = w.violation, w.summarize()
		})
	}()
	t.Log(summary)
	if found != nil {
		text, err := os.ReadFile(filepath.Join(directory, recordFileName))
		require.NoError(t, err)
		found.excerpt = formatExcerpt(string(text))
	}
	t.Cleanup(func() {
		if t.Failed() && found != nil {
			t.Logf("the end of the record:\n%s\n%s", found.excerpt, found)
		}
		if t.Failed() || *keepsRecords {
			t.Logf("the record and the disks are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return found
}

// ignoreLeakedGoroutines must be deferred. A real process ends its goroutines by exiting, which a simulated one cannot.
func ignoreLeakedGoroutines() {
	if failure := recover(); failure != nil && !strings.Contains(fmt.Sprint(failure), "main bubble goroutine has exited") {
		panic(failure)
	}
}

// watchVirtualClock ends the test process if tickCount stands still for frozenClockTimeout.
func watchVirtualClock(directory string, tickCount *atomic.Uint64) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for previous := uint64(0); ; previous = tickCount.Load() {
			select {
			case <-stopped:
				return
			case <-time.After(*frozenClockTimeout):
			}
			if tickCount.Load() == previous {
				_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 2)
				panic("the virtual clock stands still; the record is in " + directory)
			}
		}
	}()
	return func() { close(stopped) }
}
