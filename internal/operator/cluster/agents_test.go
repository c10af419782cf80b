package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/credential/credentialtest"
	"rowena.example/snownet/internal/platform/transport"
)

var getGenesisHashTask = host.Task[struct{}, chain.Hash]{
	Name: "get-genesis-hash",
	Run: func(_ context.Context, local *host.Local, _ struct{}) (chain.Hash, error) {
		return local.GetGenesisHash()
	},
}

type testAgent struct {
	address string
	options host.Options
	stop    func()
	// releasePort ends the reservation of a stopped agent's port.
	releasePort func()
	// extraTasks are served from the next call of serve on.
	extraTasks []host.AnyTask
}

func startAgent(t testing.TB, network *apply.Executor, options host.Options) *testAgent {
	t.Helper()
	require.NoError(t, network.Init())
	options.RootDirectory, options.CredentialFile = t.TempDir(), network.GetPath(spec.CredentialFileName)
	started := &testAgent{address: "127.0.0.1:0", options: options}
	started.serve(t)
	t.Cleanup(func() {
		started.stop()
		require.NoError(t, host.NewLocal(options).Uninstall(context.Background()))
	})
	return started
}

func (a *testAgent) serve(t testing.TB) {
	t.Helper()
	server, err := agent.NewServer(a.options, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	server.Tasks = []host.AnyTask{getGenesisHashTask, host.AnnounceDeletionTask, host.ConfigureTask, host.RecordStopTask, observe.AddressBookTask, observe.ReadHeadTask, observe.ReadHistoryHeadTask,
		host.ReadRegistryTask, host.MergeRegistryTask, host.ClaimNamesTask, host.MarkStoresTask}
	for _, task := range a.extraTasks {
		if !slices.ContainsFunc(server.Tasks, func(other host.AnyTask) bool { return other.GetName() == task.GetName() }) {
			server.Tasks = append(server.Tasks, task)
		}
	}
	if a.releasePort != nil {
		defer a.releasePort() // SO_REUSEADDR lets the listener bind first, so no other socket can take the port.
	}
	listener, err := net.Listen("tcp", a.address)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() {
		if err := server.Serve(ctx, listener); err != nil {
			t.Error(err)
		}
	})
	a.address, a.stop = listener.Addr().String(), sync.OnceFunc(func() {
		cancel()
		worker.Wait()
		a.releasePort = reservePort(t, netip.MustParseAddrPort(listener.Addr().String()))
		t.Cleanup(a.releasePort)
	})
}

// reservePort binds address without listening. So connections are refused, and no other socket gets the port.
func reservePort(t testing.TB, address netip.AddrPort) (release func()) {
	const bindTimeout, bindInterval = 10 * time.Second, time.Millisecond
	syscall.ForkLock.RLock() // A node must not inherit the socket.
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	syscall.CloseOnExec(socket)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	require.NoError(t, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	// A node that another test is starting holds a copy of the closed listener until its exec has finished.
	for deadline := time.Now().Add(bindTimeout); ; time.Sleep(bindInterval) {
		err := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
		if err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Logf("reserve %s: %v", address, err) // It matters only if the agent serves again, which then reports it.
			break
		}
	}
	return sync.OnceFunc(func() { require.NoError(t, syscall.Close(socket)) })
}

func startOnAgents(t *testing.T, network *apply.Executor, nodeCount int, agents ...*testAgent) {
	t.Helper()
	addresses := collections.Map(agents, func(started *testAgent) string { return started.address })
	_, err := Up(t.Context(), network, UpOptions{NodeCount: nodeCount, AccountCount: 10, HostAddresses: addresses})
	require.NoError(t, err)
}

func TestUpPlacesNodesOnUsableHostsOnly(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	var agents []*testAgent
	for _, site := range []string{"east", "east", "east", "west", "west", "west"} {
		agents = append(agents, startAgent(t, network, host.Options{Site: site}))
	}
	agents = append(agents, startAgent(t, network, host.Options{Site: "west", LoadOnly: true}))
	dead, failing, loadOnly := agents[0], agents[1], agents[6]
	dead.stop()
	// This host answers, but cannot store the genesis.
	require.NoError(t, os.Mkdir(filepath.Join(failing.options.RootDirectory, "host.lock"), 0o700))
	t.Cleanup(func() { require.NoError(t, os.Remove(filepath.Join(failing.options.RootDirectory, "host.lock"))) })
	var named []string
	network.ReportProgress = func(format string, arguments ...any) {
		named = append(named, strings.Fields(fmt.Sprintf(format, arguments...))...)
	}
	startOnAgents(t, network, 5, agents...)

	if !slices.Contains(named, dead.address+":") || !slices.Contains(named, failing.address+":") {
		t.Errorf("the progress named %v, expected %s and %s", named, dead.address, failing.address)
	}
	for _, status := range getStatuses(t, network) {
		if !status.IsServing() || slices.Contains([]string{dead.address, failing.address, loadOnly.address}, status.Host) {
			t.Errorf("%s is %s on %s", status.Name, status.Health, status.Host)
		}
	}
	descriptions, _ := observe.DescribeHosts(t.Context(), observe.HostGroup{Network: network.Observer, Addresses: collections.Map(agents[2:6], func(a *testAgent) string { return a.address })})
	for _, usable := range agents[2:6] {
		if !descriptions[usable.address].HasAccounts {
			t.Errorf("host %s lacks the accounts", usable.address)
		}
	}
}

func TestNodesOutliveTheirAgent(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, second := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, second)
	pid := getStatuses(t, network)[1].PID
	second.stop()
	report := observe.BuildReport(getStatuses(t, network))
	if !report.Nodes[0].IsServing() || report.Nodes[1].Health != inventory.HealthUnreachable || report.UnreachableHosts[second.address] == "" {
		t.Fatalf("report %+v, expected only the second host to be unreachable", report)
	}
	_, err := Down(t.Context(), network, DownOptions{})
	requireErrorText(t, err, second.address)

	second.serve(t)
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "the restarted agent reports its node", func() bool { return getStatuses(t, network)[1].PID == pid })
	stopped, err := Down(t.Context(), network, DownOptions{})
	requireNames(t, stopped, err, "n1")
}

func TestAttachTakesOver(t *testing.T) {
	t.Parallel()
	original, successor := newNetwork(t), newNetwork(t)
	startOnAgents(t, original, 3, startAgent(t, original, host.Options{Site: "east"}), startAgent(t, original, host.Options{Site: "west"}))
	names, err := Add(t.Context(), original, AddOptions{Site: "west"})
	requireNames(t, names, err, "n3")
	require.NoError(t, Attach(t.Context(), successor, original.GetPath(spec.OperatorFileName), nil))

	expected, _ := original.ListNodes()
	if nodes, err := successor.ListNodes(); err != nil || !slices.Equal(nodes, expected) {
		t.Fatalf("nodes %+v and error %v, expected %+v", nodes, err, expected)
	}
	_, err = successor.GetOpeningBalances()
	require.NoError(t, err)
	names, err = Add(t.Context(), successor, AddOptions{})
	requireNames(t, names, err, "n4")
	names, err = Add(t.Context(), original, AddOptions{})
	requireNames(t, names, err, "n5")
	var lines []string
	err = successor.ReadLogs(t.Context(), observe.LogOptions{Selector: selectNames("n1", "n4"), LineCount: 1}, func(logged observe.LogLine) error {
		line := logged.Text
		lines = append(lines, line)
		return nil
	})
	requireNames(t, lines, err, "started n1", "started n4")
}

func TestAgentRefusesOtherCredentialsNetworksAndTasks(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	if _, err := agent.NewClient(agent.NewHTTPClient(transport.OS{}, credentialtest.NewSource(t, credential.NewOwner()), observe.ConnectTimeout), started.address, chain.Hash{}).Describe(t.Context()); err == nil {
		t.Error("a client with another credential was served")
	}
	otherNetwork, err := observe.HostGroup{Network: network.Observer, GenesisHash: chain.Hash{1}}.ConnectHost(started.address)
	require.NoError(t, err)
	requireErrorText(t, otherNetwork.Uninstall(t.Context()), "holds another network")

	target, err := network.ConnectHost(started.address)
	require.NoError(t, err)
	genesis, _ := network.GetGenesis()
	if hash, err := getGenesisHashTask.Call(t.Context(), target, struct{}{}); err != nil || hash != genesis.Hash {
		t.Errorf("the task returned %s and error %v, expected %s", hash, err, genesis.Hash)
	}
	unknownTask := getGenesisHashTask
	unknownTask.Name = "unknown"
	_, err = unknownTask.Call(t.Context(), target, struct{}{})
	requireErrorText(t, err, "does not serve")
}

func TestUpStartsTheNodesOfAHostThatAnswersLate(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, late := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 2, AccountCount: 10, HostAddresses: []string{first.address, late.address}}))
	late.stop()
	// The first progress message follows the query that the host has missed.
	var restartAgent sync.Once
	network.ReportProgress = func(string, ...any) { restartAgent.Do(func() { late.serve(t) }) }
	report, err := Up(t.Context(), network, UpOptions{})
	require.NoError(t, err)
	require.Empty(t, report.Outliers)
}

func TestSelectorContactsOnlyItsHosts(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, second, dead := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 3, first, second, dead)
	dead.stop()
	network.ReportProgress = func(format string, arguments ...any) { t.Errorf(format, arguments...) }
	names, err := Fault(t.Context(), network, FaultOptions{Action: host.Pause, Selector: plan.Selector{Host: first.address + "," + second.address}})
	requireNames(t, names, err, "n0", "n1")
	network.ReportProgress = func(string, ...any) {}
}
