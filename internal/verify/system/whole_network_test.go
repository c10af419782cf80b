package system

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// operatorRun has two operators whose directories never attach again, and who each list only their own hosts.
type operatorRun struct {
	*world
	random *rand.Rand
	// departedNames must never run again, and removedHosts, whose agents keep running, must stay empty.
	departedNames []string
	removedHosts  []*computer
}

// A command that speaks for the whole network succeeds only with its effect on every host, whichever directory has changed those.
func TestCommandsAccountForTheWholeNetwork(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Nil(t, runWorld(t, agentSeed, func(w *world) {
				run := newOperatorRun(w, seed)
				changes := []func(*computer){run.addHostWithNodes, run.removeListedHost, run.drainAndReinstall, run.addConcurrently}
				for _, change := range shuffleSlice(run.random, changes) {
					operators := shuffleSlice(run.random, w.operators)
					change(operators[0])
					if run.random.IntN(2) == 0 && w.ctx.Err() == nil {
						run.stopBesideSilentHost(operators[1])
					}
					if run.stopAndStart(operators[1]); w.ctx.Err() != nil {
						return
					}
				}
				run.addHostWithNodes(w.operators[1]) // The first operator then deletes the network.
			}))
		})
	}
}

func TestRotationOfAStoppedNetworkReachesTheHostsOfAnotherOperator(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		newOperatorRun(w, 0).addHostWithNodes(w.operators[1])
		w.requireCommand(w.operators[1], "down")
		w.requireCommand(w.operators[0], "credential", "rotate")
		w.requireCommand(w.operators[0], "up", "--hosts", w.writeHostsFile(w.operators[0]), "--timeout=1m")
	}))
}

func TestCommandsOnAHostIncludeThoseOfAnotherOperator(t *testing.T) {
	for _, command := range []string{"drain --host", "host remove"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			require.Nil(t, runWorld(t, agentSeed, func(w *world) {
				newOperatorRun(w, 0).addHostWithNodes(w.operators[1])
				hosts := w.listHosts(false)
				added := hosts[len(hosts)-1]
				w.requireCommand(w.operators[0], append(strings.Fields(command), added.getAgentAddress())...)
				if slices.ContainsFunc(w.listNodeDirectories(), func(directory nodeDirectory) bool { return directory.machine == added }) {
					w.fail("command", "a node of %s has not drained", added.Name)
				}
			}))
		})
	}
}

func newOperatorRun(w *world, seed uint64) *operatorRun {
	w.resetEpisode(1)
	w.exemptFromLatency()
	w.requireOperator()
	w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand = true })
	return &operatorRun{world: w, random: rand.New(rand.NewPCG(seed, 1))}
}

func (r *operatorRun) listCurrentHosts() []*computer {
	return filterSlice(r.listHosts(false), func(host *computer) bool { return !slices.Contains(r.removedHosts, host) })
}

func (r *operatorRun) addHostWithNodes(operator *computer) {
	addresses := []string{r.addHost(r.random).getAgentAddress()}
	for _, host := range filterSlice(r.listCurrentHosts(), func(host *computer) bool { return r.isHostRecorded(operator, host) }) {
		addresses = append(addresses, host.getAgentAddress())
	}
	path := filepath.Join(operator.Root, "own-hosts")
	r.requireSuccess(os.WriteFile(path, []byte(strings.Join(addresses, "\n")), 0o600))
	r.sleep(time.Second)
	r.requireCommand(operator, "up", "--hosts", path)
	r.requireCommand(operator, "add", "--count=2")
}

// drawOccupiedHost returns a host that operator lists, and its nodes.
func (r *operatorRun) drawOccupiedHost(operator *computer) (*computer, []string) {
	directories := r.listNodeDirectories()
	host := drawElement(r.random, filterSlice(directories, func(other nodeDirectory) bool { return r.isHostRecorded(operator, other.machine) })...).machine
	return host, listNames(filterSlice(directories, func(other nodeDirectory) bool { return other.machine == host }))
}

func (r *operatorRun) removeListedHost(operator *computer) {
	r.requireCommand(operator, "add")
	host, names := r.drawOccupiedHost(operator)
	r.requireCommand(operator, "host", "remove", host.getAgentAddress())
	r.departedNames, r.removedHosts = append(r.departedNames, names...), append(r.removedHosts, host)
}

func (r *operatorRun) drainAndReinstall(operator *computer) {
	r.requireCommand(operator, "add")
	host, names := r.drawOccupiedHost(operator)
	r.requireCommand(operator, append([]string{"drain"}, names...)...)
	r.sleep(stopCheckDelay)
	r.reinstallHost(host, false)
	r.waitForAgents([]*computer{host})
	r.sleep(time.Second)
	r.departedNames = append(r.departedNames, names...)
}

// cutOffFromOperators makes one host silent. Its nodes keep their peers.
func (r *operatorRun) cutOffFromOperators(host *computer) (heal func()) {
	fault := linkFault{sources: listAddresses([]*computer{host}), destinations: listAddresses(r.operators)}
	fault.link.IsCut = true
	return r.links.addFault(fault)
}

// addConcurrently has a silent host, whose timeout separates the reading of the next name from its use.
func (r *operatorRun) addConcurrently(*computer) {
	defer r.cutOffFromOperators(drawElement(r.random, r.listCurrentHosts()...))()
	first := r.startCommand(r.operators[0], "add")
	r.sleep(drawDuration(r.random, 2*time.Second))
	var results [2]struct{ Nodes []string }
	r.requireCommand(r.operators[1], "add", "--archive").decodeOutput(&results[1])
	if !first.wait() {
		r.fail("command", "%s has failed: %s", first, first.getErrorText())
	} else if first.decodeOutput(&results[0]); slices.Equal(results[0].Nodes, results[1].Nodes) {
		r.fail("command", "two commands have added %v", results[0].Nodes)
	}
}

func (r *operatorRun) stopBesideSilentHost(operator *computer) {
	directories := r.listAllNodeDirectories()
	silent := drawElement(r.random, r.listNodeDirectories()...).machine
	defer r.cutOffFromOperators(silent)()
	for _, arguments := range [][]string{{"down"}, {"down"}, {"down", "--delete"}} {
		if finished := r.startCommand(operator, arguments...); finished.wait() || !strings.Contains(finished.getErrorText(), silent.getAgentAddress()) {
			r.fail("command", "%s does not name the silent host: %s", finished, finished.getErrorText())
		}
	}
	if err := r.checkProcesses("nodes only on the silent host", func(running *nodeProcess) bool { return running.Machine == silent.Machine }); err != nil {
		r.fail("command", "%v", err)
	} else if remaining := r.listAllNodeDirectories(); len(remaining) != len(directories) {
		r.fail("command", "a refused deletion has left %v of %v", listNames(remaining), listNames(directories))
	}
}

func (r *operatorRun) stopAndStart(operator *computer) {
	r.requireCommand(operator, "down")
	r.sleep(stopCheckDelay)
	if err := r.checkProcesses("no node", func(*nodeProcess) bool { return false }); err != nil {
		r.fail("command", "after 'down', %v", err)
	}
	startedAt := time.Now()
	r.requireCommand(operator, "up")
	directories := r.listNodeDirectories()
	if !r.waitUntil(settleTimeout, func() bool { return r.checkVoting(listNames(directories), startedAt) == nil }) {
		r.fail("command", "after 'up', %v", r.checkVoting(listNames(directories), startedAt))
	}
	for _, directory := range directories {
		if slices.Contains(r.departedNames, directory.name) || slices.Contains(r.removedHosts, directory.machine) {
			r.fail("command", "'up' has created %s again", directory.name)
		}
	}
}
