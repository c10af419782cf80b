// Package process is a process's access to its machine. It also starts detached processes, and finds them
// again from any other process.
//
// An Identity is a process ID plus the process's start time, so a signal never reaches another
// process that reuses the ID, after a reboot either.
package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

const unknownStartTime = "unknown"

// Identity names one process. The zero value names none.
type Identity struct {
	PID int `json:"pid"`
	// StartTime is opaque, and differs between any two processes with the same PID.
	StartTime string `json:"start_time"`
}

// State says whether a process exists and is scheduled.
type State int

// A zombie counts as Exited once all its threads are gone, and with them its sockets.
const (
	Exited State = iota
	Running
	Paused
	// Unknown means that the system gave no definite answer, for example for lack of descriptors.
	// The process may be running.
	Unknown
)

// OS is the operating system's Table.
type OS struct{}

// IdentifySelf implements Table. If the start time cannot be read, the Identity has state Unknown for
// as long as the PID is in use.
func (OS) IdentifySelf() Identity {
	startTime, _, err := inspectProcess(os.Getpid())
	if err != nil {
		startTime = unknownStartTime
	}
	return Identity{PID: os.Getpid(), StartTime: startTime}
}

// Inspect implements Table.
func (OS) Inspect(i Identity) (State, error) { return i.inspectWith(inspectProcess) }

func (i Identity) inspectWith(inspect func(pid int) (string, State, error)) (State, error) {
	if i.PID <= 0 || i.StartTime == "" {
		return Exited, nil
	}
	startTime, state, err := inspect(i.PID)
	switch {
	// ESRCH from the read means that the process ended during it. Another may have its PID by now.
	case errors.Is(err, syscall.ESRCH), err != nil && errors.Is(syscall.Kill(i.PID, 0), syscall.ESRCH):
		return Exited, nil
	case err != nil:
		return Unknown, fmt.Errorf("cannot tell whether process %d runs: %w", i.PID, err)
	case i.StartTime == unknownStartTime:
		return Unknown, fmt.Errorf("cannot tell whether process %d runs: its start time was not recorded", i.PID)
	case startTime != i.StartTime:
		return Exited, nil
	}
	return state, nil
}

// SendSignal implements Table.
func (o OS) SendSignal(i Identity, signal syscall.Signal) error {
	if state, err := o.Inspect(i); err != nil || state == Exited {
		return err
	}
	if err := syscall.Kill(i.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send signal %q to process %d: %w", signal, i.PID, err)
	}
	return nil
}

// GetExecutable implements Table.
func (OS) GetExecutable() (string, error) { return os.Executable() }

// GetVariable implements Table.
func (OS) GetVariable(name string) string { return os.Getenv(name) }

// NotifySignal implements Table.
func (OS) NotifySignal(received chan<- os.Signal, expected syscall.Signal) (stop func()) {
	signal.Notify(received, expected)
	return func() { signal.Stop(received) }
}

// RunProgram implements Table.
func (OS) RunProgram(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) error {
	child := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	child.Stdin, child.Stdout, child.Stderr = stdin, stdout, stderr
	return child.Run()
}

// gateScript runs its arguments only after a line arrives on standard input. If the parent dies
// first, the pipe closes and the shell exits. SIGHUP stays ignored until the program handles it.
const gateScript = `trap '' HUP; read -r line && exec "$@" </dev/null`

// Command describes a process for StartDetached.
type Command struct {
	// Arguments holds the program's path and its arguments.
	Arguments []string
	// Environment is added to the caller's.
	Environment []string
	// OutputPath is the file to which standard output and standard error are appended.
	OutputPath string
	// TimerSlack, if not 0, is how late Linux may end the process's sleeps and timeouts.
	TimerSlack time.Duration
}

// StartDetached implements Table.
func (OS) StartDetached(command Command, record func(Identity) error) error {
	output, err := os.OpenFile(command.OutputPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }() // The child has its own descriptor.
	child := exec.Command("/bin/sh", append([]string{"-c", gateScript, "sh"}, command.Arguments...)...)
	child.Dir = "/"
	child.Env = append(os.Environ(), command.Environment...)
	child.Stdout, child.Stderr = output, output
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	gate, err := child.StdinPipe()
	if err != nil {
		return err
	}
	if err := startWithTimerSlack(child, command.TimerSlack); err != nil {
		return fmt.Errorf("start %s: %w", command.Arguments[0], err)
	}
	startTime, _, err := inspectProcess(child.Process.Pid)
	if err == nil {
		err = record(Identity{PID: child.Process.Pid, StartTime: startTime})
	}
	if err == nil {
		_, err = io.WriteString(gate, "\n")
	}
	err = errors.Join(err, gate.Close())
	// This goroutine reaps the child, and ends with it. If the caller exits first, init reaps it.
	go func() { _ = child.Wait() }()
	return err
}
