package cluster

import (
	"context"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func swapAddresses(t *testing.T, first, second *testAgent) {
	first.stop()
	second.stop()
	first.address, second.address = second.address, first.address
	first.serve(t)
	second.serve(t)
}

// listHostedNames returns the nodes in the agent's directory, and those of them that run.
func listHostedNames(t *testing.T, hosting *testAgent) (all, running []string) {
	reports, err := host.NewLocal(hosting.options).GetStatus(t.Context(), host.StatusRequest{})
	require.NoError(t, err)
	for _, report := range reports {
		if all = append(all, report.Name); report.PID != 0 {
			running = append(running, report.Name)
		}
	}
	return all, running
}

func runUp(t *testing.T, network *apply.Executor, addresses ...string) {
	t.Helper()
	_, err := Up(t.Context(), network, UpOptions{HostAddresses: addresses})
	require.NoError(t, err)
}

func runDown(t *testing.T, network *apply.Executor) {
	t.Helper()
	_, err := Down(t.Context(), network, DownOptions{})
	require.NoError(t, err)
}

func TestUpAndDownFollowHostsThatSwapAddresses(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, second := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, second)
	runDown(t, network)
	swapAddresses(t, first, second)
	runUp(t, network)
	all, running := listHostedNames(t, first)
	require.Equal(t, []string{"n0"}, all)
	require.Equal(t, all, running)

	swapAddresses(t, first, second)
	stopped, err := Down(t.Context(), network, DownOptions{})
	requireNames(t, stopped, err, "n0", "n1")
}

func TestForcedRemovalKeepsTheHostThatTookTheAddress(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	survivor, dead := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, survivor, dead)
	swapAddresses(t, survivor, dead)
	dead.stop()
	_, err := RemoveHosts(t.Context(), network, []string{survivor.address}, true)
	require.NoError(t, err)
	_, running := listHostedNames(t, survivor)
	require.Equal(t, []string{"n0"}, running)
}

func TestRepairedMachineLeavesItsNodesToTheSpare(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, repaired, spare := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, repaired)
	applyFault(t, network, host.Kill, "n1")
	swapAddresses(t, repaired, spare)
	runUp(t, network)
	startCopy := func() {
		failures, err := host.NewLocal(repaired.options).ApplyAction(t.Context(), host.ActionRequest{Action: host.Start})
		require.NoError(t, err)
		require.Empty(t, failures)
	}
	startCopy()
	for range 2 {
		runUp(t, network, first.address, spare.address, repaired.address)
		require.Equal(t, spare.address, getStatuses(t, network)[1].Host)
	}
	_, running := listHostedNames(t, repaired)
	require.Empty(t, running)
	require.Equal(t, []string{first.address, spare.address}, collections.Map(getStatuses(t, attachNetwork(t, network)), func(status inventory.NodeStatus) string { return status.Host }))

	startCopy()
	runDown(t, network)
	_, running = listHostedNames(t, repaired)
	require.Empty(t, running)
	runUp(t, network)
	_, err := RemoveHosts(t.Context(), network, []string{repaired.address}, false)
	requireNames(t, findNames(t, network, inventory.NodeStatus.IsServing), err, "n0", "n1")
}

func TestUpRestartsANodeThatKnowsNoPeerAddress(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	before := getStatuses(t, network)
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, filepath.Join(before[1].DataDirectory, hosttest.IsolatedFileName), before[1].PID))
	runUp(t, network)
	require.Equal(t, before[0].PID, getStatuses(t, network)[0].PID)
}

func TestPlaceholderAddressIsNeverDialed(t *testing.T) {
	current := &spec.State{Hosts: []inventory.HostRecord{{ID: "A", Address: "a:1"}, {ID: "B", Address: "b:1"}}}
	current.ApplyMoves(map[string]string{"a:1": "b:1"})
	httpClient := &http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
		return nil, errors.New("dialed " + address)
	}}}
	_, err := agent.NewClient(httpClient, current.Hosts[1].Address, chain.Hash{}).Describe(t.Context())
	requireErrorText(t, err, "its address is unknown")
}

func TestAgentRefusesAnActionWithoutNames(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	target, err := network.ConnectHost(started.address)
	require.NoError(t, err)
	_, err = target.ApplyAction(t.Context(), host.ActionRequest{Action: host.Wipe})
	require.Equal(t, []string{"n0"}, findNames(t, network, inventory.NodeStatus.IsServing))
	requireErrorText(t, err, "has no names")
}

func TestUpFailsOnADeadHostBeforeItsProgressTimeout(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	dead := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, dead)
	dead.stop()
	network.ProgressTimeout = 0
	_, err := Up(t.Context(), network, UpOptions{})
	require.ErrorIs(t, err, observe.ErrHostLost)
}

// hookedTransport calls beforeRequest before every call to an agent.
type hookedTransport struct {
	http.RoundTripper
	beforeRequest func()
}

func (h hookedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	h.beforeRequest()
	return h.RoundTripper.RoundTrip(request)
}

func TestDownCancelsAnUpThatIsCheckingHosts(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	other, err := apply.OpenExecutor(network.GetDirectory())
	require.NoError(t, err)
	var downErr error
	network.AgentClient = &http.Client{Transport: hookedTransport{network.AgentClient.Transport, sync.OnceFunc(func() {
		_, downErr = Down(t.Context(), other, DownOptions{})
	})}}
	_, err = Up(t.Context(), network, UpOptions{HostAddresses: []string{started.address}})
	require.NoError(t, downErr)
	require.ErrorIs(t, err, spec.ErrNetworkStopped)
	require.Zero(t, getStatuses(t, network)[0].PID)
}
