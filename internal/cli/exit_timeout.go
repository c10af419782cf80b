package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/platform/cleanup"
)

const (
	// exitTimeout is how long a command may run, outside a cleanup, after a signal or --timeout.
	exitTimeout         = 10 * time.Second
	cleanupPollInterval = 100 * time.Millisecond
	// exitReportTimeout bounds the report of an abandoned command, whose output may be what blocks it.
	exitReportTimeout = time.Second
)

// verdictCommands exit with exitUnchecked if they do not finish, because exitFailed would claim a violation.
var verdictCommands = []string{"audit", "check", "reconcile"}

// runAbandonable returns the exit status of run, or abandons it exitTimeout after a signal or --timeout. No context ends
// a call on a FIFO without a peer, a full pipe or a hung disk, and exiting is as safe as a crash.
func (a *application) runAbandonable(ctx context.Context, command *cobra.Command, run func(context.Context) int) int {
	runCtx, cleanups := cleanup.AttachTracker(ctx)
	exitStatuses := make(chan int, 2)
	a.parsedTimeouts = make(chan time.Duration, 1)
	go func() { exitStatuses <- run(runCtx) }()

	var cause error
	var expirations <-chan time.Time
	for timeout := time.Duration(0); cause == nil; {
		select {
		case exitStatus := <-exitStatuses:
			return exitStatus
		case timeout = <-a.parsedTimeouts:
			expirations = time.After(timeout)
		case <-expirations:
			cause = newTimeoutError(timeout)
		case <-ctx.Done():
			cause = context.Cause(ctx)
		}
	}
	// Counting polls instead of reading the clock gives a suspended process its whole exitTimeout.
	for waited := time.Duration(0); waited < exitTimeout; {
		select {
		case exitStatus := <-exitStatuses:
			return exitStatus
		case <-time.After(cleanupPollInterval):
		}
		if waited += cleanupPollInterval; cleanups.IsRunning() {
			waited = 0
		}
	}
	failure := exitError{fmt.Errorf("%w, and the command has not stopped after %s; check whether a file, a pipe or a lock blocks it", cause, exitTimeout), exitFailed}
	if slices.Contains(verdictCommands, command.Name()) {
		failure.status = exitUnchecked
	}
	go func() { exitStatuses <- a.reportError(command, failure) }()
	select {
	case exitStatus := <-exitStatuses:
		return exitStatus
	case <-time.After(exitReportTimeout):
		return failure.status
	}
}

func newTimeoutError(timeout time.Duration) error { return fmt.Errorf("--timeout %s expired", timeout) }
