package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/protocol/snow"
)

var (
	commandSeedCount = flag.Int("command-seeds", 2, "number of seeds of TestConcurrentCommands")
	firstCommandSeed = flag.Int("first-command-seed", 0, "first seed of TestConcurrentCommands")
)

const (
	// Consecutive seeds share a network, which saves creating a pruned chain for each.
	seedsPerNetwork     = 10
	concurrentNodeCount = 6
	maxLaunchDelay      = 700 * time.Millisecond
)

// refusalPattern matches the only failures that concurrent commands may cause each other.
var refusalPattern = regexp.MustCompile(`refused, because|the network was stopped|does not apply|there is no node|the selection is empty|exceeds the \d+ matching`)

// drawnCommand is one command of a seed.
type drawnCommand struct {
	kind, line string
	// target is the node that the command names, if any.
	target        inventory.NodeStatus
	faultDuration time.Duration
	run           *command
}

// commandRound is the commands of one seed, and what they left behind.
type commandRound struct {
	*testNetwork
	commands []*drawnCommand
	// release is the one to which an upgrade goes.
	release  string
	timeline events.Timeline
	// firstEventIndex is the length of timeline before the commands.
	firstEventIndex int
	beginUnixMs     int64
	after           map[string]inventory.NodeStatus
}

// TestConcurrentCommands runs random pairs and triples of unforced commands at once, under load, on
// a chain whose early blocks only the archive nodes hold. For a longer run:
//
//	go test ./internal/verify/e2e -run TestConcurrentCommands -command-seeds 200 -timeout 2h
func TestConcurrentCommands(t *testing.T) {
	t.Parallel()
	for first, end := *firstCommandSeed, *firstCommandSeed+*commandSeedCount; first < end; first += seedsPerNetwork {
		t.Run(fmt.Sprint("from seed ", first), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			n.runCommand("generate --transfers 70000 --nodes %d --accounts %d --archive 2 --retention 4MiB %s", concurrentNodeCount, accountCount, shortSchedule)
			n.runCommand("release add v2 %s", binaryPath)
			n.runCommand("up")
			n.waitForStatus("n5", "prune its history", func(status client.Status) bool { return status.HistoryFromHeight > 1 })
			for seed := first; seed < min(end, first+seedsPerNetwork); seed++ {
				n.runCommandRound(uint64(seed))
			}
		})
	}
}

func (n *testNetwork) getReport() observe.Report {
	n.t.Helper()
	return decodeOutput[observe.Report](n.runCommand("status"))
}

// waitForSettledNodes returns the present nodes once all of them vote and serve.
func (n *testNetwork) waitForSettledNodes() (present []inventory.NodeStatus) {
	n.t.Helper()
	n.waitUntil(func() error {
		report := n.getReport()
		present = inventory.Inventory{Nodes: report.Nodes}.Filter(inventory.NodeStatus.IsPresent)
		if slices.ContainsFunc(present, func(status inventory.NodeStatus) bool { return !status.IsVoter() }) || len(report.MissingHeights) > 0 {
			return fmt.Errorf("expected all nodes to vote and every height to be held, got %v %q", report.Outliers, report.Findings)
		}
		return nil
	})
	return present
}

func (n *testNetwork) readTimeline() events.Timeline {
	n.t.Helper()
	timeline, err := events.NewLog(vfs.OS{}, n.directory).ReadAll()
	require.NoError(n.t, err)
	return timeline
}

func (n *testNetwork) runCommandRound(seed uint64) {
	random, nodes := rand.New(rand.NewPCG(seed, 21)), n.waitForSettledNodes()
	if missingCount := concurrentNodeCount - len(nodes); missingCount > 0 {
		n.runCommand("add --count %d", missingCount)
	} else if missingCount < -1 {
		n.runCommand("drain --count %d --seed %d", -missingCount, seed)
	}
	nodes = n.waitForSettledNodes()
	round := &commandRound{testNetwork: n, release: "v2", firstEventIndex: len(n.readTimeline())}
	if nodes[0].Release == round.release {
		round.release = "default"
	}
	for range 2 + random.IntN(2) {
		round.commands = append(round.commands, drawCommand(random, nodes, round.release))
	}
	load := n.startCommand("replay --rate 100 --duration %s --seed %d --drain-timeout 1m --results %s", commandTimeout, seed+1, n.getResultsPath())
	n.waitForStatus(nodes[0].Name, "accept a transfer of the load", func(status client.Status) bool {
		return status.Traffic.AcceptedTransfers > nodes[0].Detail.Traffic.AcceptedTransfers
	})
	round.beginUnixMs = time.Now().UnixMilli()
	round.runCommands(random, seed)
	round.checkQuorum()
	for _, drawn := range round.commands {
		round.checkCommand(drawn)
	}
	if round.hasKind("down") {
		round.finishInterruptedCommands()
	}
	survivor := n.waitForSettledNodes()[0].Name
	n.waitForBlocks(survivor, 2)
	n.waitUntil(func() error {
		_, err := n.getClient(survivor).GetBlock(n.ctx, 1)
		return err
	})
	load.sendSignal(syscall.SIGINT)
	if summary := decodeOutput[replaySummary](load); summary.ViolationCount > 0 {
		n.t.Fatalf("the load got wrong answers: %s", load.formatOutput())
	}
}

func drawCommand(random *rand.Rand, nodes []inventory.NodeStatus, release string) *drawnCommand {
	// Half of the targets are archive nodes, so that commands often meet on them.
	if random.IntN(2) == 0 {
		nodes = inventory.Inventory{Nodes: nodes}.Filter(func(status inventory.NodeStatus) bool { return status.Archive })
	}
	target, duration := nodes[random.IntN(len(nodes))], time.Duration(1+random.IntN(3))*time.Second
	choices := []drawnCommand{
		{kind: "drain", line: "drain " + target.Name},
		{kind: "drain", line: fmt.Sprint("drain --count 2 --seed ", random.Uint64())},
		{kind: "restart", line: "restart " + target.Name},
		{kind: "restart", line: "restart --all --batch 2"},
		{kind: "resync", line: "restart --resync " + target.Name},
		{kind: "resync", line: "restart --resync " + target.Name},
		{kind: "upgrade", line: "restart --all --to-release " + release},
		{kind: "add", line: "add"},
		{kind: "churn", line: fmt.Sprint("churn --rate 2 --max-down 0.34 --duration 3s --seed ", random.Uint64())},
		{kind: "fault", line: fmt.Sprint("fault pause ", target.Name, " --for ", duration)},
		{kind: "fault", line: fmt.Sprint("fault kill ", target.Name, " --for ", duration)},
		{kind: "replay", line: fmt.Sprint("replay --rate 100 --duration 2s --drain-timeout 20s --seed ", random.Uint64())},
		{kind: "down", line: "down"},
	}
	drawn := choices[random.IntN(len(choices))]
	drawn.target, drawn.faultDuration = target, duration
	return &drawn
}

func (r *commandRound) hasKind(kinds ...string) bool {
	return slices.ContainsFunc(r.commands, func(drawn *drawnCommand) bool { return slices.Contains(kinds, drawn.kind) })
}

// runCommands starts down only after the others have begun. A command that begins after it may start nodes.
func (r *commandRound) runCommands(random *rand.Rand, seed uint64) {
	slices.SortStableFunc(r.commands, func(a, b *drawnCommand) int { return strings.Count(a.kind, "down") - strings.Count(b.kind, "down") })
	for index, drawn := range r.commands {
		time.Sleep(time.Duration(random.IntN(2)) * time.Duration(random.Int64N(int64(maxLaunchDelay))))
		for _, earlier := range r.commands[:index] {
			if drawn.kind == "down" && earlier.kind != "replay" {
				r.waitUntil(earlier.run.checkHasBegun(r.directory))
			}
		}
		drawn.run = r.startCommand("%s", drawn.line)
	}
	var outcomes []string
	for _, drawn := range r.commands {
		exitStatus := drawn.run.waitForExit()
		outcomes = append(outcomes, fmt.Sprintf("%s: %d %.200s", drawn.line, exitStatus, decodeOutput[struct{ Error string }](drawn.run).Error))
	}
	r.t.Logf("seed %d: %s", seed, strings.Join(outcomes, "; "))
	r.timeline, r.after = r.readTimeline(), map[string]inventory.NodeStatus{}
	for _, status := range r.getReport().Nodes {
		r.after[status.Name] = status
	}
}

// checkHasBegun returns a check that the command has exited or is in the directory's reservations.
func (c *command) checkHasBegun(directory string) func() error {
	return func() error {
		reservations, _ := os.ReadFile(filepath.Join(directory, "reservations.json"))
		if !c.hasExited() && !strings.Contains(string(reservations), fmt.Sprintf(`"pid":%d,`, c.process.Process.Pid)) {
			return fmt.Errorf("the command has not begun: %s", c.formatOutput())
		}
		return nil
	}
}

// checkQuorum checks that the gated commands alone never left fewer ready members than a quorum.
// Faults and down are meant to stop nodes, so their events are left out.
func (r *commandRound) checkQuorum() {
	gated := slices.DeleteFunc(slices.Clone(r.timeline), func(event events.Event) bool {
		return strings.HasPrefix(event.Command, "fault") || strings.HasPrefix(event.Command, "down")
	})
	gated.ScanPhases(events.LongestFaults, func(phase events.Phase) {
		memberCount, readyCount := 0, 0
		for _, node := range phase.Nodes {
			if node.Member {
				memberCount++
			}
			if node.Member && node.Ready {
				readyCount++
			}
		}
		// A roster of one or two has no node to spare.
		if phase.BeginUnixMs >= r.beginUnixMs && memberCount > 2 && readyCount < snow.GetQuorumSize(chain.DefaultParameters().Theta, memberCount) {
			r.t.Fatalf("%d of %d members are ready after %+v", readyCount, memberCount, phase.Cause)
		}
	})
}

// listEvents returns the round's events with one of actions on the named node.
func (r *commandRound) listEvents(name string, actions ...events.Action) []events.Event {
	return slices.DeleteFunc(slices.Clone(r.timeline[r.firstEventIndex:]), func(event events.Event) bool {
		return !slices.Contains(actions, event.Action) || !slices.Contains(event.Nodes, name)
	})
}

// checkCommand checks that the command did what it says, or was refused.
func (r *commandRound) checkCommand(drawn *drawnCommand) {
	t, output := r.t, drawn.run.formatOutput()
	if drawn.run.waitForExit() != 0 {
		// A replay cannot finish on a network that is down.
		if drawn.kind != "replay" || !r.hasKind("down") {
			require.Regexp(t, refusalPattern, drawn.run.stderr.String(), output)
		}
		return
	}
	isOwn := func(event events.Event) bool { return strings.HasPrefix(event.Command, drawn.line+" --dir") }
	hasOwnEvent := func(name string, action events.Action) bool {
		return slices.ContainsFunc(r.listEvents(name, action), isOwn)
	}
	result := decodeOutput[struct {
		Nodes    []string
		Failures []string
		Pending  int
	}](drawn.run)
	require.Empty(t, result.Failures, output)
	require.Zero(t, result.Pending, output)
	if strings.HasSuffix(drawn.line, " "+drawn.target.Name) && r.after[drawn.target.Name].State == inventory.Active {
		require.Equal(t, []string{drawn.target.Name}, result.Nodes, output)
	}
	for _, name := range result.Nodes {
		switch drawn.kind {
		case "drain":
			require.False(t, r.after[name].IsPresent() || r.after[name].PID != 0, output)
		case "resync":
			require.True(t, hasOwnEvent(name, events.Wipe), output)
			fallthrough
		case "restart", "upgrade", "add":
			require.True(t, hasOwnEvent(name, events.Start) && (hasOwnEvent(name, events.Ready) || !r.after[name].IsPresent()), output)
		case "fault":
			r.checkFaultLasted(drawn, isOwn)
		}
	}
	for name, status := range r.after {
		isRestarted := slices.Contains(result.Nodes, name) || len(r.listEvents(name, events.Start)) > 0
		require.False(t, drawn.line == "restart --all --batch 2" && status.State == inventory.Active && !isRestarted, "%s: %s", name, output)
		require.False(t, drawn.kind == "upgrade" && status.IsPresent() && status.Release != r.release, "%s: %s", name, output)
	}
	if drawn.kind == "down" {
		require.Empty(t, r.listProcesses(), output)
	}
}

// checkFaultLasted allows one interruption: the end of a kill starts a paused node, and pauses it again.
func (r *commandRound) checkFaultLasted(drawn *drawnCommand, isOwn func(events.Event) bool) {
	all := r.listEvents(drawn.target.Name, events.Pause, events.Kill, events.Start, events.Resume)
	faultIndex := slices.IndexFunc(all, isOwn)
	fault := all[faultIndex]
	for index := faultIndex + 1; index < len(all) && all[index].BeginUnixMs < fault.EndUnixMs+drawn.faultDuration.Milliseconds(); index++ {
		switch all[index].Action {
		case events.Resume:
			require.Equal(r.t, events.Kill, fault.Action, "%+v ended %+v", all[index], fault)
		case events.Start:
			isPausedAgain := fault.Action == events.Pause && index+1 < len(all) && all[index+1].Action == events.Pause
			require.True(r.t, isPausedAgain, "%+v ended %+v", all[index], fault)
		}
	}
}

// finishInterruptedCommands starts the network again, and finishes the joins and drains that down canceled.
func (r *commandRound) finishInterruptedCommands() {
	r.runCommand("up")
	for name, status := range r.after {
		if status.State == inventory.Draining {
			r.runCommand("drain %s", name)
		}
	}
}
