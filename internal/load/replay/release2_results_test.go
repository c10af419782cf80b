package replay

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/reconcile"
)

// reconcileWithTrace returns the text of the report.
func (n *fakeNetwork) reconcileWithTrace(resultsPath, traceContents string) string {
	n.tb.Helper()
	return n.runReconcile(reconcile.Options{ResultsPaths: []string{resultsPath}, TracePaths: []string{writeTrace(n.tb, traceContents)}}).Format()
}

func TestReconcileDetectsAnInterruptedReplayOfRelease2(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	path := network.convertToRelease2(network.replayInterruptedTrace())
	report := network.reconcileResults(path)
	require.Zero(t, report.DifferenceCount)
	require.Len(t, report.MissingEvidence, 1)
	require.Contains(t, report.MissingEvidence[0], "--trace")
	require.Contains(t, network.reconcileWithTrace(path, interruptedTrace), "has only 2 of the 3 rows")
}

func TestOnlyItsOwnTraceProvesAFileOfRelease2Complete(t *testing.T) {
	t.Parallel()
	const prefix = "from,to,amount\n0,1,5\n2,1,5\n"
	const contents = prefix + "0,3,7\n"
	network := startFakeNetwork(t, 1, 4, 100)
	path := network.convertToRelease2(network.replayTrace(t.Context(), contents, Options{DoubleSpend: 0.5, Rate: 1000}))
	text := network.reconcileWithTrace(path, contents)
	require.Regexp(t, "differences in [4-6] rows", text)
	require.NotContains(t, text, "not checked")
	require.Contains(t, network.reconcileWithTrace(path, prefix), "has rows that are not in")
	require.Contains(t, network.reconcileWithTrace(path, prefix+"0,3,8\n"), "has only 2 of the 3 rows")

	written, err := os.ReadFile(path)
	require.NoError(t, err)
	_, rows, _ := strings.Cut(string(written), "\n")
	require.Contains(t, network.reconcileWithTrace(writeTrace(t, string(written)+rows), contents), "repeats a row number")

	options := reconcile.Options{ResultsPaths: []string{path, path}, TracePaths: []string{writeTrace(t, contents)}}
	_, err = reconcile.Run(t.Context(), openLedger(t, network), &customers.Mapping{}, options)
	require.ErrorContains(t, err, "got 1 --trace, expected 2")
}
