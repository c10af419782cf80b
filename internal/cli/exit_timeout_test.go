package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/cleanup"
)

func TestCommandEndsAlthoughItsInputIsAFIFOWithoutAWriter(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(ctx, executable, "compare", path, path, "--timeout", "1ms", "--json")
	output, _ := command.Output() // The exit status is checked below.
	require.Equal(t, exitFailed, command.ProcessState.ExitCode())
	require.Contains(t, string(output), `"error": "--timeout 1ms expired, and the command has not stopped`)
}

func TestBlockedCommandIsAbandonedOutsideItsCleanup(t *testing.T) {
	for name, testCase := range map[string]struct {
		commandName            string
		timeout, cleanupLength time.Duration
		isOutputBlocked        bool
		expectedStatus         int
		expectedLength         time.Duration
	}{
		"signal":         {commandName: "up", expectedStatus: exitFailed, expectedLength: time.Hour + exitTimeout},
		"timeout":        {commandName: "up", timeout: time.Minute, expectedStatus: exitFailed, expectedLength: time.Minute + exitTimeout},
		"verdict":        {commandName: "audit", expectedStatus: exitUnchecked, expectedLength: time.Hour + exitTimeout},
		"cleanup":        {commandName: "up", cleanupLength: time.Hour + time.Minute + time.Millisecond, expectedStatus: exitFailed, expectedLength: time.Hour + time.Minute + exitTimeout},
		"blocked output": {commandName: "up", isOutputBlocked: true, expectedStatus: exitFailed, expectedLength: time.Hour + exitTimeout + exitReportTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var stderr bytes.Buffer
			app, startedAt := &application{stderr: &stderr}, time.Now()
			reader, blockedWriter := io.Pipe()
			defer func() { require.NoError(t, reader.Close()) }()
			if testCase.isOutputBlocked {
				app.stderr = blockedWriter
			}
			exitStatus := app.runAbandonable(ctx, &cobra.Command{Use: testCase.commandName}, func(ctx context.Context) int {
				if testCase.timeout > 0 {
					app.parsedTimeouts <- testCase.timeout
				}
				endCleanup := cleanup.Begin(ctx)
				time.Sleep(testCase.cleanupLength)
				endCleanup()
				<-t.Context().Done()
				return 0
			})
			require.Equal(t, testCase.expectedStatus, exitStatus, name)
			require.Equal(t, testCase.expectedLength, time.Since(startedAt), name)
			if !testCase.isOutputBlocked {
				require.Contains(t, stderr.String(), "has not stopped", name)
			}
		})
	}
}
