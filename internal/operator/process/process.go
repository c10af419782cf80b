// Package process starts detached processes and finds them again from any other process.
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
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	minPollInterval  = time.Millisecond
	maxPollInterval  = 10 * time.Millisecond
	pauseTimeout     = time.Second
	unknownStartTime = "unknown"
)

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

// IdentifySelf returns the Identity of the calling process. If its start time cannot be read, the
// Identity has state Unknown for as long as the PID is in use.
func IdentifySelf() Identity {
	startTime, _, err := inspectProcess(os.Getpid())
	if err != nil {
		startTime = unknownStartTime
	}
	return Identity{PID: os.Getpid(), StartTime: startTime}
}

// GetState returns the current state of the process.
func (i Identity) GetState() State {
	state, _ := i.Inspect()
	return state
}

// Inspect returns the current state of the process, and the cause if that is Unknown.
func (i Identity) Inspect() (State, error) { return i.inspectWith(inspectProcess) }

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

// SendSignal sends signal to the process. It does nothing if the process has exited, and fails if
// its state is Unknown.
func (i Identity) SendSignal(signal syscall.Signal) error {
	if state, err := i.Inspect(); err != nil || state == Exited {
		return err
	}
	if err := syscall.Kill(i.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send signal %q to process %d: %w", signal, i.PID, err)
	}
	return nil
}

// Pause sends SIGSTOP, and waits up to pauseTimeout until GetState shows its effect.
func (i Identity) Pause(ctx context.Context) error {
	if err := i.SendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	i.waitForState(ctx, pauseTimeout, func(state State) bool { return state != Running })
	return nil
}

// WaitForExit reports whether the process exits within timeout and before ctx ends.
func (i Identity) WaitForExit(ctx context.Context, timeout time.Duration) bool {
	return i.waitForState(ctx, timeout, func(state State) bool { return state == Exited })
}

// waitForState reports whether isExpected holds within timeout and before ctx ends.
func (i Identity) waitForState(ctx context.Context, timeout time.Duration, isExpected func(State) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for interval := minPollInterval; !isExpected(i.GetState()); interval = min(2*interval, maxPollInterval) {
		if !clock.Sleep(ctx, interval) {
			return false
		}
	}
	return true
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
	// Output receives standard output and standard error.
	Output *os.File
	// TimerSlack, if not 0, is how late Linux may end the process's sleeps and timeouts.
	TimerSlack time.Duration
}

// StartDetached starts command in its own session, where it outlives the caller. The program runs
// only after record has stored its Identity, so killing the caller never leaves an unrecorded process.
func StartDetached(command Command, record func(Identity) error) error {
	child := exec.Command("/bin/sh", append([]string{"-c", gateScript, "sh"}, command.Arguments...)...)
	child.Dir = "/"
	child.Env = append(os.Environ(), command.Environment...)
	child.Stdout, child.Stderr = command.Output, command.Output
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
