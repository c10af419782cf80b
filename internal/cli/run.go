package cli

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
	"rowena.example/snownet/internal/verify/scenario"
)

// runResult is the record of a rehearsal, with the location of its files.
type runResult struct {
	OutputDirectory string `json:"output_directory"`
	*report.Run
}

func newRunCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO.yaml",
		Short: "Rehearse a scenario on a fresh network, and write a verdict and a report",
		Long: `Creates a network, sends a load, runs the scenario's timeline of faults, churn and upgrades while an
audit and the conformance checks follow, and deletes the network. The output directory receives
report.html, junit.xml, run.json and results.csv. The exit status is 1 if any check fails, 2 for a
mistake in the file, and 3 if something could not be checked.`,
		Example: `  snownet run examples/scenarios/steady-load.yaml
  snownet run examples/scenarios/canary.yaml --release candidate=./snownet-v2 --keep-on-failure
  snownet run examples/scenarios/rolling-upgrade.yaml --release candidate=./snownet-v2 --output runs/v2
  snownet run examples/scenarios/site-partition.yaml --hosts hosts.txt --nodes 300 --rate 5000`,
		Args: cobra.ExactArgs(1),
	}
	var overrides scenario.Overrides
	flags := command.Flags()
	outputDirectory := flags.String("output", "", "`directory` for the reports (default runs/SCENARIO-TIME)")
	hostsPath := flags.String("hosts", "", "`file` with one agent address on each line; --dir must hold their credential")
	releases := flags.StringArray("release", nil, "`NAME=BINARY` that adds or replaces a release; may be repeated")
	keepsFailedNetwork := flags.Bool("keep-on-failure", false, "leave the network running unless the run passes")
	flags.StringVar(&overrides.BackupLocation, "backup", "", "start from the backup at this directory or `URL`")
	flags.IntVar(&overrides.NodeCount, "nodes", 0, "replace the scenario's number of validators")
	flags.Float64Var(&overrides.Rate, "rate", 0, "replace the scenario's transfers a second")
	flags.Uint64Var(&overrides.Seed, "seed", 0, "replace the scenario's seed")
	flags.Float64Var(&overrides.TimeScale, "time-scale", 1, "multiply the load's duration and every at, for and wait")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if err := refuseZeroFlags(command, "output", "hosts", "backup", "nodes", "rate", "seed"); err != nil {
			return err
		}
		if !(overrides.TimeScale > 0) || math.IsInf(overrides.TimeScale, 0) {
			return newUsageError("--time-scale %g must be above 0 and finite", overrides.TimeScale)
		}
		if overrides.Releases, err = parseReleaseFlags(*releases); err != nil {
			return err
		}
		options := scenario.Options{OutputDirectory: *outputDirectory, Origin: app.origin, KeepsFailedNetwork: *keepsFailedNetwork}
		if options.CommandWords, err = listRepeatWords(app, flags, arguments[0], overrides); err != nil {
			return err
		}
		if *hostsPath != "" {
			if len(*releases) > 0 {
				return newUsageError("--release does not apply with --hosts: run 'snownet release add' on each host")
			}
			if overrides.HostAddresses, err = spec.ReadHostsFile(*hostsPath); err != nil {
				return err
			}
		}
		if *hostsPath != "" || flags.Changed("dir") {
			options.NetworkDirectory = app.directory
		}
		return runScenario(app, command, arguments[0], overrides, options)
	}
	return command
}

// listRepeatWords returns the words of this command that decide what it rehearses, but for the seed. They work in any directory.
func listRepeatWords(app *application, flags *pflag.FlagSet, path string, overrides scenario.Overrides) (words []string, err error) {
	resolvePath := func(path string) string {
		if path == "self" || strings.Contains(path, "://") {
			return path
		}
		resolved, resolveErr := filepath.Abs(path)
		err = errors.Join(err, resolveErr)
		return resolved
	}
	executable, err := app.environment.GetExecutable()
	words = []string{executable, "run", resolvePath(path)}
	for _, name := range slices.Sorted(maps.Keys(overrides.Releases)) {
		words = append(words, "--release", name+"="+resolvePath(overrides.Releases[name]))
	}
	flags.Visit(func(flag *pflag.Flag) {
		switch name := flag.Name; name {
		case "nodes", "rate", "time-scale":
			words = append(words, "--"+name, flag.Value.String())
		case "backup", "hosts":
			words = append(words, "--"+name, resolvePath(flag.Value.String()))
		}
	})
	if flags.Changed("hosts") {
		words = append(words, "--dir", resolvePath(app.directory))
	}
	return words, err
}

func parseReleaseFlags(values []string) (map[string]string, error) {
	releases := map[string]string{}
	for _, value := range values {
		name, path, _ := strings.Cut(value, "=")
		if _, isRepeated := releases[name]; path == "" || isRepeated {
			return nil, newUsageError("--release %q must be NAME=BINARY, once for each name", value)
		}
		releases[name] = path
	}
	return releases, nil
}

func runScenario(app *application, command *cobra.Command, path string, overrides scenario.Overrides, options scenario.Options) error {
	parsed, err := scenario.ReadFile(path, overrides)
	if err != nil {
		return newUsageError("%s", finding.EscapeControls(err.Error()))
	}
	if options.OutputDirectory == "" {
		stem := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
		options.OutputDirectory = filepath.Join("runs", stem+time.Now().Format("-20060102-150405"))
	}
	options.ReportProgress = func(format string, arguments ...any) {
		app.reportProgress("%s", finding.EscapeControls(fmt.Sprintf(format, arguments...)))
	}
	ctx, cancel := app.applyTimeout(command, 0)
	defer cancel()
	run, err := scenario.Run(ctx, parsed, options)
	if run == nil {
		return newUsageError("%w", err)
	}
	text := "\n" + run.Format()
	if err == nil {
		text += fmt.Sprintf("report: %s\n", filepath.Join(options.OutputDirectory, report.HTMLFileName))
	}
	if err := errors.Join(err, app.printResult(runResult{options.OutputDirectory, run}, text)); err != nil {
		return err
	}
	var names []string
	for _, problem := range run.SummarizeProblems() {
		names = append(names, problem.GetHeadline())
	}
	return getVerdictError(run.Verdict, finding.EscapeControls(strings.Join(names, "; ")))
}
