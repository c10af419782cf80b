package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// watchOutputSignals keeps a closed terminal or pipe from ending the process before command has cleaned up.
// SIGHUP interrupts it like Ctrl-C, unless nohup ignores that signal or it is a node's request to reload.
// SIGPIPE cannot: a write to a closed socket raises it too. So reportProgress interrupts the command instead.
func watchOutputSignals(ctx context.Context, command *cobra.Command) (context.Context, context.CancelFunc) {
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	stopHangups := func() {}
	if command.Name() != "node" && !signal.Ignored(syscall.SIGHUP) {
		ctx, stopHangups = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	return ctx, func() {
		stopHangups()
		signal.Stop(brokenPipes)
	}
}
