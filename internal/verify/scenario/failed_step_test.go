package scenario

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/verify/finding"
)

func TestFailedStepWaitsForTheFirstConformanceResult(t *testing.T) {
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	t.Parallel()
	outputDirectory := t.TempDir()
	scenarioPath := filepath.Join(outputDirectory, "scenario.yaml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte("network: {nodes: 1, accounts: 1000}\nload: {rate: 50}\ntimeline: [{command: exit 7}]\n"), 0o600))
	scenario, err := ReadFile(scenarioPath, Overrides{})
	require.NoError(t, err)
	network, err := apply.NewExecutor(filepath.Join(outputDirectory, "network"))
	require.NoError(t, err)
	timelineCtx, endTimeline := context.WithCancel(t.Context())
	defer endTimeline()
	network.ReportProgress = func(format string, _ ...any) {
		if strings.Contains(format, "step %q failed") {
			endTimeline()
		}
	}
	r := &rehearsal{Scenario: *scenario, network: network, outputDirectory: outputDirectory, conformance: &conformanceRunner{}}
	t.Cleanup(func() { assert.NoError(t, r.deleteNetwork(context.Background(), true)) })
	require.NoError(t, r.startNetwork(t.Context()))
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)

	// The mutex blocks the first check until the load has ended and released its accounts.
	r.conformance.mutex.Lock()
	var rehearsals sync.WaitGroup
	rehearsals.Go(func() {
		defer endTimeline()
		r.runLoaded(t.Context())
	})
	<-timelineCtx.Done()
	lease, err := ledger.Acquire(t.Context(), "test", accountset.NewPrefix(1))
	r.conformance.mutex.Unlock()
	rehearsals.Wait()
	require.NoError(t, err)
	require.NoError(t, lease.Release())

	require.NoError(t, r.loadErr)
	require.False(t, r.hasFinishedTimeline())
	check := r.conformance.listChecks([]string{"default"})[0]
	require.Equal(t, finding.Pass, check.Verdict, "%+v", check)
}
