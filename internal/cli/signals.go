package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/platform/process"
)

// watchOutputSignals keeps a closed terminal or pipe from ending the process before command has cleaned up.
// SIGHUP interrupts it like Ctrl-C, unless nohup ignores that signal or it is a node's request to reload.
// SIGPIPE cannot: a write to a closed socket raises it too. So reportProgress interrupts the command instead.
func watchOutputSignals(ctx context.Context, processes process.Table, command *cobra.Command) (context.Context, context.CancelFunc) {
	stopBrokenPipes := processes.NotifySignal(make(chan os.Signal, 1), syscall.SIGPIPE)
	if command.Name() == "node" || signal.Ignored(syscall.SIGHUP) {
		return ctx, stopBrokenPipes
	}
	hangups := make(chan os.Signal, 1)
	stopHangups := processes.NotifySignal(hangups, syscall.SIGHUP)
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case received := <-hangups:
			cancel(fmt.Errorf("%s signal received", received))
		case <-ctx.Done():
		}
	}()
	return ctx, func() {
		cancel(nil)
		stopHangups()
		stopBrokenPipes()
	}
}
