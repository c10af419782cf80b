package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecheckComparesSecondAnswers(t *testing.T) {
	t.Parallel()
	options := Options{Rate: 200, Duration: 2 * time.Second, DoubleSpend: 0.1, Recheck: 1}
	summary, _ := startFakeNetwork(t, 3, 1000, 1e9).runLoad(t.Context(), options)
	require.NoError(t, summary.Check())
	require.Positive(t, summary.Rechecks.Equal)
	require.Equal(t, 2*summary.Submitted, summary.Rechecks.Equal+summary.Rechecks.Unanswered)

	faulty := startFakeNetwork(t, 3, 1000, 1e9)
	faulty.mutex.Lock()
	faulty.lookupHeightError = 1
	faulty.mutex.Unlock()
	summary, _ = faulty.runLoad(t.Context(), options)
	require.Positive(t, summary.Rechecks.Different)
	require.ErrorContains(t, summary.Check(), "and then")
}
