package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"rowena.example/snownet/internal/operator/plan"
)

// CommandAction runs the user's own shell command, whose exit status is the step's verdict.
type CommandAction struct {
	Command string
	// directory holds the scenario file.
	directory string
}

func (a *CommandAction) newDecoder(d *fileDecoder, _ *Step) decoder {
	a.directory = d.directory
	return decodeText(&a.Command)
}

// getStepLogPath returns the file of the output of a step's process, relative to the output directory.
func getStepLogPath(step Step) string {
	return filepath.Join(logDirectoryName, fmt.Sprintf("step-%d.log", step.Index+1))
}

func (a *CommandAction) applyAction(ctx context.Context, r *rehearsal, step Step, _ uint64) (string, error) {
	environment, err := r.listCommandVariables(ctx)
	if err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, "/bin/sh", "-c", a.Command)
	command.Dir, command.Env = a.directory, append(os.Environ(), environment...)
	return "exit status 0", r.runProcess(ctx, step, command)
}

// runProcess runs command, which ctx cancels, with its output in the step's log.
func (r *rehearsal) runProcess(ctx context.Context, step Step, command *exec.Cmd) error {
	path := filepath.Join(r.outputDirectory, getStepLogPath(step))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	output, err := os.Create(path)
	if err != nil {
		return err
	}
	command.Stdout, command.Stderr = output, output
	// The command gets its own process group, so that the step can end whatever it has started.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if err = command.Run(); err != nil {
		err = errors.Join(context.Cause(ctx), fmt.Errorf("the command ended with %w", err))
	}
	return errors.Join(err, output.Close())
}

// listCommandVariables returns the environment variables that tell a command where the network is.
func (r *rehearsal) listCommandVariables(ctx context.Context) ([]string, error) {
	statuses, statusErr := r.network.GetStatus(ctx, plan.Selector{})
	executable, executableErr := os.Executable()
	directory, directoryErr := filepath.Abs(r.network.GetDirectory())
	if err := errors.Join(statusErr, executableErr, directoryErr); err != nil {
		return nil, err
	}
	var urls []string
	for _, status := range statuses.Nodes {
		if status.IsServing() {
			urls = append(urls, status.APIURL)
		}
	}
	return []string{"SNOWNET=" + executable, "SNOWNET_NETWORK_DIRECTORY=" + directory, "SNOWNET_API_URLS=" + strings.Join(urls, " ")}, nil
}
