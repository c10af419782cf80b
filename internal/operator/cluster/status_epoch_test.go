package cluster

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestStatusOmitsTheHeadOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	statuses := getStatuses(t, network)
	for epoch, height := range []int{170, 74} {
		directory := statuses[epoch].DataDirectory
		require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(directory, hosttest.StatusFileName), fmt.Appendf(nil, `{"health": "stalled", "accepted_height": %d, "epoch": %d}`, height, epoch)))
	}
	for _, selector := range []plan.Selector{{}, selectNames("n0", "n1")} {
		// On a loaded machine, a mock can exceed the timeouts of GetStatus.
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			report, err := network.GetStatus(t.Context(), selector)
			require.NoError(collect, err)
			require.Equal(collect, 2, report.HealthCounts["stalled"])
			require.EqualValues(collect, 74, report.AcceptedHeight)
		}, 20*time.Second, 100*time.Millisecond)
	}
}
