package replay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

func (n *fakeNetwork) listUses() []chain.NonceUse {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Collect(maps.Values(n.uses))
}

func (n *fakeNetwork) sumPaidAmounts() (sum uint64) {
	for _, use := range n.listUses() {
		if use.Outcome == chain.Accepted {
			sum += use.Payment.Amount
		}
	}
	return sum
}

func (n *fakeNetwork) pruneUses() {
	n.waitUntil(func() bool { n.prunedHeight = n.height; return true })
}

// runLostReplay returns the manifest of a replay whose rows are all pending. The nodes lose all but those with keptAmounts.
func (n *fakeNetwork) runLostReplay(options Options, keptAmounts ...uint64) string {
	n.setStalled(true)
	options.DrainTimeout = 200 * time.Millisecond
	summary, err := Run(n.tb.Context(), n, options)
	require.NoError(n.tb, err)
	require.ErrorContains(n.tb, summary.Check(), "--resume "+summary.ManifestPath)
	node := n.nodes[len(n.nodes)-1]
	node.stop()
	n.waitUntil(node.hasExited.Load)
	n.waitUntil(func() bool {
		n.pool = slices.DeleteFunc(n.pool, func(transfer chain.Transfer) bool { return !slices.Contains(keptAmounts, transfer.Amount) })
		return true
	})
	n.addNode()
	n.setStalled(false)
	n.waitUntil(func() bool { return len(n.pool) == 0 })
	return summary.ManifestPath
}

func TestResumeFinishesARenumberedSparseTrace(t *testing.T) {
	t.Parallel()
	for _, contents := range []string{sparseNonceTrace, formatInterleavedTrace(1, 100), formatInterleavedTrace(ledger.GuaranteedGaps+1, 0), formatInterleavedTrace(ledger.GuaranteedGaps+2, 0)} {
		network := startFakeNetwork(t, 1, 10, 1000)
		path := network.runLostReplay(Options{TracePath: writeTrace(t, contents), Duration: cutDuration}, 1, 3)
		summary, _ := network.runLoad(t.Context(), Options{ResumePath: path})
		require.EqualValues(t, strings.Count(contents, "\n0,"), summary.Accepted, "the rows within the first run's duration")
		summary, err := Run(t.Context(), otherDirectory{network, t.TempDir()}, Options{ResumePath: path, Duration: time.Hour})
		require.NoError(t, err)
		require.NoError(t, summary.Check())
		rowCount := uint64(strings.Count(contents, "\n") - 1)
		require.Equal(t, rowCount, summary.Accepted)
		require.Equal(t, rowCount*(rowCount+1)/2, network.sumPaidAmounts())
		network.requireNoGaps()
	}
}

// No lease excludes the two resumed runs, since their directories share no agent.
func TestConcurrentResumesPayEachRowOnce(t *testing.T) {
	t.Parallel()
	const rowCount = 600
	random, contents := rand.New(rand.NewPCG(1, 0)), "from,to,amount\n"
	for range rowCount {
		contents += fmt.Sprintf("%d,%d,%d\n", random.IntN(40), random.IntN(40), 1+random.IntN(60))
	}
	network, directory := startFakeNetwork(t, 2, 40, 100), t.TempDir()
	ctx, interrupt := context.WithCancel(t.Context())
	network.runUntilCleanup(func(context.Context) { network.waitUntilUsed(1); interrupt() })
	manifestPath := filepath.Join(directory, "manifest")
	paths := []string{network.replayTrace(ctx, contents, Options{ManifestPath: manifestPath, Rate: 50, Ordered: true, FromSites: true})}
	require.Less(t, len(network.listUses()), rowCount)
	var resumes sync.WaitGroup
	for index := range 2 {
		options := Options{ResumePath: manifestPath, Rate: 1000, ResultsPath: filepath.Join(directory, fmt.Sprint(index, resultsSuffix))}
		paths = append(paths, options.ResultsPath)
		resumes.Go(func() {
			if summary, err := Run(t.Context(), otherDirectory{network, t.TempDir()}, options); assert.NoError(t, err) {
				assert.NoError(t, summary.Check())
				assert.NotZero(t, summary.AlreadyDecided)
			}
		})
	}
	resumes.Wait()
	require.Equal(t, rowCount, network.requireNoGaps())
	for _, selected := range [][]string{paths, paths[1:2]} {
		require.Regexp(t, "^reconcile: 0 differences", network.reconcileResults(selected...).Format())
	}
}

func TestResumeDoesNotWaitForTheTimesOfDecidedRows(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	first, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount\n"+strings.Repeat("0,1,1\n", 20)), DoubleSpend: 0.3})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	second, _ := network.runLoad(ctx, Options{ResumePath: first.ManifestPath, Rate: 0.001})
	require.NoError(t, second.Check())
	require.Equal(t, first.Counts, second.Counts)
	require.Equal(t, first.Submitted, second.AlreadyDecided)
}

func TestResumeReportsARowThatLostItsNonceAndKeepsOtherSenders(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	path := network.runLostReplay(Options{TracePath: writeTrace(t, "from,to,amount\n0,1,5\n2,1,20\n3,1,40\n")})
	// The first command closes the nonce of account 0. The second uses that of account 3 for an equal payment.
	_, closingErr := openLedger(t, network).SendNewPayment(t.Context(), chain.Payment{To: 1, Amount: 1})
	_, equalErr := openLedger(t, otherDirectory{network, t.TempDir()}).SendNewPayment(t.Context(), chain.Payment{From: 3, To: 1, Amount: 40})
	require.NoError(t, errors.Join(closingErr, equalErr))
	for range 2 {
		summary, _ := network.runLoad(t.Context(), Options{ResumePath: path})
		require.ErrorContains(t, summary.Check(), "2 payments of the trace were not made")
		require.EqualValues(t, 1+20+40, network.sumPaidAmounts())
	}
	network.pruneUses()
	summary, _ := network.runLoad(t.Context(), Options{ResumePath: path})
	require.EqualValues(t, 3, summary.Unverified)
}

func TestResumeRefusesWhatCouldChangeATransfer(t *testing.T) {
	t.Parallel()
	const contents = "from,to,amount\n0,1,5\n"
	network, tracePath := startFakeNetwork(t, 1, 4, 100), writeTrace(t, contents)
	path := network.runLostReplay(Options{TracePath: tracePath, Seed: 1})
	data, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.WriteFile(tracePath, []byte(contents+"0,1,5\n"), 0o600)))
	for expected, options := range map[string]Options{
		"SHA-256":                {ResumePath: path},
		"checksum differs":       {ResumePath: writeTrace(t, strings.Replace(string(data), `"next_nonces":[0`, `"next_nonces":[1`, 1))},
		"needs the manifest":     {ResumePath: tracePath},
		"--seed 2 contradicts":   {ResumePath: path, Seed: 2},
		"--keep-nonces true":     {ResumePath: path, KeepNonces: true},
		"--double-spend 0.1":     {ResumePath: path, DoubleSpend: 0.1},
		"overwrite the manifest": {ResumePath: path, ResultsPath: path},
		"overwrite the trace":    {ResumePath: path, ResultsPath: tracePath},
		"exists":                 {TracePath: tracePath, ManifestPath: path},
		"write the manifest":     {TracePath: tracePath, ManifestPath: filepath.Join(tracePath, "manifest")},
	} {
		_, err := Run(t.Context(), otherDirectory{network, t.TempDir()}, options)
		require.ErrorContains(t, err, expected)
	}
	moved := Options{ResumePath: path, TracePath: writeTrace(t, contents)}
	_, err = Run(t.Context(), startFakeNetwork(t, 1, 5, 100), moved)
	require.ErrorContains(t, err, "belongs to the network with genesis")
	require.Empty(t, network.listUses())
	network.runLoad(t.Context(), moved)
	require.EqualValues(t, 5, network.sumPaidAmounts())
}
