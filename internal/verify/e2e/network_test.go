package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	accountCount   = 1000
	openingBalance = 1_000_000_000
	// shortSchedule makes snapshots and roster changes take seconds.
	shortSchedule = "--depth 8 --snapshot-interval 24"
)

// nodeStatus is one node of `status --json`.
type nodeStatus struct {
	Name           string        `json:"name"`
	PID            int           `json:"pid"`
	APIURL         string        `json:"api_url"`
	PeerAddress    string        `json:"peer_address"`
	DataDirectory  string        `json:"data_directory"`
	Health         string        `json:"health"`
	Reason         string        `json:"reason"`
	AcceptedHeight uint64        `json:"accepted_height"`
	Detail         client.Status `json:"detail"`
}

// testNetwork is a network in a temporary directory, operated through the binary.
type testNetwork struct {
	t         *testing.T
	ctx       context.Context
	directory string
	clients   map[string]*client.Client
	// httpClient is set for an API with TLS.
	httpClient *http.Client
}

// newNetwork returns a network that does not exist yet. The end of the test stops it.
func newNetwork(t *testing.T) *testNetwork {
	n := &testNetwork{t: t, ctx: newTestContext(t), directory: filepath.Join(t.TempDir(), "network"), clients: map[string]*client.Client{}}
	t.Cleanup(n.stopNetwork)
	return n
}

// startNetwork makes the test parallel, and returns a serving network.
func startNetwork(t *testing.T, nodeCount int, flags ...string) *testNetwork {
	t.Helper()
	t.Parallel()
	n := newNetwork(t)
	n.runCommand("up --nodes %d --accounts %d %s", nodeCount, accountCount, strings.Join(flags, " "))
	return n
}

func (n *testNetwork) exists() bool {
	return statefile.Exists(filepath.Join(n.directory, "network.json"))
}

func (n *testNetwork) stopNetwork() {
	n.ctx = context.Background()
	if !n.exists() {
		return
	}
	if n.t.Failed() {
		for _, line := range []string{"status --all", "logs --all --lines 25"} {
			output, _ := exec.Command(binaryPath, append(strings.Fields(line), "--dir", n.directory)...).CombinedOutput()
			n.t.Logf("snownet %s\n%s", line, output)
		}
	}
	n.runCommand("down")
	if processes := n.listProcesses(); len(processes) > 0 {
		n.t.Errorf("processes are left after down: %q", processes)
	}
}

func (n *testNetwork) listProcesses() []string { return listProcesses(n.t, n.directory) }

// listProcesses returns the command line of each process that names a file in directory.
func listProcesses(t *testing.T, directory string) []string {
	output, err := exec.Command("ps", "-A", "-ww", "-o", "pid=,args=").Output()
	if errors.Is(err, exec.ErrNotFound) {
		paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		for _, path := range paths {
			arguments, _ := os.ReadFile(path) // The process may have exited.
			output = fmt.Appendf(output, "%s %s\n", path, arguments)
		}
	} else {
		require.NoError(t, err)
	}
	return slices.DeleteFunc(strings.Split(string(output), "\n"), func(line string) bool { return !strings.Contains(line, directory+"/") })
}

// startCommand starts a command on the network, with --json. Spaces in format separate arguments.
func (n *testNetwork) startCommand(format string, values ...any) *command {
	n.t.Helper()
	return startCommand(n.ctx, n.t, append(strings.Fields(fmt.Sprintf(format, values...)), "--dir", n.directory, "--json")...)
}

// runCommand is startCommand for a command that must succeed.
func (n *testNetwork) runCommand(format string, values ...any) *command {
	n.t.Helper()
	return n.startCommand(format, values...).expectExit(0)
}

func (n *testNetwork) listNodes() []nodeStatus {
	n.t.Helper()
	return decodeOutput[struct{ Nodes []nodeStatus }](n.runCommand("status")).Nodes
}

func (n *testNetwork) findNode(name string) nodeStatus {
	n.t.Helper()
	return decodeOutput[struct{ Nodes []nodeStatus }](n.runCommand("status %s", name)).Nodes[0]
}

func (n *testNetwork) getClient(name string) *client.Client {
	n.t.Helper()
	if n.clients[name] == nil {
		if n.clients[name] = client.New(n.findNode(name).APIURL); n.httpClient != nil {
			n.clients[name] = n.clients[name].WithHTTPClient(n.httpClient)
		}
	}
	return n.clients[name]
}

// waitUntil polls check until it returns nil, and otherwise fails the test with its last error.
func (n *testNetwork) waitUntil(check func() error) {
	n.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) || n.ctx.Err() != nil {
			n.t.Fatalf("timeout: %v", err)
		}
	}
}

// waitForStatus waits until the status of each of the space-separated nodes satisfies isExpected.
// It returns the status of the last one.
func (n *testNetwork) waitForStatus(names, expectation string, isExpected func(client.Status) bool) (status client.Status) {
	n.t.Helper()
	for name := range strings.FieldsSeq(names) {
		n.waitUntil(func() (err error) {
			ctx, cancel := context.WithTimeout(n.ctx, waitTimeout)
			defer cancel()
			if status, err = n.getClient(name).GetStatus(ctx); err == nil && !isExpected(status) {
				err = fmt.Errorf("expected %s to %s, got %+v", name, expectation, status)
			}
			return err
		})
	}
	return status
}

func (n *testNetwork) getStatus(name string) client.Status {
	n.t.Helper()
	return n.waitForStatus(name, "answer", func(client.Status) bool { return true })
}

func (n *testNetwork) waitForHealth(names, health string) client.Status {
	n.t.Helper()
	return n.waitForStatus(names, "be "+health, func(status client.Status) bool { return status.Health == health })
}

func (n *testNetwork) waitForVoters(names string) client.Status {
	n.t.Helper()
	return n.waitForStatus(names, "vote and serve", func(status client.Status) bool { return status.Health == client.HealthServing && status.Voting })
}

// waitForBlocks waits until a node has accepted blockCount more blocks.
func (n *testNetwork) waitForBlocks(name string, blockCount uint64) client.Status {
	n.t.Helper()
	height := n.getStatus(name).AcceptedHeight + blockCount
	return n.waitForStatus(name, fmt.Sprint("reach height ", height), func(status client.Status) bool { return status.AcceptedHeight >= height })
}

// killProcesses sends SIGKILL to every validator, without the launcher's knowledge.
func (n *testNetwork) killProcesses() {
	n.t.Helper()
	for _, node := range n.listNodes() {
		if node.PID > 0 {
			require.NoError(n.t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	n.waitUntil(func() error {
		if processes := n.listProcesses(); len(processes) > 0 {
			return fmt.Errorf("processes still run: %q", processes)
		}
		return nil
	})
}

// formatNames returns "n0 n1 ..." for the indexes from first up to but excluding end.
func formatNames(first, end int) string {
	var names []string
	for index := first; index < end; index++ {
		names = append(names, fmt.Sprint("n", index))
	}
	return strings.Join(names, " ")
}
