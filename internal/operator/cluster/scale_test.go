package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
)

// BenchmarkLauncherAtReferenceSize times the launcher alone: 250 agents in this process, on
// loopback, with 2,000 mock validator processes and the 40 MB of 1,000,000 accounts. It writes
// 250 copies of the accounts and of the test binary to disk. Run it with -benchtime 1x.
func BenchmarkLauncherAtReferenceSize(b *testing.B) {
	network := newNetwork(b)
	options := UpOptions{NodeCount: 2000, AccountCount: 1_000_000, SiteCount: 3, MinReady: 1}
	for range 250 {
		options.HostAddresses = append(options.HostAddresses, startAgent(b, network, host.Options{}).address)
	}
	measureStep := func(unit string, run func() error) {
		startedAt := time.Now()
		require.NoError(b, run())
		b.ReportMetric(time.Since(startedAt).Seconds(), unit)
	}
	for b.Loop() {
		measureStep("create-s", func() error { return network.Create(b.Context(), options) })
		measureStep("start-s", func() error { _, err := network.Up(b.Context(), options); return err })
		measureStep("status-s", func() error {
			// A new handle has no open connections, like a new command.
			reopened, err := Open(network.directory)
			require.NoError(b, err)
			report, err := reopened.GetStatus(b.Context(), Selector{})
			if err == nil && len(report.Outliers) > 0 {
				b.Errorf("outliers: %v", report.Outliers)
			}
			return err
		})
		measureStep("down-s", func() error { _, err := network.Down(b.Context(), DownOptions{}); return err })
		measureStep("delete-s", func() error { _, err := network.Down(b.Context(), DownOptions{Delete: true}); return err })
	}
}
