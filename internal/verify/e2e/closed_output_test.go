package e2e

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHangupEndsTimedFault(t *testing.T) {
	network := startNetwork(t, 1)
	// Under nohup the command would inherit an ignored SIGHUP. A handled signal is reset to its default in a child.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	fault := network.startCommand("fault kill n0 --for 1h")
	network.waitUntil(func() error {
		if network.findNode("n0").PID != 0 {
			return errors.New("n0 still runs")
		}
		return nil
	})
	fault.sendSignal(syscall.SIGHUP).waitForExit()
	require.NotZero(t, network.findNode("n0").PID, "the process ID of n0")
}

func TestClosedOutputInterruptsCommandsWithCleanup(t *testing.T) {
	network := startNetwork(t, 1)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	defer func() { require.NoError(t, writer.Close()) }()
	for _, arguments := range [][]string{{"fault", "kill", "n0", "--for", "1h"}, {"status", "--watch"}} {
		command := exec.CommandContext(network.ctx, binaryPath, append(arguments, "--dir", network.directory)...)
		command.Stdout, command.Stderr = writer, writer
		_ = command.Run() // The exit status may report the failed write.
		require.True(t, command.ProcessState.Exited(), "%v: %s", arguments, command.ProcessState)
	}
	require.NotZero(t, network.findNode("n0").PID, "the process ID of n0")
}
