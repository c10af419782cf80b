// Package cli defines the snownet commands. Each is a thin layer over another package.
//
// Every command takes --dir, --json and --timeout. With --json, standard output receives exactly
// one JSON document, and progress goes to standard error in either mode. The exit status is 0 for
// done, 1 for a failure or a violated promise or limit, 2 for bad usage and 3 for "could not be
// checked".
package cli

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/platform/process"
)

// commandGroups lists every command, under its heading in the help text.
var commandGroups = []struct {
	title        string
	constructors []func(*application) *cobra.Command
}{
	{"Run a network:", []func(*application) *cobra.Command{
		newDemoCommand,
		newUpCommand,
		newStatusCommand,
		newLogsCommand,
		newProfileCommand,
		newDownCommand,
		newVersionCommand,
	}},
	{"Send and check transfers:", []func(*application) *cobra.Command{
		newReplayCommand,
		newBenchmarkCommand,
		newAuditCommand,
		newReconcileCommand,
		newExplainCommand,
		newTransferCommand,
		newAccountCommand,
		newBalanceCommand,
		newStatementCommand,
		newAcknowledgeCommand,
		newTraceCommand,
		newLedgerCommand,
		newKeysCommand,
	}},
	{"Change a network:", []func(*application) *cobra.Command{
		newAddCommand,
		newDrainCommand,
		newDiscardCommand,
		newDisableArchivesCommand,
		newAdoptHistoryCommand,
		newRestartCommand,
		newFaultCommand,
		newChurnCommand,
		newReleaseCommand,
		newRulesCommand,
		newSnapshotCommand,
		newBackupCommand,
		newRestoreCommand,
		newRecoverCommand,
	}},
	{"Rehearse and analyze:", []func(*application) *cobra.Command{
		newDashboardCommand,
		newCheckCommand,
		newRunCommand,
		newCompareCommand,
		newGenerateCommand,
		newSimCommand,
		newParamsCommand,
	}},
	{"Deploy on many machines:", []func(*application) *cobra.Command{
		newNodeCommand,
		newMigrateCommand,
		newInitCommand,
		newAgentCommand,
		newAttachCommand,
		newHostCommand,
		newCredentialCommand,
	}},
}

// Execute runs the command that arguments name, and returns its exit status. Canceling ctx
// interrupts the command. The command may still run when Execute returns, so the process must then exit.
func Execute(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return executeCommand(ctx, process.Environment{}, true, arguments, stdin, stdout, stderr)
}

// ExecuteInEnvironment is Execute on another machine than the operating system's. It waits for the command's end.
func ExecuteInEnvironment(ctx context.Context, environment process.Environment, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return executeCommand(ctx, environment, false, arguments, stdin, stdout, stderr)
}

func executeCommand(ctx context.Context, environment process.Environment, isAbandonable bool, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	app := &application{environment: environment.ApplyDefaults(), stdin: stdin, stdout: stdout, stderr: stderr, arguments: arguments}
	root := newRootCommand(app)
	root.SetArgs(arguments)
	requested, _, _ := root.Find(arguments) // ExecuteContextC reports an unknown command.
	ctx, stop := watchOutputSignals(ctx, app.environment, requested)
	defer stop()
	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	if name := requested.Name(); name != "node" && name != "agent" { // A server outlives the reader of its log.
		app.interrupt = interrupt
	}
	if requested.Name() != "node" { // A validator sets a limit of its own.
		memory.LimitGarbage()
	}
	run := func(ctx context.Context) int {
		command, err := root.ExecuteContextC(ctx)
		if err == nil {
			return 0
		}
		if !app.parsed && slices.Contains(arguments, "--json") {
			app.json = true // Parsing stops at the first bad flag, which may precede --json.
		}
		return app.reportError(command, err)
	}
	if isAbandonable {
		return app.runAbandonable(ctx, requested, run)
	}
	return run(ctx)
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:   "snownet",
		Short: "A private payments test network on Snowman consensus",
		Example: `  snownet demo
  snownet up --nodes 12 --sites 3 --site-rtt 30ms,50ms,70ms
  snownet replay --rate 1000 --duration 30s --results results.csv
  snownet audit --results results.csv
  snownet down --delete`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(app.stdin)
	root.SetOut(app.stdout)
	root.SetErr(app.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&app.directory, "dir", ".snownet", "the network's directory")
	flags.BoolVar(&app.json, "json", false, "print one JSON document on standard output")
	flags.DurationVar(&app.timeout, "timeout", 0, "fail after this long (default: depends on the command)")
	for _, group := range commandGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, newCommand := range group.constructors {
			command := newCommand(app)
			command.GroupID = group.title
			root.AddCommand(command)
			wrapRunFunctions(app, command)
		}
	}
	// Without a run function, cobra's own command answers an unknown shell with its help and status 0.
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.Args = nil
	wrapRunFunctions(app, completion)
	registerCompletions(app, root)
	return root
}

// wrapRunFunctions makes command and its subcommands record that parsing succeeded, so that every
// earlier error counts as bad usage. A command that only groups subcommands requires one, and a
// wrong argument count is reported with the usage line.
func wrapRunFunctions(app *application, command *cobra.Command) {
	run := command.RunE
	if validate := command.Args; validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if validate(command, arguments) != nil {
				return newUsageError("got the arguments %q, but the usage is: %s", arguments, command.UseLine())
			}
			return nil
		}
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case run == nil && len(arguments) > 0:
			return newUsageError("unknown subcommand %q", arguments[0])
		case run == nil:
			return newUsageError("a subcommand is required")
		case app.timeout < 0:
			return newUsageError("--timeout %s must not be negative", app.timeout)
		}
		if err := refuseRepeatedFlags(command, app.arguments); err != nil {
			return err
		}
		app.parsed, app.origin = true, buildOrigin(command, app.arguments)
		app.needsUpgradedNetwork = !slices.Contains(commandsBeforeUpgrade, strings.Fields(command.CommandPath())[1])
		app.commandName = strings.Join(strings.Fields(command.CommandPath())[1:], " ")
		if app.timeout > 0 && app.parsedTimeouts != nil {
			app.parsedTimeouts <- app.timeout
		}
		return run(command, arguments)
	}
	for _, subcommand := range command.Commands() {
		wrapRunFunctions(app, subcommand)
	}
}
