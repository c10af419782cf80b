package system

import (
	"bytes"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/cli"
	"rowena.example/snownet/internal/platform/process"
)

// argumentsByCommand has each command that calls the agents or the nodes of a network. FILE stands for a new path, and KEY for a public key.
var argumentsByCommand = map[string]string{
	"account open": "--from 50 --public-key KEY --amount 1", "account set-key": "51 --public-key KEY", "acknowledge": "", "add": "",
	"adopt-history": "n1 1-2", "attach": "SECRETS --dir FILE", "audit": "", "backup": "FILE", "balance": "1", "benchmark": "", "check": "", "churn": "--rate 0.1",
	"credential issue": "--name reader --role viewer --output FILE", "credential list": "", "credential revoke": "guest", "credential rotate": "", "credential sync": "",
	"disable-archives": "", "discard": "1-2", "down": "", "drain": "n1", "explain": "--heights 1-2",
	"fault heal": "--all", "fault kill": "n1 --for 1m", "fault partition": "n1 --for 1m", "fault pause": "n1 --for 1m", "fault resume": "n1",
	"fault slow": "n1 --delay 10ms --for 1m", "fault start": "n1", "fault wipe": "n1 --for 1m", "host list": "", "host remove": "HOST",
	"keys export": "50", "ledger export": "FILE", "logs": "n1 --follow", "profile": "n1 --heap --output FILE", "recover": "--yes",
	"release list": "", "release remove": "unused", "replay": "--rate 10", "restart": "n1", "rules": "", "rules activate": "2", "snapshot save": "FILE",
	"statement": "1 --follow", "status": "--watch", "transfer": "--from 52 --to 53 --amount 1", "up": "",
}

// endlessCommands run until they are interrupted, with the arguments of argumentsByCommand.
var endlessCommands = []string{"churn", "logs", "statement", "status"}

const usageExitStatus = 2

// unmeasuredCommands gives the reason why a command is not in argumentsByCommand.
var unmeasuredCommands = map[string]string{
	"agent": "is a server", "dashboard": "is a server", "node": "is a server",
	"demo": "creates its network", "generate": "creates its network", "restore": "creates its network", "run": "creates its network",
	"reconcile": "needs the results of a trace", "release push": "needs a signed binary",
	"compare": "is local", "init": "is local", "keys generate": "is local", "migrate": "is local", "params": "is local", "release add": "is local",
	"release keygen": "is local", "sim load": "is local", "sim measure": "is local", "trace import": "is local", "version": "is local",
}

// listLeafCommands returns the commands without subcommands below path, from the shell completion.
func listLeafCommands(t *testing.T, path []string) (names []string) {
	var output bytes.Buffer
	require.Zero(t, cli.Execute(t.Context(), slices.Concat([]string{"__complete"}, path, []string{""}), nil, &output, io.Discard))
	for line := range strings.Lines(output.String()) {
		if name, _, isCommand := strings.Cut(line, "\t"); isCommand && !strings.HasPrefix(name, "-") && name != "help" && name != "completion" {
			names = append(names, listLeafCommands(t, append(slices.Clip(path), name))...)
		}
	}
	if len(names) == 0 {
		return []string{strings.Join(path, " ")}
	}
	return names
}

func TestEveryCommandIsInTheTableOfTimeouts(t *testing.T) {
	names := listLeafCommands(t, nil)
	require.Contains(t, names, "fault heal")
	for _, name := range names {
		_, isMeasured := argumentsByCommand[name]
		require.True(t, isMeasured || unmeasuredCommands[name] != "", "add %q to argumentsByCommand", name)
	}
}

func TestCommandsEndAlthoughHostsAreSilent(t *testing.T) {
	const interruptedAfter = 2 * time.Second
	for mode, testCase := range map[string]struct {
		flags     string
		hasSignal bool
		exitLimit time.Duration
	}{
		// These limits are below the timeout of a query to an agent.
		"timeout":         {flags: " --timeout " + interruptedAfter.String(), exitLimit: 4500 * time.Millisecond},
		"signal":          {hasSignal: true, exitLimit: 4500 * time.Millisecond},
		"no interruption": {exitLimit: 10 * time.Minute},
	} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			require.Nil(t, runEmptyWorld(t, agentSeed, func(w *world) {
				w.createNetwork()
				operator, hosts := w.operators[0], w.listHosts(false)
				w.requireCommand(operator, "credential", "issue", "--name", "guest", "--role", "viewer", "--output", filepath.Join(operator.Root, "guest.json"))
				for _, host := range hosts {
					for _, running := range host.ListProcesses() {
						running.Signal(syscall.SIGSTOP)
					}
				}
				for _, name := range slices.Sorted(maps.Keys(argumentsByCommand)) {
					if testCase.flags == "" && !testCase.hasSignal && slices.Contains(endlessCommands, name) {
						continue
					}
					started := w.startCommand(operator, strings.Fields(name+" "+strings.NewReplacer(
						"FILE", filepath.Join(operator.Root, strings.ReplaceAll(name, " ", "-")), "HOST", hosts[0].getAgentAddress(),
						"KEY", "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29", "SECRETS", filepath.Join(operator.directory, "operator.json"),
					).Replace(argumentsByCommand[name])+testCase.flags)...)
					if w.sleep(interruptedAfter); testCase.hasSignal {
						started.Signal(syscall.SIGTERM)
					}
					if !w.waitUntil(testCase.exitLimit, func() bool { return started.GetState() == process.Exited }) {
						w.fail("command", "%s has not ended after %s", started, interruptedAfter+testCase.exitLimit)
						return
					} else if started.Wait() == usageExitStatus {
						w.fail("command", "%s has bad usage: %s", started, started.getErrorText())
					}
					w.tickCount.Add(1)
				}
			}))
		})
	}
}
