package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestDrainOfAllHoldersStartsACopyInAnArchiveOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []string{"killed", "stalled", "stalled during the drain"} {
		t.Run(outage, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 7, ArchiveCount: new(1)})
			statuses, ctx := getStatuses(t, network), cancelOnWait(t, network)
			for _, holder := range statuses[1:4] {
				require.NoError(t, os.WriteFile(filepath.Join(holder.DataDirectory, hosttest.FullHistoryFileName), nil, 0o600))
			}
			stallArchive := func() {
				require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[0].DataDirectory, hosttest.StatusFileName), []byte(`{"health": "stalled", "accepted_height": 1}`)))
			}
			switch reportProgress := network.ReportProgress; outage {
			case "killed":
				applyFault(t, network, host.Kill, "n0")
			case "stalled":
				stallArchive()
			default:
				network.ReportProgress = func(format string, arguments ...any) {
					if reportProgress(format, arguments...); strings.HasPrefix(format, "draining") {
						stallArchive()
					}
				}
			}
			_, err := Drain(ctx, network, selectNames("n1", "n2", "n3"))
			// A copy starts once a holder is told to leave, or another node becomes an archive node.
			copying := findNames(t, network, func(status inventory.NodeStatus) bool {
				return status.Name != "n0" && (status.Archive || status.PID == 0)
			})
			require.NotEmpty(t, copying, "the drain waits for a copy that no node makes: %v", err)
			require.NotContains(t, copying, "n3", "mocks copy no block, so the last holder must stay")

			network.ReportProgress = t.Logf
			require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(statuses[4].DataDirectory, hosttest.FullHistoryFileName), nil))
			requireDrained(t, network, "n1", "n2", "n3")
		})
	}
}

func requireDrained(t *testing.T, network *apply.Executor, names ...string) {
	t.Helper()
	_, err := Drain(t.Context(), network, selectNames(names...))
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.State == inventory.Drained }), err, names...)
}

func TestOneDrainOfAllHoldersFinishesInAnArchiveOutage(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 7, ArchiveCount: new(1)})
	statuses := getStatuses(t, network)
	for _, holder := range statuses[1:4] {
		require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(holder.DataDirectory, hosttest.FullHistoryFileName), nil))
	}
	// The link dangles until n1 is told to leave, which is when a real node has its blocks copied.
	require.NoError(t, os.Symlink(network.GetPath("nodes", "n1", nodeconfig.DrainedFileName), filepath.Join(statuses[4].DataDirectory, hosttest.FullHistoryFileName)))
	require.Greater(t, getStatuses(t, network)[4].Detail.HistoryFromHeight, uint64(1))
	applyFault(t, network, host.Kill, "n0")
	requireDrained(t, network, "n1", "n2", "n3")
}
