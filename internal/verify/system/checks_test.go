package system

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// agentSeed draws a network with agents and an archive node.
const agentSeed = 44

// Each of these actions does what the test must report, without telling it.
func TestEachCheckCanFail(t *testing.T) {
	for expectedCheck, run := range map[string]func(*world, *rand.Rand){
		"P1": func(w *world, _ *rand.Rand) {
			sent := readLocked(w, func() *submission { return w.clients.answered[0] })
			result := sent.result
			result.Height++
			w.claimResult("n0", sent.Payment, result)
		},
		"P2": func(w *world, _ *rand.Rand) {
			w.claimBlock(w.listRunningNodes()[0], client.Block{BlockHeader: client.BlockHeader{Height: 1}})
		},
		"P3": func(w *world, _ *rand.Rand) {
			fault := linkFault{sources: listAddresses([]*computer{w.clientMachine}), destinations: listAddresses(w.listHosts(false))}
			fault.link.Delay = maxLatency
			defer w.links.addFault(fault)()
			w.sleep(2 * maxLatency)
		},
		"P5": func(w *world, random *rand.Rand) {
			target := w.listRunningNodes()[0]
			w.runLocked(func() { target.earlierHeight = 1 << 20 })
			w.readAccount(random, target)
		},
		"last-copy": func(w *world, _ *rand.Rand) {
			paths, _ := filepath.Glob(filepath.Join(w.directory, "store*", "blocks", "0000000000000001-*"))
			for _, directory := range w.listNodeDirectories() {
				segments, _ := filepath.Glob(filepath.Join(directory.getDataPath(), "history", "0000000000000001.*"))
				paths = append(paths, segments...)
			}
			for _, path := range paths {
				w.requireSuccess(os.Remove(path))
			}
			w.checkLastCopies()
		},
		"resume": func(w *world, _ *rand.Rand) { w.listRunningNodes()[0].Signal(syscall.SIGSTOP) },
	} {
		t.Run(expectedCheck, func(t *testing.T) {
			t.Parallel()
			found := runWorld(t, agentSeed, func(w *world) {
				w.sleep(5 * time.Second)
				w.runEpisode([]action{{name: expectedCheck, run: run}})
			})
			require.NotNil(t, found)
			require.Equal(t, expectedCheck, found.check, found.description)
		})
	}
}

func TestLateTransferReportsItsLatencyAndTheRecord(t *testing.T) {
	t.Parallel()
	found := runWorld(t, agentSeed, func(w *world) {
		w.sleep(5 * time.Second)
		fault := linkFault{sources: listAddresses([]*computer{w.clientMachine}), destinations: listAddresses(w.listHosts(false))}
		fault.link.IsCut = true
		heal := w.links.addFault(fault)
		w.sleep(7 * time.Second)
		heal()
		w.sleep(lateAnswerTimeout)
	})
	require.NotNil(t, found)
	// The first transfer follows the cut within 1 s.
	require.Regexp(t, `had no answer for 2s.* has answered it after ([6-9]|[12][0-9])(\.[0-9]+)?s`, found.description)
	require.Contains(t, found.excerpt, "hostCount:")
	require.Contains(t, found.excerpt, "trace: n0 height=")
}
