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

const exitPollInterval = 10 * time.Millisecond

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
)

// IdentifySelf returns the Identity of the calling process.
func IdentifySelf() Identity {
	startTime, _ := inspectProcess(os.Getpid())
	return Identity{PID: os.Getpid(), StartTime: startTime}
}

// GetState returns the current state of the process.
func (i Identity) GetState() State {
	if i.PID <= 0 || i.StartTime == "" {
		return Exited
	}
	startTime, state := inspectProcess(i.PID)
	if startTime != i.StartTime {
		return Exited
	}
	return state
}

// SendSignal sends signal to the process. It does nothing if the process has exited.
func (i Identity) SendSignal(signal syscall.Signal) error {
	if i.GetState() == Exited {
		return nil
	}
	if err := syscall.Kill(i.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("send signal %q to process %d: %w", signal, i.PID, err)
	}
	return nil
}

// WaitForExit reports whether the process exits within timeout and before ctx ends.
func (i Identity) WaitForExit(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for i.GetState() != Exited {
		if !clock.Sleep(ctx, exitPollInterval) {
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
	startTime, _ := inspectProcess(child.Process.Pid)
	err = record(Identity{PID: child.Process.Pid, StartTime: startTime})
	if err == nil {
		_, err = io.WriteString(gate, "\n")
	}
	err = errors.Join(err, gate.Close())
	// This goroutine reaps the child, and ends with it. If the caller exits first, init reaps it.
	go func() { _ = child.Wait() }()
	return err
}
