package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestAttachSkipsAHostOfAnEarlierNetwork(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	foreign, second := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 3, foreign, second)
	foreign.stop()
	_, err := Down(t.Context(), network, DownOptions{Delete: true, Force: true})
	require.NoError(t, err)
	foreign.serve(t)
	startOnAgents(t, network, 1, foreign, second)
	attached := attachNetwork(t, network)
	require.Equal(t, []string{"n0"}, findNames(t, attached, inventory.NodeStatus.IsPresent))
	names, err := Add(t.Context(), attached, AddOptions{})
	requireNames(t, names, err, "n1")
}

func TestAttachSkipsAHostWithDamagedAccounts(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	damaged, intact := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, damaged, intact)
	path := filepath.Join(damaged.options.RootDirectory, host.GenesisDirectoryName, chain.AccountsFileName)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, statefile.Write(vfs.OS{}, path, make([]byte, len(expected))))
	accounts, err := os.ReadFile(attachNetwork(t, network).GetPath(host.GenesisDirectoryName, chain.AccountsFileName))
	require.NoError(t, err)
	require.Equal(t, expected, accounts)
}

func TestAttachReusesNoNameOfAnEmptiedHost(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, emptied := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, first, emptied)
	names, err := Add(t.Context(), network, AddOptions{})
	requireNames(t, names, err, "n1")
	require.NoError(t, host.NewLocal(emptied.options).Uninstall(t.Context()))
	names, err = Add(t.Context(), attachNetwork(t, network), AddOptions{})
	requireNames(t, names, err, "n1002")
}

func TestEveryDirectoryAddsNodesWithTheLatestRetention(t *testing.T) {
	t.Parallel()
	const retentionBytes = 64 << 20
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, started)
	earlier := attachNetwork(t, network)
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, RetentionBytes: retentionBytes})
	require.NoError(t, err)
	for _, attached := range []*apply.Executor{earlier, attachNetwork(t, network)} {
		names, err := Add(t.Context(), attached, AddOptions{})
		require.NoError(t, err)
		config, err := statefile.ReadJSON[nodeconfig.Config](filepath.Join(started.options.RootDirectory, "nodes", names[0], "node.json"))
		require.NoError(t, err)
		require.EqualValues(t, retentionBytes, config.RetentionBytes)
	}
}

func TestAttachingAgainKeepsTheAnnouncedEpoch(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 1, startAgent(t, network, host.Options{}))
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		current.Settings.Epoch = 3
		return nil
	}))
	require.NoError(t, Attach(t.Context(), network, network.GetPath(spec.OperatorFileName), nil))
	current, err := network.ReadState()
	require.NoError(t, err)
	require.EqualValues(t, 3, current.Settings.Epoch)
}

func TestAttachKeepsWhatItKnowsOfANodeWhoseRecordIsUnavailable(t *testing.T) {
	known := spec.NodeEntry{Node: inventory.Node{Name: "n1", Site: "east", Host: "a:7400", Archive: true, State: inventory.Drained}}
	existing, record := &spec.State{Nodes: []spec.NodeEntry{known}}, inventory.HostRecord{Address: "a:7400", Site: "west"}
	var report host.NodeStatus
	report.Name = "n1"
	require.Equal(t, known, buildAttachedEntry(existing, record, report))
	require.Equal(t, "west", buildAttachedEntry(new(spec.State), record, report).Site)
}

func TestAttachKeepsTheNodesOfAConcurrentAdd(t *testing.T) {
	newEntry := func(name string) spec.NodeEntry {
		return spec.NodeEntry{Node: inventory.Node{Name: name, Host: "a:7400"}}
	}
	existing := &spec.State{Nodes: []spec.NodeEntry{newEntry("n0"), newEntry("n1")}}
	latest := &spec.State{Nodes: []spec.NodeEntry{newEntry("n0"), newEntry("n1"), newEntry("n2")}, Settings: spec.Settings{NextNodeIndex: 3}}
	collected := &spec.State{Hosts: []inventory.HostRecord{{Address: "a:7400"}}}
	keepConcurrentChanges(collected, existing, latest, func(entry spec.NodeEntry) bool { return entry.Name == "n1" })
	require.Equal(t, latest.Nodes[1:], collected.Nodes)
	require.Equal(t, 3, collected.Settings.NextNodeIndex)
}
