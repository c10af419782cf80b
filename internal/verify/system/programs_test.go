package system

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/cli"
	"rowena.example/snownet/internal/node"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/recovery"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/cpuload"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/verify/system/machine"
)

// A binary is a file that holds the name of its release.
const (
	defaultRelease = "default"
	// nextRelease is correct, and also has nextRuleVersion.
	nextRelease = "next"
	// wrongLedgerRelease pays the wrong account, and crashingRelease exits soon after each start.
	wrongLedgerRelease = "wrong-ledger"
	crashingRelease    = "crashing"

	nextRuleVersion = chain.Rules2 + 1
	// clientProgram only owns the sockets of the clients.
	clientProgram = "client"
	crashDelay    = 700 * time.Millisecond
	killSignal    = syscall.SIGKILL
	// commandTimeout exceeds every wait of a command on a network without progress.
	commandTimeout = 16 * time.Minute
)

var releases = []string{defaultRelease, nextRelease, wrongLedgerRelease, crashingRelease}

func isFaulty(release string) bool {
	return release == wrongLedgerRelease || release == crashingRelease
}

func getBinaryPath(target *computer, release string) string {
	return filepath.Join(target.Root, "bin", release)
}

func (w *world) installBinaries(target *computer) {
	for _, release := range releases {
		w.requireSuccess(statefile.Write(vfs.OS{}, getBinaryPath(target, release), []byte(release)))
	}
}

// addReleases ignores a failure, after which the commands refuse that release.
func (w *world) addReleases(target *computer) {
	for _, release := range releases {
		w.startCommand(target, "release", "add", release, getBinaryPath(target, release)).wait()
	}
}

// runProgram is the machine.Program of every process.
func (w *world) runProgram(ctx context.Context, self *machine.Process) int {
	release, err := os.ReadFile(self.Arguments[0])
	if err != nil {
		return 127
	}
	log := recordWriter{w.record, fmt.Sprintf("%s/%s[%d]", self.Machine.Name, self.Arguments[1], self.Identity.PID), self.Exited()}
	stderr := io.MultiWriter(cmp.Or(self.Stderr, io.Discard), log)
	if self.Arguments[1] == clientProgram {
		<-ctx.Done()
		return 0
	} else if self.Arguments[1] == "node" {
		err = w.runNode(ctx, self, string(release), log)
	} else if slices.Contains(self.Arguments, recovery.TipCommandName) {
		err = recovery.ServeTip(self.GetEnvironment(), buildRuleTable(string(release)), self.Arguments[len(self.Arguments)-1], self.Stdin, self.Stdout)
	} else {
		return cli.ExecuteInEnvironment(ctx, self.GetEnvironment(), self.Arguments[1:], self.Stdin, cmp.Or(self.Stdout, io.Discard), stderr)
	}
	if err != nil {
		_, _ = fmt.Fprintf(stderr, "snownet %s: %v\n", self.Arguments[1], err)
		return 1
	}
	return 0
}

// nodeProcess is one run of a node.
type nodeProcess struct {
	*machine.Process
	config  nodeconfig.Config
	release string
	node    *node.Node
	// isRestored is set for a node of a restored copy of the network.
	isRestored bool

	// The world's mutex guards the remaining fields. status is that of the monitor's last visit.
	status client.Status
	// isUp is set from the time at which the node votes and serves, until a fault hits it.
	isUp bool
	// wasArchive is set once the configuration or a status has had the archive role.
	wasArchive bool
	// answeredHeight is the highest block for which the process has given a final answer.
	answeredHeight uint64
	// earlierHeight and earlierEpoch are those of the highest answer of any node before the process started.
	earlierHeight uint64
	earlierEpoch  uint32
	exitedAt      time.Time
}

func (n *nodeProcess) getAPIURL() string { return "http://" + n.config.APIAddress }

// runNode is 'snownet node' with small files, the rules of release, and its log in the record.
func (w *world) runNode(ctx context.Context, self *machine.Process, release string, log recordWriter) error {
	hangups := make(chan os.Signal, 1)
	defer self.NotifySignal(hangups, syscall.SIGHUP)()
	config, err := statefile.ReadJSON[nodeconfig.Config](self.Arguments[3])
	if err != nil {
		return err
	}
	if w.isDamaged(config.DataDirectory) { // This start may be the first to notice.
		w.changeEpisode(func(e *episodeState) { e.hasDiskFault, e.needsOperator = true, true })
	}
	isRestored := strings.Contains(config.DataDirectory, restoredDirectoryPrefix)
	if !isRestored {
		w.applyStartCrash(self)
	}
	environment := node.NewEnvironment(self.GetEnvironment())
	environment.RuleTable = buildRuleTable(release)
	environment.ReadCPUTimes = func() (cpuload.Times, error) { return cpuload.Times{}, nil }
	environment.AdjustStore = func(options *store.Options) {
		options.RetentionBytes, options.LogSegmentBytes = w.retentionBytes, w.logSegmentBytes
	}
	log.source = fmt.Sprintf("%s/%s[%d]", self.Machine.Name, config.Name, self.Identity.PID)
	started, err := node.New(config, environment, slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{ReplaceAttr: omitTime})))
	if err != nil {
		return err
	}
	w.registerNode(&nodeProcess{Process: self, config: config, release: release, node: started, isRestored: isRestored, wasArchive: config.Archive})
	go func() {
		for !isClosed(self.Exited()) {
			select {
			case <-self.Exited():
			case <-hangups:
				_ = started.ReloadControl() // The previous control stays in force.
			}
		}
	}()
	if release == crashingRelease {
		defer time.AfterFunc(crashDelay, func() { self.Signal(killSignal) }).Stop()
	}
	err = started.Run(ctx)
	if err != nil && !isClosed(self.Exited()) {
		w.checkExitIsJustified(config, started.GetStatus().Rules != nil, err)
	}
	return err
}

func omitTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

func buildRuleTable(release string) ledger.RuleTable {
	table := ledger.DefaultRuleTable()
	correct := table[chain.Rules2]
	switch faulty := correct; release {
	case nextRelease:
		table[nextRuleVersion] = correct
	case wrongLedgerRelease:
		faulty.Pay = func(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
			payment.To ^= 1
			return correct.Pay(accounts, payment)
		}
		table[chain.Rules2] = faulty
	}
	return table
}

func (w *world) registerNode(started *nodeProcess) {
	w.writeLine("test", "%s starts on %s as process %d, release %s", started.config.Name, started.Machine.Name, started.Identity.PID, started.release)
	w.runLocked(func() {
		started.earlierEpoch, started.earlierHeight = w.chain.answered.Epoch, w.chain.answered.Height
		w.nodes, w.hasRunFaultyRelease = append(w.nodes, started), w.hasRunFaultyRelease || isFaulty(started.release)
	})
	go func() {
		w.writeLine("test", "%s, process %d, exits with status %d", started.config.Name, started.Identity.PID, started.Wait())
		w.runLocked(func() { started.exitedAt = time.Now() })
	}()
}

// listRunningNodes returns the processes of the network's nodes, paused ones included.
func (w *world) listRunningNodes() []*nodeProcess {
	return filterSlice(readLocked(w, func() []*nodeProcess { return w.nodes }), func(candidate *nodeProcess) bool {
		return !candidate.isRestored && !isClosed(candidate.Exited())
	})
}

// findProcess returns the latest process of a node that has run. It prefers a live one, since a superseded copy may have started later.
func (w *world) findProcess(name string) *nodeProcess {
	started := filterSlice(readLocked(w, func() []*nodeProcess { return w.nodes }), func(other *nodeProcess) bool { return !other.isRestored && other.config.Name == name })
	if live := filterSlice(started, func(other *nodeProcess) bool { return !isClosed(other.Exited()) }); len(live) > 0 {
		started = live
	}
	return started[len(started)-1]
}

func (w *world) waitForAgents(hosts []*computer) {
	w.waitUntil(resumeTimeout, func() bool {
		return !slices.ContainsFunc(hosts, func(host *computer) bool { return findAgent(host) == nil })
	})
}

func findAgent(host *computer) *machine.Process {
	processes := host.ListProcesses()
	if index := slices.IndexFunc(processes, func(candidate *machine.Process) bool { return candidate.Arguments[1] == "agent" }); index >= 0 {
		return processes[index]
	}
	return nil
}

// command is one run of the command line.
type command struct {
	*machine.Process
	world          *world
	operator       *computer
	stdout, stderr outputBuffer
}

// startCommand runs snownet with arguments, in the directory of operator unless they name one.
func (w *world) startCommand(operator *computer, arguments ...string) *command {
	w.boot(operator)
	w.writeLine("test", "%s runs: %s", operator.Name, strings.Join(arguments, " "))
	w.runLocked(func() {
		if w.commandCount++; arguments[0] == "recover" {
			w.episode.recoveryCount++
		}
		w.hasDiscard = w.hasDiscard || arguments[0] == "discard"
	})
	if !slices.Contains(arguments, "--dir") {
		arguments = append(slices.Clip(arguments), "--dir", operator.directory)
	}
	started := &command{world: w, operator: operator}
	started.Process = operator.Start(machine.Command{
		Arguments: slices.Concat([]string{getBinaryPath(operator, defaultRelease)}, arguments, []string{"--json"}), Stdin: strings.NewReader(""), Stdout: &started.stdout, Stderr: &started.stderr,
	})
	return started
}

// wait reports whether the command succeeds.
func (c *command) wait() bool {
	select {
	case <-c.Exited():
	case <-c.world.ctx.Done():
		return false
	case <-time.After(commandTimeout):
		c.world.fail("command", "%s has not ended after %s", c, commandTimeout)
		return false
	}
	c.world.writeLine("test", "%s exits with status %d", c, c.Wait())
	if c.Wait() == 0 && c.Arguments[1] == "recover" {
		c.world.noteRecovery(c.operator, c)
	}
	return c.Wait() == 0
}

func (c *command) String() string {
	return fmt.Sprintf("'%s' (%s[%d])", strings.Join(c.Arguments[1:slices.Index(c.Arguments, "--dir")], " "), c.Machine.Name, c.Identity.PID)
}

// getErrorText returns the end of the command's standard error.
func (c *command) getErrorText() string {
	text := strings.TrimSpace(c.stderr.String())
	return text[max(0, strings.LastIndex(text, "\nsnownet ")+1):]
}

func (w *world) requireCommand(operator *computer, arguments ...string) *command {
	started := w.startCommand(operator, arguments...)
	if !started.wait() {
		w.writeLine("test", "%s has printed: %s", started, started.stdout.String())
		w.fail("command", "%s has failed: %s", started, started.getErrorText())
	}
	return started
}

// isStateChange leaves out the changes that a command makes at each poll.
func isStateChange(_ vfs.Operation, path string) bool {
	return !strings.HasSuffix(path, "reservations.json") && !strings.HasSuffix(path, "lock")
}
