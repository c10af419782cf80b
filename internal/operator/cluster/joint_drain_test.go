package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/platform/statefile"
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
				require.NoError(t, statefile.Write(filepath.Join(statuses[0].DataDirectory, hosttest.StatusFileName), []byte(`{"health": "stalled", "accepted_height": 1}`)))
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
			_, err := network.Drain(ctx, selectNames("n1", "n2", "n3"))
			// A copy starts once a holder is told to leave, or another node becomes an archive node.
			copying := findNames(t, network, func(status NodeStatus) bool { return status.Name != "n0" && (status.Archive || status.PID == 0) })
			require.NotEmpty(t, copying, "the drain waits for a copy that no node makes: %v", err)
			require.NotContains(t, copying, "n3", "mocks copy no block, so the last holder must stay")
		})
	}
}
