package dataloss

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

const (
	// remedyTimeout bounds each command, and each wait for the network.
	remedyTimeout = 2 * time.Minute
	pollInterval  = 200 * time.Millisecond
)

// nodeStatus is one node of `status --json`.
type nodeStatus struct {
	Name, Host, State, Health, Reason string
	PID                               int
	Archive                           bool
	APIURL                            string   `json:"api_url"`
	DataDirectory                     string   `json:"data_directory"`
	HostUnreachable                   bool     `json:"host_unreachable"`
	RecordMissing                     bool     `json:"record_missing"`
	ReplacedInstances                 []string `json:"replaced_instances"`
	Disk                              struct{ Reason string }
	Detail                            client.Status
}

func (n nodeStatus) isPresent() bool     { return n.State != "drained" }
func (n nodeStatus) isUnavailable() bool { return n.Disk.Reason != "" && n.Disk.Reason != "available" }
func (n nodeStatus) isArchive() bool     { return n.Archive || n.Detail.Archive }
func (n nodeStatus) isHealthy() bool {
	return n.State == "active" && n.Health == client.HealthServing && n.Detail.Voting
}

func (n nodeStatus) isReadable() bool {
	return !n.HostUnreachable && !n.RecordMissing && !n.isUnavailable() && n.DataDirectory != ""
}

// networkStatus is the output of `status --json`.
type networkStatus struct {
	Nodes          []nodeStatus
	Advice         string
	MissingHeights []client.HeightRange `json:"missing_heights"`
}

func filterNodes(nodes []nodeStatus, isIncluded func(nodeStatus) bool) []nodeStatus {
	return slices.DeleteFunc(slices.Clone(nodes), func(node nodeStatus) bool { return !isIncluded(node) })
}

func listNames(nodes []nodeStatus) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func joinNames(nodes []nodeStatus, separator string) string {
	return strings.Join(listNames(nodes), separator)
}

// agent is a host on loopback.
type agent struct {
	directory, address string
	// process is nil while the agent is stopped.
	process *exec.Cmd
}

// network is what one `up` or `restore` has created. Its directory holds the operator's, and those of the agents.
type network struct {
	directory string
	// agents is empty if the nodes are in the operator's directory.
	agents []*agent
	// archives names the archive nodes of the last status.
	archives []string
	// unmounted disks return when the faults end. oldDisks may return at any time, or never.
	unmounted, oldDisks []savedDisk
}

func (n *network) getOperatorDirectory() string { return filepath.Join(n.directory, "operator") }
func (n *network) getHostsPath() string         { return filepath.Join(n.directory, "hosts.txt") }

// commandResult is the end of one run of the binary.
type commandResult struct {
	isSuccess      bool
	stdout, stderr []byte
}

// executeCommand runs a command on the network, with --json. Spaces separate the arguments of line.
func (r *run) executeCommand(line string) commandResult {
	ctx, cancel := context.WithTimeout(r.ctx, remedyTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	process := exec.CommandContext(ctx, r.binaryPath, append(strings.Fields(line), "--dir", r.network.getOperatorDirectory(), "--json")...)
	process.Dir, process.Stdout, process.Stderr = r.directory, &stdout, &stderr
	err := process.Run()
	// Status 2 is bad usage or a panic, and -1 a signal.
	if status := process.ProcessState.ExitCode(); status == 2 || status < 0 {
		r.t.Fatalf("snownet %s: %v (context: %v)\n%s", line, err, ctx.Err(), &stderr)
	}
	return commandResult{err == nil, stdout.Bytes(), stderr.Bytes()}
}

// tryCommand adds a command that may fail to the transcript.
func (r *run) tryCommand(format string, values ...any) commandResult {
	const maxLoggedBytes = 1500
	line := fmt.Sprintf(format, values...)
	r.logf("snownet %s", line)
	result := r.executeCommand(line)
	if text := bytes.TrimSpace(result.stderr); !result.isSuccess || !strings.HasPrefix(line, "fault") && len(text) > 0 {
		r.logf("  succeeded: %t\n\t%s", result.isSuccess, bytes.ReplaceAll(text[max(0, len(text)-maxLoggedBytes):], []byte("\n"), []byte("\n\t")))
	}
	return result
}

// runCommand is tryCommand for a command that must succeed.
func (r *run) runCommand(format string, values ...any) commandResult {
	result := r.tryCommand(format, values...)
	if !result.isSuccess {
		r.t.Fatalf("%v: snownet %s failed:\n%s", errNoRemedy, fmt.Sprintf(format, values...), result.stderr)
	}
	return result
}

func decodeOutput[T any](r *run, result commandResult) (document T) {
	require.NoError(r.t, json.Unmarshal(result.stdout, &document), "%s", result.stderr)
	return document
}

// getStatus also tells the clients of the present nodes.
func (r *run) getStatus() networkStatus {
	result := r.executeCommand("status")
	status := decodeOutput[networkStatus](r, result)
	require.NotEmpty(r.t, status.Nodes, "%s", result.stderr)
	r.network.archives = listNames(filterNodes(status.Nodes, nodeStatus.isArchive))
	if r.clients != nil {
		r.clients.setNodes(filterNodes(status.Nodes, nodeStatus.isPresent))
	}
	return status
}

func (s networkStatus) String() string {
	text := fmt.Sprintf("missing heights %v, advice %q", s.MissingHeights, s.Advice)
	for _, node := range s.Nodes {
		text += fmt.Sprintf("\n\t%s: %s, %s (%s), voting %t, archive %t, height %d, epoch %d, history %v, warnings %q", node.Name, node.State, node.Health, node.Reason,
			node.Detail.Voting, node.isArchive(), node.Detail.AcceptedHeight, node.Detail.Position.Epoch, node.Detail.HistoryRanges, node.Detail.Warnings)
	}
	return text
}

// createNetwork replaces r.network by one that command creates. It has agents in three of four cases.
func (r *run) createNetwork(nodeCount int, command string) commandResult {
	r.counts["networks"]++
	name := fmt.Sprint("network", r.counts["networks"])
	r.network = &network{directory: filepath.Join(r.directory, name)}
	if hostCount := drawOne(r, 0, 3, nodeCount, nodeCount); hostCount > 0 {
		r.runCommand("init")
		var addresses []string
		for index := range hostCount {
			added := &agent{directory: filepath.Join(r.network.directory, fmt.Sprint("host", index)), address: "127.0.0.1:0"}
			r.network.agents = append(r.network.agents, added)
			r.startAgents()
			addresses = append(addresses, added.address)
		}
		require.NoError(r.t, os.WriteFile(r.network.getHostsPath(), []byte(strings.Join(addresses, "\n")), 0o600))
		command += " --hosts " + r.network.getHostsPath()
	}
	return r.runCommand("%s --nodes %d --archive %d --retention 4MiB", command, nodeCount, drawOne(r, 1, 2, 2))
}

// startAgents starts those that are stopped.
func (r *run) startAgents() {
	for _, host := range r.network.agents {
		if host.process != nil {
			continue
		}
		r.waitUntil(func() error { // An outgoing connection may have the port for a while.
			host.process = exec.Command(r.binaryPath, "agent", "--json", "--listen", host.address, "--dir", host.directory,
				"--credential", filepath.Join(r.network.getOperatorDirectory(), "credential.pem"))
			var stderr bytes.Buffer
			host.process.Stderr = &stderr
			stdout, err := host.process.StdoutPipe()
			require.NoError(r.t, err)
			require.NoError(r.t, host.process.Start())
			var listening struct{ Address string }
			if err := json.NewDecoder(stdout).Decode(&listening); err != nil {
				host.killAgent()
				return fmt.Errorf("start the agent of %s: %w: %s", host.directory, err, &stderr)
			}
			host.address = listening.Address
			return nil
		})
		r.logf("start the agent of %s at %s", filepath.Base(host.directory), host.address)
	}
}

func (a *agent) killAgent() {
	if a.process != nil {
		_ = a.process.Process.Kill() // It may have exited.
		_ = a.process.Wait()
		a.process = nil
	}
}

// stopNetwork ends every process of r.network.
func (r *run) stopNetwork() {
	for _, host := range r.network.agents {
		defer host.killAgent()
	}
	r.startAgents()
	// A node whose files a fault has removed was stopped first, which 'down' cannot know.
	if result := r.tryCommand("down"); !strings.Contains(string(result.stderr), "the hosts have no record of") {
		require.True(r.t, result.isSuccess, "%v: snownet down failed:\n%s", errNoRemedy, result.stderr)
	}
}

// cleanUpNetwork is stopNetwork for the end of the test, also after an interrupt.
func (r *run) cleanUpNetwork() {
	r.ctx = context.Background()
	defer r.stopNetwork()
	if r.t.Failed() {
		r.logf("status: %s", r.getStatus())
	}
}
