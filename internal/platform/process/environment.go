package process

import (
	"cmp"
	"context"
	"io"
	"os"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/transport"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	minPollInterval = time.Millisecond
	maxPollInterval = 10 * time.Millisecond
	pauseTimeout    = time.Second
)

// Table is the processes of a machine, as one of them sees them. It is safe for concurrent use.
type Table interface {
	IdentifySelf() Identity
	// GetExecutable returns the path of the calling process's program.
	GetExecutable() (string, error)
	// GetVariable returns an environment variable of the calling process, or "".
	GetVariable(name string) string
	// NotifySignal sends each expected signal of the calling process to received, without blocking, until stop.
	NotifySignal(received chan<- os.Signal, expected syscall.Signal) (stop func())
	// Inspect returns the current state of a process, and the cause if that is Unknown.
	Inspect(Identity) (State, error)
	// SendSignal does nothing if the process has exited, and fails if its state is Unknown.
	SendSignal(Identity, syscall.Signal) error
	// StartDetached starts command in its own session, where it outlives the caller. The program runs
	// only after record has stored its Identity, so killing the caller never leaves an unrecorded process.
	StartDetached(command Command, record func(Identity) error) error
	// RunProgram runs the program arguments[0] to its end, or kills it when ctx ends. The error for an exit status
	// other than 0 is an ExitError.
	RunProgram(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) error
}

// ExitError reports a program's exit status.
type ExitError interface {
	error
	ExitCode() int
}

// Environment is everything by which a process affects its machine or others. A test replaces it to run
// many machines in one process. Files are still read from the operating system, and the time from package time.
type Environment struct {
	Table
	Files     vfs.FileSystem
	Transport transport.Host
	BootClock clock.BootClock
	// RootPrefix precedes the paths that all programs of a machine share, such as /tmp.
	RootPrefix string
}

// ApplyDefaults returns e with the operating system in each unset field.
func (e Environment) ApplyDefaults() Environment {
	e.Table, e.Files, e.Transport = cmp.Or[Table](e.Table, OS{}), cmp.Or[vfs.FileSystem](e.Files, vfs.OS{}), cmp.Or[transport.Host](e.Transport, transport.OS{})
	return e
}

// HasExited is false if the state of the process is Unknown.
func (e Environment) HasExited(target Identity) bool { return e.GetState(target) == Exited }

// GetState is Inspect without the cause.
func (e Environment) GetState(target Identity) State {
	state, _ := e.Inspect(target)
	return state
}

// Pause sends SIGSTOP, and waits up to pauseTimeout until GetState shows its effect.
func (e Environment) Pause(ctx context.Context, target Identity) error {
	if err := e.SendSignal(target, syscall.SIGSTOP); err != nil {
		return err
	}
	waitUntil(ctx, pauseTimeout, func() bool { return e.GetState(target) != Running })
	return nil
}

// WaitForExit reports whether the process exits within timeout and before ctx ends.
func (e Environment) WaitForExit(ctx context.Context, target Identity, timeout time.Duration) bool {
	return waitUntil(ctx, timeout, func() bool { return e.HasExited(target) })
}

func waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for interval := minPollInterval; !isDone(); interval = min(2*interval, maxPollInterval) {
		if !clock.Sleep(ctx, interval) {
			return false
		}
	}
	return true
}
