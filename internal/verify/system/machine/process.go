package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// KilledStatus is the exit status after SIGKILL or a power loss.
const KilledStatus = 128 + int(syscall.SIGKILL)

// ErrDead fails every call of a process that has exited. Its goroutines run until they notice, without any effect.
var ErrDead = errors.New("the calling process has exited")

// Command describes a new Process.
type Command struct {
	// Arguments holds the program's path and its arguments.
	Arguments []string
	// Variables have the form NAME=VALUE.
	Variables      []string
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// Process is one run of a Machine's Program. It implements process.Table.
//
// A paused process keeps its timers, but it receives nothing, and nothing that it sends leaves the machine.
type Process struct {
	Command
	Machine   *Machine
	Identity  process.Identity
	StartedAt time.Time

	interrupt context.CancelFunc
	exited    chan struct{}

	// The Machine's mutex guards the remaining fields.
	hasExited  bool
	exitStatus int
	// resumed is nil unless the process is paused. deferredCalls then holds its effects.
	resumed       chan struct{}
	deferredCalls []func()
	resources     map[io.Closer]bool
	// releasedLocks has the last lock on each path that the program has closed.
	releasedLocks map[string]io.Closer
	handlers      map[chan<- os.Signal]syscall.Signal
	crash         *scheduledCrash
}

// Start runs command in a new Process, which has already exited if the machine is off.
func (m *Machine) Start(command Command) *Process {
	started, run := m.createProcess(command)
	go run()
	return started
}

func (m *Machine) createProcess(command Command) (created *Process, run func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastPID++
	ctx, interrupt := context.WithCancel(context.Background())
	p := &Process{
		Command: command, Machine: m, Identity: process.Identity{PID: m.lastPID, StartTime: m.Name}, StartedAt: time.Now(),
		interrupt: interrupt, exited: make(chan struct{}), resources: map[io.Closer]bool{}, handlers: map[chan<- os.Signal]syscall.Signal{},
		releasedLocks: map[string]io.Closer{},
	}
	if m.processes = append(m.processes, p); m.isOff {
		p.terminate(KilledStatus)
	}
	return p, func() {
		if p.waitUntilScheduled() == nil {
			exitStatus := m.program(ctx, p)
			_ = p.waitUntilScheduled() // A paused process cannot exit by itself.
			_ = p.runLocked(func() error {
				p.terminate(exitStatus)
				return nil
			})
		}
	}
}

// GetEnvironment returns the machine as the process sees it.
func (p *Process) GetEnvironment() process.Environment {
	p.Machine.mutex.Lock()
	defer p.Machine.mutex.Unlock()
	return process.Environment{
		Table: p, Files: fileSystem{process: p}, Transport: sockets{p.Machine.host, p}, BootClock: p.Machine.bootClock, RootPrefix: p.Machine.Root,
	}
}

// runLocked calls run with the Machine's mutex held, or fails with ErrDead.
func (p *Process) runLocked(run func() error) error {
	p.Machine.mutex.Lock()
	defer p.Machine.mutex.Unlock()
	if p.hasExited {
		return ErrDead
	}
	return run()
}

// terminate releases the process's locks, sockets and files. The caller holds the mutex.
func (p *Process) terminate(exitStatus int) {
	p.hasExited, p.exitStatus, p.deferredCalls = true, exitStatus, nil
	p.Machine.processes = slices.DeleteFunc(p.Machine.processes, func(other *Process) bool { return other == p })
	for resource := range p.resources {
		_ = resource.Close() // The kernel reports no failure either.
	}
	p.resume()
	p.interrupt()
	close(p.exited)
}

func (p *Process) resume() {
	if p.resumed == nil {
		return
	}
	for _, call := range p.deferredCalls {
		call()
	}
	close(p.resumed)
	p.resumed, p.deferredCalls = nil, nil
}

// waitUntilScheduled returns once the process is not paused, or fails with ErrDead.
func (p *Process) waitUntilScheduled() error {
	for {
		var resumed chan struct{}
		err := p.runLocked(func() error {
			resumed = p.resumed
			return nil
		})
		if resumed == nil {
			return err
		}
		<-resumed
	}
}

// Exited is closed once the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Wait returns the exit status.
func (p *Process) Wait() int {
	<-p.exited
	return p.exitStatus
}

// GetState returns the state that another process would see.
func (p *Process) GetState() process.State {
	p.Machine.mutex.Lock()
	defer p.Machine.mutex.Unlock()
	return p.getState()
}

func (p *Process) getState() process.State {
	if p.hasExited {
		return process.Exited
	} else if p.resumed != nil {
		return process.Paused
	}
	return process.Running
}

// Signal delivers signal, unless the process has exited.
func (p *Process) Signal(signal syscall.Signal) {
	_ = p.runLocked(func() error {
		p.deliverSignal(signal)
		return nil
	})
}

func (p *Process) deliverSignal(signal syscall.Signal) {
	switch {
	case signal == syscall.SIGKILL:
		p.terminate(KilledStatus)
	case signal == syscall.SIGCONT:
		p.resume()
	case signal == syscall.SIGSTOP && p.resumed == nil:
		p.resumed = make(chan struct{})
	case p.resumed != nil:
		if signal != syscall.SIGSTOP {
			p.deferredCalls = append(p.deferredCalls, func() { p.handleSignal(signal) })
		}
	default:
		p.handleSignal(signal)
	}
}

func (p *Process) handleSignal(signal syscall.Signal) {
	if signal == syscall.SIGINT || signal == syscall.SIGTERM {
		p.interrupt()
	}
	for received, expected := range p.handlers {
		if expected == signal {
			select {
			case received <- signal:
			default:
			}
		}
	}
}

// IdentifySelf implements process.Table.
func (p *Process) IdentifySelf() process.Identity { return p.Identity }

// GetExecutable implements process.Table.
func (p *Process) GetExecutable() (string, error) { return p.Arguments[0], nil }

// GetVariable implements process.Table.
func (p *Process) GetVariable(name string) string {
	for _, variable := range p.Variables {
		if value, isFound := strings.CutPrefix(variable, name+"="); isFound {
			return value
		}
	}
	return ""
}

// NotifySignal implements process.Table.
func (p *Process) NotifySignal(received chan<- os.Signal, expected syscall.Signal) (stop func()) {
	p.Machine.mutex.Lock()
	defer p.Machine.mutex.Unlock()
	p.handlers[received] = expected
	return func() {
		p.Machine.mutex.Lock()
		defer p.Machine.mutex.Unlock()
		delete(p.handlers, received)
	}
}

// useProcess calls use with the process of identity, unless that has exited.
func (p *Process) useProcess(identity process.Identity, use func(*Process)) error {
	return p.runLocked(func() error {
		if index := slices.IndexFunc(p.Machine.processes, func(other *Process) bool { return other.Identity == identity }); index >= 0 {
			use(p.Machine.processes[index])
		}
		return nil
	})
}

// Inspect implements process.Table.
func (p *Process) Inspect(identity process.Identity) (state process.State, err error) {
	if err := p.useProcess(identity, func(target *Process) { state = target.getState() }); err != nil {
		return process.Unknown, err
	}
	return state, nil
}

// SendSignal implements process.Table.
func (p *Process) SendSignal(identity process.Identity, signal syscall.Signal) error {
	if err := p.waitUntilScheduled(); err != nil {
		return err
	}
	return p.useProcess(identity, func(target *Process) { target.deliverSignal(signal) })
}

// StartDetached implements process.Table.
func (p *Process) StartDetached(command process.Command, record func(process.Identity) error) error {
	if err := p.waitUntilScheduled(); err != nil {
		return err
	}
	if err := statefile.WriteUnsynced(fileSystem{process: p}, command.OutputPath, nil); err != nil {
		return err
	}
	output := &outputFile{path: command.OutputPath}
	child, run := p.Machine.createProcess(Command{Arguments: command.Arguments, Variables: command.Environment, Stdout: output, Stderr: output})
	output.process = child
	if err := errors.Join(record(child.Identity), p.waitUntilScheduled()); err != nil {
		child.Signal(syscall.SIGKILL)
		return err
	}
	go run()
	return nil
}

// outputFile appends to the output of a detached process.
type outputFile struct {
	process *Process
	path    string
}

func (o *outputFile) Write(data []byte) (int, error) {
	file, err := fileSystem{process: o.process}.Open(o.path, vfs.ReadWrite)
	if err != nil {
		return 0, err
	}
	size, sizeErr := file.GetSize()
	count, err := file.WriteAt(data, size)
	return count, errors.Join(sizeErr, err, file.Close())
}

// RunProgram implements process.Table.
func (p *Process) RunProgram(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) error {
	if err := p.waitUntilScheduled(); err != nil {
		return err
	}
	child, run := p.Machine.createProcess(Command{Arguments: arguments, Stdin: stdin, Stdout: stdout, Stderr: stderr})
	defer context.AfterFunc(ctx, func() { child.Signal(syscall.SIGKILL) })()
	if run(); child.Wait() != 0 { // run returns only after the last write to stdout and stderr.
		return exitError(child.Wait())
	}
	return nil
}

type exitError int

func (e exitError) Error() string { return fmt.Sprint("exit status ", int(e)) }

func (e exitError) ExitCode() int { return int(e) }
