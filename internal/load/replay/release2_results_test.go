package replay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

func TestReconcileDetectsAnInterruptedReplayOfRelease2(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	report := network.reconcileResults(network.convertToRelease2(network.replayInterruptedTrace()))
	require.Zero(t, report.DifferenceCount)
	var violation error
	if len(report.MissingEvidence) == 0 {
		violation = fmt.Errorf("reconcile passes a file with %d of its trace's 3 rows", report.RowCount)
	}
	knownissue.ExpectFailure(t, "incomplete-release-2-results", violation)
}
