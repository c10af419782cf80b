package cluster

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/plan"
)

// The second command decides after the first has reserved its archive and before it has stopped it.
func TestResyncWaitsForAReservedArchive(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 6, ArchiveCount: new(2)})
	startSecond := sync.OnceValue(func() backgroundCommand {
		return startOperation(t, network, "1 node to be ready for the next step", func(ctx context.Context, handle *apply.Executor) error {
			_, err := Restart(ctx, handle, plan.RestartOptions{Selector: selectNames("n1"), Resync: true})
			return err
		})
	})
	first, err := apply.OpenExecutor(network.GetDirectory())
	require.NoError(t, err)
	first.ReportProgress = func(format string, _ ...any) {
		if strings.HasPrefix(format, "restarting") {
			startSecond()
		}
	}
	_, err = Restart(t.Context(), first, plan.RestartOptions{Selector: selectNames("n0"), Resync: true})
	require.NoError(t, err)
	require.NoError(t, <-startSecond().result)
	requireOneArchiveAtATime(t, network)
}
