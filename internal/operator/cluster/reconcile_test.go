package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestUpFollowsARegisteredHostWhoseAddressAnotherHasTaken(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	var agents []*testAgent
	for range 4 {
		agents = append(agents, startAgent(t, network, host.Options{}))
	}
	startOnAgents(t, network, 3, agents[:3]...)
	other := attachNetwork(t, network)
	for _, stopped := range agents[1:] {
		stopped.stop()
	}
	agents[3].options, agents[2].options = agents[2].options, agents[1].options
	agents[2].serve(t)
	agents[3].serve(t)
	addresses := []string{agents[0].address, agents[2].address, agents[3].address}
	_, err := Up(t.Context(), network, UpOptions{HostAddresses: addresses})
	require.NoError(t, err)

	require.NoError(t, moveHosts(t.Context(), other, nil))
	hosts, err := other.ListHosts()
	require.NoError(t, err)
	require.Equal(t, addresses, collections.Map(hosts, func(record inventory.HostRecord) string { return record.Address }))
}

func TestHostIsTakenBackAtANewAddress(t *testing.T) {
	t.Parallel()
	const newIP = "127.0.0.4"
	probe, err := net.Listen("tcp", newIP+":0")
	if err != nil {
		t.Skipf("the machine has one loopback address: %v", err)
	}
	require.NoError(t, probe.Close())
	network := newNetwork(t)
	first, moved, movedWithoutNodes := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, moved, movedWithoutNodes)
	oldAddresses := []string{first.address, moved.address, movedWithoutNodes.address}
	other, informed := attachNetwork(t, network), attachNetwork(t, network)
	for _, restarted := range []*testAgent{moved, movedWithoutNodes} {
		restarted.stop()
		restarted.address, restarted.options.BindHost = newIP+":0", newIP
		restarted.serve(t)
	}
	addresses := []string{first.address, moved.address, movedWithoutNodes.address}
	_, err = Up(t.Context(), network, UpOptions{HostAddresses: addresses})
	require.NoError(t, err)

	stored, err := network.ReadState()
	require.NoError(t, err)
	changeStoredState(t, informed, func(current *spec.State) { current.Registry = stored.Registry }) // As if the old addresses had still answered.
	require.NoError(t, other.AdoptChanges(t.Context()))
	require.NoError(t, informed.AdoptChanges(t.Context()))
	for _, directory := range []*apply.Executor{network, other, informed} {
		hosts, err := directory.ListHosts()
		require.NoError(t, err)
		require.Equal(t, addresses, collections.Map(hosts, func(record inventory.HostRecord) string { return record.Address }))
		nodes, err := directory.ListNodes()
		require.NoError(t, err)
		status := getStatuses(t, directory)[1]
		require.True(t, status.IsServing() && strings.HasPrefix(status.PeerAddress, newIP), "%+v", status)
		require.Equal(t, status.Node, nodes[1])
	}

	require.NoError(t, errors.Join(Attach(t.Context(), other, network.GetPath(spec.OperatorFileName), oldAddresses), other.AdoptChanges(t.Context())))
	attached, err := other.ListHosts()
	require.NoError(t, err)
	var violation error
	if len(attached) != len(addresses) {
		violation = fmt.Errorf("the directory lists %d hosts, expected %d", len(attached), len(addresses))
	}
	knownissue.ExpectFailure(t, "old-operator-file-keeps-moved-address", violation)

	_, port, _ := net.SplitHostPort(first.address)
	_, err = Up(t.Context(), network, UpOptions{HostAddresses: []string{"localhost:" + port}})
	requireErrorText(t, err, "the same host ID")
}

func TestHostsThatSwapAddressesKeepTheirNodes(t *testing.T) {
	current := &spec.State{
		Hosts: []inventory.HostRecord{{ID: "A", Address: "a:1"}, {ID: "B", Address: "b:1"}, {Address: "c:1"}, {ID: "D", Address: "d:1"}},
		Nodes: []spec.NodeEntry{{Node: inventory.Node{Name: "n0", Host: "a:1"}}, {Node: inventory.Node{Name: "n1", Host: "c:1"}}, {Node: inventory.Node{Name: "n2", Host: "d:1"}}},
	}
	moves, err := findMoves(current, map[string]observe.HostAnswer{
		"a:1": {Description: host.Description{ID: "B"}}, "b:1": {Description: host.Description{ID: "A"}},
		"d:1": {Description: host.Description{ID: "C"}, Nodes: []host.NodeStatus{{NodeInfo: host.NodeInfo{Name: "n1"}, WasStarted: true}}},
	})
	require.NoError(t, err)
	current.ApplyMoves(moves)
	require.Equal(t, []string{"b:1", "d:1", "d.invalid:7400"}, collections.Map(current.Nodes, func(entry spec.NodeEntry) string { return entry.Host }))
}

func TestHostThatReturnsEmptyIsTakenBack(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, emptied := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, emptied)
	emptied.stop()
	previous := host.NewLocal(emptied.options)
	emptied.options.RootDirectory = t.TempDir()
	emptied.serve(t)
	t.Cleanup(func() { require.NoError(t, host.NewLocal(emptied.options).Uninstall(context.Background())) })
	_, err := Up(t.Context(), network, UpOptions{})
	requireErrorText(t, err, "n1, which still runs")

	require.NoError(t, previous.Uninstall(t.Context()))
	_, err = Up(t.Context(), network, UpOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"n0", "n1"}, findNames(t, network, inventory.NodeStatus.IsServing))
}

func TestUpNamesWhyALostNodeCannotBeCreatedAgain(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	_, err := Down(t.Context(), network, DownOptions{})
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(started.options.RootDirectory))
	_, err = Up(t.Context(), network, UpOptions{})
	requireErrorText(t, err, `the host cannot create it again: release "default" is not on the host`)
}

func TestStatusSaysWhatToDoAboutASilentHost(t *testing.T) {
	statuses := []inventory.NodeStatus{{Node: inventory.Node{Name: "n0", Host: "a.example:7400", State: inventory.Active}, HostUnreachable: true}}
	report := observe.BuildReport(statuses)
	report.AddDiagnosis(inventory.Inventory{Nodes: statuses})
	require.Len(t, report.Findings, 1)
	require.Regexp(t, "a.example:7400.*snownet up --hosts", report.Findings[0])
	require.NotRegexp(t, "remove|recover", report.Findings[0]+report.Advice)
}

func TestOperatorFileOfAnEarlierNetworkIsRefused(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	earlierPath := t.TempDir() + "/" + spec.OperatorFileName
	require.NoError(t, os.Rename(network.GetPath(spec.OperatorFileName), earlierPath))
	_, err := Down(t.Context(), network, DownOptions{Delete: true})
	require.NoError(t, err)
	startOnAgents(t, network, 1, started)
	requireErrorText(t, Attach(t.Context(), newNetwork(t), earlierPath, nil), "an earlier network")
}

func TestHostsFileIsReadAsPeopleSaveIt(t *testing.T) {
	const text = "\"a.example\",,\r[::1]\u00A0\r\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, input := range []string{text, utf16} {
		addresses, err := spec.ParseHosts(strings.NewReader(input))
		requireNames(t, addresses, err, "a.example:7400", "[::1]:7400")
	}
	for input, expected := range map[string]string{utf16[2:]: "save it as UTF-8", "a\nA": "repeats", "a,b": "line 1"} {
		_, err := spec.ParseHosts(strings.NewReader(input))
		requireErrorText(t, err, expected)
	}
}

func TestLostStateFileOrphansNoNode(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	expected, err := network.ListNodes()
	require.NoError(t, err)
	require.NoError(t, os.Remove(network.GetPath(spec.StateFileName)))
	requireErrorText(t, network.CheckExists(), "its nodes may be running")
	stopped, err := Down(t.Context(), network, DownOptions{})
	requireNames(t, stopped, err, "n0", "n1")
	nodes, err := network.ListNodes()
	require.NoError(t, err)
	require.Equal(t, expected, nodes)
}

func TestNodeDirectoryOfAnotherNetworkIsNamed(t *testing.T) {
	t.Parallel()
	network, other := startNetwork(t, UpOptions{NodeCount: 1}), startNetwork(t, UpOptions{NodeCount: 1})
	applyFault(t, network, host.Kill, "n0")
	applyFault(t, other, host.Kill, "n0")
	require.NoError(t, hosttest.RemoveNodeFiles(network.GetDirectory(), "n0"))
	require.NoError(t, os.CopyFS(network.GetPath("nodes", "n0"), os.DirFS(other.GetPath("nodes", "n0"))))
	_, err := Fault(t.Context(), network, FaultOptions{Action: host.Start, Selector: selectNames("n0")})
	requireErrorText(t, err, "belongs to another network")
	require.Contains(t, getStatuses(t, network)[0].Reason, "belongs to another network")
}
