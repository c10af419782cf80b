package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	exitFailed    = 1
	exitUsage     = 2
	exitUnchecked = 3

	// untilNoProgress is the default timeout of a command that waits for as long as its nodes make progress.
	untilNoProgress time.Duration = 0
)

// application holds the options and streams that all commands share.
type application struct {
	directory string
	json      bool
	timeout   time.Duration

	environment    process.Environment
	stdin          io.Reader
	stdout, stderr io.Writer
	progressMutex  sync.Mutex
	// interrupt, unless nil, ends the command once nobody reads its progress.
	interrupt context.CancelCauseFunc

	// arguments is the command line, and origin is set once it has been parsed.
	arguments []string
	origin    events.Origin

	parsed        bool // the flags and arguments were accepted
	printedResult atomic.Bool
	// parsedTimeouts, unless nil, gets --timeout once it has been parsed, if it is set.
	parsedTimeouts chan time.Duration
	// commandName is that of the running command, such as "host list".
	commandName string
	// needsUpgradedNetwork makes newNetwork refuse the network of an earlier release.
	needsUpgradedNetwork bool
}

// exitError is an error with an exit status other than exitFailed.
type exitError struct {
	error
	status int
}

func (e exitError) Unwrap() error { return e.error }

// newUsageError returns an error that exits with status 2.
func newUsageError(format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), exitUsage}
}

// newUncheckedError returns an error that exits with status 3.
func newUncheckedError(format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), exitUnchecked}
}

// applyTimeout returns the command's context, limited by --timeout or else by defaultTimeout. If
// both are 0 there is no limit.
func (a *application) applyTimeout(command *cobra.Command, defaultTimeout time.Duration) (context.Context, context.CancelFunc) {
	timeout := a.timeout
	if timeout == 0 {
		timeout = defaultTimeout
	}
	if timeout == 0 {
		return context.WithCancel(command.Context())
	}
	return context.WithTimeoutCause(command.Context(), timeout, newTimeoutError(timeout))
}

// newNetwork returns a handle on --dir, which need not hold a network yet. Its progress is reported
// on standard error.
func (a *application) newNetwork() (*apply.Executor, error) {
	network, err := apply.NewExecutorInEnvironment(a.environment, a.directory)
	if err != nil {
		return nil, err
	}
	network.ReportProgress, network.Origin = a.reportProgress, a.origin
	if a.commandName != "" && !slices.Contains(viewerCommands, a.commandName) && network.IsViewer() {
		return nil, fmt.Errorf("%s has a viewer's credential, which runs only %s", network.GetDirectory(), strings.Join(viewerCommands, ", "))
	}
	if a.needsUpgradedNetwork {
		err = network.CheckUpgraded()
	}
	return network, err
}

// openNetwork is newNetwork for a directory that must hold a network.
func (a *application) openNetwork() (*apply.Executor, error) {
	network, err := a.newNetwork()
	if err != nil {
		return nil, err
	}
	return network, network.CheckExists()
}

// networkFunc is the body of a command.
type networkFunc func(context.Context, *apply.Executor) error

// runOnDirectory calls run with the results of applyTimeout and newNetwork.
func (a *application) runOnDirectory(command *cobra.Command, defaultTimeout time.Duration, run networkFunc) error {
	network, err := a.newNetwork()
	if err != nil {
		return err
	}
	ctx, cancel := a.applyTimeout(command, defaultTimeout)
	defer cancel()
	return run(ctx, network)
}

// runOnNetwork is runOnDirectory for a directory that must hold a network.
func (a *application) runOnNetwork(command *cobra.Command, defaultTimeout time.Duration, run networkFunc) error {
	return a.runOnDirectory(command, defaultTimeout, func(ctx context.Context, network *apply.Executor) error {
		if err := network.CheckExists(); err != nil {
			return err
		}
		return run(ctx, network)
	})
}

// reportProgress prints one line on standard error. It is safe for concurrent use.
func (a *application) reportProgress(format string, arguments ...any) {
	a.progressMutex.Lock()
	defer a.progressMutex.Unlock()
	if _, err := fmt.Fprintf(a.stderr, format+"\n", arguments...); errors.Is(err, syscall.EPIPE) && a.interrupt != nil {
		a.interrupt(err)
	}
}

// printResult prints document if --json is set, and otherwise text.
func (a *application) printResult(document any, text string) error {
	a.printedResult.Store(true)
	if !a.json {
		_, err := io.WriteString(a.stdout, text)
		return err
	}
	encoder := json.NewEncoder(a.stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}

// reportError prints err and returns its exit status. With --json, the error is the document
// unless the command has printed one.
func (a *application) reportError(command *cobra.Command, err error) int {
	status := exitFailed
	if exit, ok := errors.AsType[exitError](err); ok {
		status = exit.status
	} else if _, ok := errors.AsType[plan.OptionError](err); ok || !a.parsed {
		status = exitUsage
	}
	document := map[string]any{"exit_status": status}
	if errors.Is(err, client.ErrChainReplaced) {
		document["code"] = client.CodeChainReplaced
		if apiError, ok := errors.AsType[*client.Error](err); !ok || apiError.ResumeCursor == "" { // A cursor's error has its own advice.
			err = fmt.Errorf("%w; %s", err, chainReplacedAdvice)
		}
	}
	document["error"] = err.Error()
	a.reportProgress("%s: %v", command.CommandPath(), err)
	if status == exitUsage {
		a.reportProgress("Run '%s --help' for usage.", command.CommandPath())
	}
	if a.json && !a.printedResult.Load() {
		_ = a.printResult(document, "")
	}
	return status
}

// nodesResult is the document of a command that acts on nodes.
type nodesResult struct {
	Action string   `json:"action"`
	Nodes  []string `json:"nodes"`
	Error  string   `json:"error,omitempty"`
}

// runOnNodes opens the network, runs operate, and prints the names that it returns. It prints them
// after a partial failure too.
func (a *application) runOnNodes(command *cobra.Command, defaultTimeout time.Duration, operate func(context.Context, *apply.Executor) ([]string, error)) error {
	return a.runOnNetwork(command, defaultTimeout, func(ctx context.Context, network *apply.Executor) error {
		names, err := operate(ctx, network)
		return a.printNodes(command.Name(), names, err)
	})
}

func (a *application) printNodes(action string, names []string, err error) error {
	if err != nil && len(names) == 0 {
		return err
	}
	result := nodesResult{Action: action, Nodes: append([]string{}, names...)}
	text := fmt.Sprintf("%s: %s\n", result.Action, strings.Join(names, " "))
	if err != nil {
		result.Error, text = err.Error(), fmt.Sprintf("%s (not completed): %s\n", result.Action, strings.Join(names, " "))
	} else if len(names) == 0 {
		text = result.Action + ": no node needed it\n"
	}
	return errors.Join(err, a.printResult(result, text))
}

// getVerdictError returns the error with message whose exit status stands for verdict.
func getVerdictError(verdict finding.Verdict, message string) error {
	switch verdict {
	case finding.Fail:
		return errors.New(message)
	case finding.Unchecked:
		return newUncheckedError("%s", message)
	default:
		return nil
	}
}
