package cli

import (
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/verify/report"
)

// maxCompareThreshold catches a percentage that was given instead of a share.
const maxCompareThreshold = 4

func newCompareCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "compare RUN_A RUN_B",
		Short: "Show two rehearsals side by side, and flag where the second is worse",
		Long: `Each run is an output directory of 'snownet run', or its run.json. A is the baseline and B the
candidate. The exit status is 1 if a check fails only in B, or if B's latency, CPU or memory is
persistently higher in some phase. It is 3 if the runs differ in more than their binaries and seeds,
if one was cut short, or if a large rise is inconclusive.`,
		Example: `  snownet compare runs/v1 runs/v2
  snownet compare runs/v1 runs/v2 --threshold 0.1 --html comparison.html`,
		Args: cobra.ExactArgs(2),
	}
	threshold := command.Flags().Float64("threshold", report.DefaultThreshold, "share by which a latency may grow; short phases, CPU and memory get more")
	htmlPath := command.Flags().String("html", "", "also write a self-contained page to this `file`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if !(*threshold > 0 && *threshold <= maxCompareThreshold) {
			return newUsageError("--threshold %g must be above 0 and at most %d; 20%% is 0.2", *threshold, maxCompareThreshold)
		}
		if *htmlPath != "" && filepath.Ext(*htmlPath) != ".html" {
			return newUsageError("--html %q must end in .html", *htmlPath)
		}
		runA, errA := report.Read(arguments[0])
		runB, errB := report.Read(arguments[1])
		if err := errors.Join(errA, errB); err != nil {
			return newUsageError("%w", err)
		}
		comparison := report.Compare(runA, runB, *threshold)
		if *htmlPath != "" {
			if err := comparison.WriteHTMLFile(*htmlPath); errors.Is(err, report.ErrRunReport) {
				return newUsageError("--html %w", err)
			} else if err != nil {
				return err
			}
		}
		if err := app.printResult(comparison, comparison.Format()); err != nil {
			return err
		}
		return getVerdictError(comparison.Verdict, comparison.GetConclusion())
	}
	return command
}
