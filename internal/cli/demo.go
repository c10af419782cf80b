package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/verify/audit"
)

// The demo grows with the machine: 3 nodes and 500 transfers/s on 2 cores, up to 12 and 2,000.
const (
	demoMinNodeCount = 3
	demoMaxNodeCount = 12
	demoRatePerCore  = 250
	demoMaxRate      = 2000
	demoAccountCount = 20_000
)

type demoResult struct {
	NodeCount int `json:"node_count"`
	// Directory is set if the network is kept.
	Directory string          `json:"directory,omitempty"`
	Replay    *replay.Summary `json:"replay"`
	Audit     *audit.Report   `json:"audit"`
}

func newDemoCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a small network, replay transfers with double-spends, audit, and clean up",
		Long: `Starts validator processes in three emulated sites, sends them signed transfers of which 3% are
double-spends, and checks every answer against every node's chain. It works in a temporary
directory, unless --keep or --dir is given.`,
		Example: `  snownet demo
  snownet demo --keep && snownet status && snownet down --delete`,
		Args: cobra.NoArgs,
	}
	keep := command.Flags().Bool("keep", false, "leave the network running in --dir")
	duration := command.Flags().Duration("duration", 5*time.Second, "how long to send transfers")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if *duration <= 0 {
			return newUsageError("--duration %s must be positive", *duration)
		}
		if !*keep && !command.Flags().Changed("dir") {
			if app.directory, err = os.MkdirTemp("", "snownet-demo-"); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(app.directory)) }()
		}
		if _, err := app.openNetwork(); !errors.Is(err, spec.ErrNoNetwork) {
			return fmt.Errorf("%s already holds a network: pass another --dir, or run 'snownet down --delete'", app.directory)
		}
		network, err := app.newNetwork()
		if err != nil {
			return err
		}
		ctx, cancel := app.applyTimeout(command, *duration+3*time.Minute)
		defer cancel()
		resultsPath := filepath.Join(network.GetDirectory(), "demo-results.csv")
		if !*keep {
			defer cleanup.Begin(ctx)()
			defer func() { err = errors.Join(err, deleteDemo(context.WithoutCancel(ctx), network, resultsPath)) }()
		}
		result, err := runDemo(ctx, network, *duration, resultsPath)
		if err != nil {
			return err
		}
		text := "\n" + result.Replay.Format() + "\n" + result.Audit.Format()
		if *keep {
			result.Directory = network.GetDirectory()
			text += fmt.Sprintf("\nThe network is still running in %s. Stop it with 'snownet down --delete'.\n", result.Directory)
		}
		return errors.Join(app.printResult(result, text), result.Replay.Check(), getAuditError(result.Audit))
	}
	return command
}

func runDemo(ctx context.Context, network *apply.Executor, duration time.Duration, resultsPath string) (result demoResult, err error) {
	coreCount := runtime.GOMAXPROCS(0)
	result.NodeCount = min(demoMaxNodeCount, max(demoMinNodeCount, coreCount))
	_, err = cluster.Up(ctx, network, cluster.UpOptions{
		NodeCount: result.NodeCount, AccountCount: demoAccountCount,
		SiteRoundTrips: []time.Duration{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond},
	})
	if err != nil {
		return result, err
	}
	rate := min(demoMaxRate, demoRatePerCore*coreCount)
	network.ReportProgress("sending %d transfers/s for %s, with round trips of 30, 50 and 70 ms between the sites", rate, duration)
	result.Replay, err = replay.Run(ctx, network, replay.Options{
		Rate: float64(rate), Duration: duration, DoubleSpend: replay.DefaultDoubleSpend,
		ResultsPath: resultsPath, ReportProgress: network.ReportProgress,
	})
	if err != nil {
		return result, err
	}
	result.Audit, err = audit.Run(ctx, network, audit.Options{ResultsFile: resultsPath})
	return result, err
}

func deleteDemo(ctx context.Context, network *apply.Executor, resultsPath string) error {
	removeErr := os.RemoveAll(resultsPath)
	if _, err := cluster.Down(ctx, network, cluster.DownOptions{Delete: true}); !errors.Is(err, spec.ErrNoNetwork) {
		return errors.Join(removeErr, err)
	}
	return removeErr
}
