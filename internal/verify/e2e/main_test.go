package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	// The import makes `go test` discard its cached result when the binary's sources change.
	_ "rowena.example/snownet/internal/cli"
)

const (
	// waitTimeout bounds each wait for a condition, and commandTimeout each command.
	waitTimeout    = 60 * time.Second
	commandTimeout = 3 * time.Minute
	// cleanupTime is reserved before the deadline of `go test`, whose panic would leave validators running.
	cleanupTime  = 40 * time.Second
	pollInterval = 50 * time.Millisecond
)

var (
	binaryPath string
	// suiteContext ends on an interrupt, so that the tests still stop their networks.
	suiteContext context.Context
)

// minParallelCount is the lowest default of -parallel. The tests mostly wait for their validators,
// so two at a time would leave two cores idle.
const minParallelCount = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(minParallelCount, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	if flag.Parse(); testing.Short() {
		return
	}
	os.Exit(runSuite(m))
}

func runSuite(m *testing.M) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "snownet-e2e-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer func() { _ = os.RemoveAll(directory) }()
	suiteContext, binaryPath = ctx, filepath.Join(directory, "snownet")
	if output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", binaryPath, "rowena.example/snownet/cmd/snownet").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build the binary: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

func newTestContext(t *testing.T) context.Context {
	deadline, ok := t.Deadline()
	if !ok {
		deadline = time.Now().Add(time.Hour)
	}
	ctx, cancel := context.WithDeadline(suiteContext, deadline.Add(-min(cleanupTime, time.Until(deadline)/4)))
	t.Cleanup(cancel)
	return ctx
}

// lockedBuffer is output that a test reads while the command writes it.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// command is one run of the binary.
type command struct {
	t              *testing.T
	process        *exec.Cmd
	stdout, stderr lockedBuffer
	exited         chan struct{}
}

// startCommand starts the binary. The end of ctx or of the test kills it.
func startCommand(ctx context.Context, t *testing.T, arguments ...string) *command {
	t.Helper()
	return startProgram(ctx, t, binaryPath, arguments...)
}

// startProgram is startCommand for the binary at programPath.
func startProgram(ctx context.Context, t *testing.T, programPath string, arguments ...string) *command {
	t.Helper()
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	c := &command{t: t, process: exec.CommandContext(ctx, programPath, arguments...), exited: make(chan struct{})}
	c.process.Stdout, c.process.Stderr = &c.stdout, &c.stderr
	if err := c.process.Start(); err != nil {
		cancel()
		t.Fatalf("start %q: %v", arguments, err)
	}
	go func() {
		defer close(c.exited)
		defer cancel()
		_ = c.process.Wait() // The tests read ProcessState.
	}()
	t.Cleanup(func() {
		cancel()
		<-c.exited
	})
	return c
}

func (c *command) sendSignal(signal syscall.Signal) *command {
	c.t.Helper()
	if err := c.process.Process.Signal(signal); err != nil {
		c.t.Fatalf("send %v: %v\n%s", signal, err, c.formatOutput())
	}
	return c
}

func (c *command) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (c *command) waitForExit() int {
	<-c.exited
	return c.process.ProcessState.ExitCode()
}

func (c *command) formatOutput() string {
	const maxBytes = 4000
	stderr := c.stderr.String()
	return fmt.Sprintf("snownet %s\nstdout: %.*s\nstderr: %s", strings.Join(c.process.Args[1:], " "), maxBytes, c.stdout.String(), stderr[max(0, len(stderr)-maxBytes):])
}

// expectExit waits for the command, and checks its exit status and that its standard error holds each text.
func (c *command) expectExit(expected int, texts ...string) *command {
	c.t.Helper()
	if status := c.waitForExit(); status != expected {
		c.t.Fatalf("exit status %d, expected %d: %s", status, expected, c.formatOutput())
	}
	for _, text := range texts {
		if !strings.Contains(c.stderr.String(), text) {
			c.t.Fatalf("expected %q on standard error: %s", text, c.formatOutput())
		}
	}
	return c
}

// decodeOutput waits for the command, and decodes its one JSON document.
func decodeOutput[T any](c *command) (document T) {
	c.t.Helper()
	c.waitForExit()
	if err := json.Unmarshal([]byte(c.stdout.String()), &document); err != nil {
		c.t.Fatalf("decode the output: %v: %s", err, c.formatOutput())
	}
	return document
}
