package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/profiling"
	"rowena.example/snownet/internal/platform/collections"
)

const defaultProfileDuration = 10 * time.Second

type profileResult struct {
	Files []profiling.File `json:"files"`
	// Failures says, by node, why it gave no profile.
	Failures map[string]string `json:"failures"`
}

func newProfileCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "profile SELECTOR",
		Short: "Fetch CPU and heap profiles of nodes",
		Long: `Profiles the selected nodes at once, through their hosts. The output directory receives a file for
each node, and one that merges the nodes of each release. Read them with 'go tool pprof'. Without
--cpu and --heap, it profiles the CPU for 10 s.`,
		Example: `  snownet profile n0
  snownet profile --release candidate --count 5 --cpu 30s --heap`,
	}
	var options profiling.Options
	flags := command.Flags()
	duration := flags.Duration("cpu", 0, "profile the CPU for this many whole seconds")
	flags.BoolVar(&options.HasHeap, "heap", false, "profile the live heap")
	outputDirectory := flags.String("output", "", "`directory` for the profiles, which must hold none (default profiles/TIME)")
	setSelectorRun(command, func(selector plan.Selector) error {
		if err := refuseZeroFlags(command, "cpu", "output"); err != nil {
			return err
		}
		if *duration < 0 || *duration%time.Second != 0 || *duration > profiling.MaxCPUSeconds*time.Second {
			return newUsageError("--cpu %s must be whole seconds, from 1s to %ds", *duration, profiling.MaxCPUSeconds)
		} else if *duration == 0 && !options.HasHeap {
			*duration = defaultProfileDuration
		}
		if options.CPUSeconds = int(duration.Seconds()); *outputDirectory == "" {
			*outputDirectory = filepath.Join("profiles", time.Now().Format("20060102-150405.000"))
		}
		if err := profiling.CheckUnused(*outputDirectory); err != nil {
			return newUsageError("--output: %w", err)
		}
		return app.runOnNetwork(command, 0, func(ctx context.Context, network *apply.Executor) error {
			return saveProfiles(ctx, app, network, selector, options, *outputDirectory)
		})
	})
	return command
}

func saveProfiles(ctx context.Context, app *application, network *apply.Executor, selector plan.Selector, options profiling.Options, outputDirectory string) error {
	selected, err := network.ResolveSelector(ctx, selector, func(status inventory.NodeStatus) plan.Applicability {
		if status.Unmanaged || status.Paused || status.PID == 0 && !status.HostUnreachable {
			return plan.Inapplicable
		}
		return plan.Applicable
	})
	if err != nil {
		return err
	}
	app.reportProgress("profiling %s", inventory.FormatNames(inventory.ListNames(selected)))
	recordings, err := profiling.Record(ctx, network.Observer, collections.Map(selected, func(status inventory.NodeStatus) inventory.Node { return status.Node }), options)
	if err != nil {
		return err
	}
	result := profileResult{Failures: map[string]string{}}
	if result.Files, err = profiling.SaveFiles(outputDirectory, recordings); err != nil {
		return err
	}
	var text strings.Builder
	for _, file := range result.Files {
		text.WriteString(file.Path + "\n")
	}
	for _, recording := range recordings {
		if recording.Failure != "" {
			result.Failures[recording.Node] = recording.Failure
			err = errors.Join(err, fmt.Errorf("%s: %s", recording.Node, recording.Failure))
		}
	}
	return errors.Join(err, app.printResult(result, text.String()))
}
