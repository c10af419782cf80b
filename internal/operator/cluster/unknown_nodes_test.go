package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

func changeStoredState(t *testing.T, network *apply.Executor, change func(*spec.State)) {
	t.Helper()
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		change(current)
		return nil
	}))
}

func requireUncheckedShutdown(t *testing.T, network *apply.Executor, expectedText string) {
	t.Helper()
	for _, options := range []DownOptions{{}, {Delete: true}} {
		_, err := Down(t.Context(), network, options)
		require.ErrorIs(t, err, plan.ErrUnchecked)
		require.ErrorContains(t, err, expectedText)
	}
	require.NoError(t, network.CheckExists())
}

// A host also lacks the record after it was removed, after its agent got another directory, and if another machine has its address.
func TestDownDoesNotCountAMissingRecordAsStopped(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, second := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, second)
	require.NoError(t, host.NewLocal(second.options).Uninstall(t.Context()))
	requireUncheckedShutdown(t, network, "no record of n1")
	_, err := Down(t.Context(), network, DownOptions{Delete: true, Force: true})
	require.NoError(t, err)
}

func TestInterruptedDeletionExplainsMissingRecordsUntilTheNextUp(t *testing.T) {
	t.Parallel()
	for name, isStartedAgain := range map[string]bool{"repeated": false, "started again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork(t)
			first, second := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
			startOnAgents(t, network, 2, first, second)
			second.stop()
			require.ErrorContains(t, deleteNetwork(t.Context(), network, false), "may still hold n1")
			if second.serve(t); !isStartedAgain {
				_, err := Down(t.Context(), network, DownOptions{Delete: true})
				require.NoError(t, err)
				return
			}
			runUp(t, network)
			require.NoError(t, host.NewLocal(first.options).Uninstall(t.Context()))
			requireUncheckedShutdown(t, network, "no record of n0")
		})
	}
}

func TestDownFailsIfAllListedNodesHaveDrained(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	only := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 1, only)
	require.NoError(t, host.NewLocal(only.options).Uninstall(t.Context()))
	changeStoredState(t, network, func(current *spec.State) { current.Nodes[0].State = inventory.Drained })
	requireUncheckedShutdown(t, network, "all listed nodes have drained")
}

func TestRemoveHostsRefusesASilentHostThatMayHoldUnlistedValidators(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		unlistedNames  []string
		isFromRegistry bool
	}{"may hold n7": {unlistedNames: []string{"n7", "n8", "n9"}}, "no node runs": {isFromRegistry: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork(t)
			kept, silent := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
			startOnAgents(t, network, 2, kept)
			require.NoError(t, addHosts(t.Context(), network, []string{silent.address}))
			runDown(t, network)
			silent.stop()
			changeStoredState(t, network, func(current *spec.State) {
				current.Hosts[1].IsFromRegistry = test.isFromRegistry
				for _, unlistedName := range test.unlistedNames {
					current.UnmanagedNodes = append(current.UnmanagedNodes, inventory.Node{Name: unlistedName, State: inventory.Active, Unmanaged: true})
				}
			})
			_, err := RemoveHosts(t.Context(), network, []string{silent.address}, false)
			require.ErrorIs(t, err, inventory.ErrQuorum)
			require.ErrorContains(t, err, name)
			_, err = RemoveHosts(t.Context(), network, []string{silent.address}, true)
			require.NoError(t, err)
		})
	}
}

// startWithUnregisteredHost returns a directory that lacks the agent of n2, and the one that has added it as release 4 does.
func startWithUnregisteredHost(t *testing.T) (outdated, network *apply.Executor, agents []*testAgent) {
	t.Helper()
	network = newNetwork(t)
	agents = []*testAgent{startAgent(t, network, host.Options{Site: "east"}), startAgent(t, network, host.Options{Site: "west"})}
	startOnAgents(t, network, 2, agents[0])
	outdated = attachNetwork(t, network)
	require.NoError(t, addHosts(t.Context(), network, []string{agents[1].address}))
	_, err := Add(t.Context(), network, AddOptions{Count: 1, Site: "west"})
	require.NoError(t, err)
	for _, started := range agents {
		require.NoError(t, os.RemoveAll(filepath.Join(started.options.RootDirectory, host.GenesisDirectoryName, "registry.json")))
	}
	for _, directory := range []*apply.Executor{outdated, network} {
		changeStoredState(t, directory, func(current *spec.State) { current.Registry = inventory.Registry{} })
	}
	return outdated, network, agents
}

func TestUpgradePublishesTheHostsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	outdated, network, agents := startWithUnregisteredHost(t)
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: host.DefaultRelease, Force: true})
	require.NoError(t, err)
	runDown(t, outdated)
	_, running := listHostedNames(t, agents[1])
	require.Empty(t, running)
}

// recordMembers writes the roster that a validator records while it serves, which a mock does not.
func recordMembers(t *testing.T, hosting *testAgent, name string, members []inventory.Node) {
	t.Helper()
	epochs, err := host.NewLocal(hosting.options).OpenLineage(name)
	require.NoError(t, err)
	require.NoError(t, epochs.RecordMembers(collections.Map(members, func(member inventory.Node) p2p.Peer {
		return p2p.Peer{Validator: chain.Validator{ID: chain.ValidatorID(1 + inventory.ParseNodeIndex(member.Name)), Name: member.Name}, APIURL: member.APIURL}
	})))
}

func TestDownFindsAnUnregisteredHostWhileAllListedNodesAreStopped(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stoppedNames []string
		// informedNames have n2 in their roster.
		informedNames []string
	}{
		"running":               {[]string{"n0", "n1"}, []string{"n0"}},
		"silent":                {[]string{"n0", "n1", "n2"}, []string{"n0", "n1"}},
		"silent, in one roster": {[]string{"n0", "n1", "n2"}, []string{"n0"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outdated, network, agents := startWithUnregisteredHost(t)
			_, err := network.ApplyAction(t.Context(), host.ActionRequest{Action: host.Stop, Names: test.stoppedNames})
			require.NoError(t, err)
			nodes, err := network.ListNodes()
			require.NoError(t, err)
			recordMembers(t, agents[0], "n1", nodes[:2])
			for _, informedName := range test.informedNames {
				recordMembers(t, agents[0], informedName, nodes)
			}
			requireUncheckedShutdown(t, outdated, "no listed host controls n2")
			require.NoError(t, addHosts(t.Context(), outdated, []string{agents[1].address}))
			runDown(t, outdated)
			_, running := listHostedNames(t, agents[1])
			require.Empty(t, running)
		})
	}
}

func TestDirectoryFollowsAHostThatOnlyOneRegistryLists(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, second, added := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, second)
	outdated := attachNetwork(t, network)
	require.NoError(t, addHosts(t.Context(), network, []string{added.address}))
	current, err := network.ReadState()
	require.NoError(t, err)
	_, failures := network.SendRegistry(t.Context(), current, []string{first.address})
	require.Empty(t, failures)

	runDown(t, outdated)
	stored, err := outdated.ReadState()
	require.NoError(t, err)
	require.Len(t, stored.Hosts, 3)
}

func TestForgedRegistriesChangeNoHostOrName(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	agents := []*testAgent{startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})}
	startOnAgents(t, network, 3, agents...)
	expected, err := network.ReadState()
	require.NoError(t, err)
	forged := expected.Clone()
	forged.DeleteNodes([]string{"n7"})
	forged.SetHosts(append(slices.Clone(expected.Hosts[:2]), inventory.HostRecord{ID: "forged", Address: "127.0.0.1:1"}))
	for _, stolen := range agents[:2] {
		require.NoError(t, os.WriteFile(filepath.Join(stolen.options.RootDirectory, host.GenesisDirectoryName, "registry.json"), forged.Registry.Encode(), 0o600))
	}

	runDown(t, network)
	stored, err := network.ReadState()
	require.NoError(t, err)
	require.Equal(t, expected.Hosts, stored.Hosts)
	require.Equal(t, expected.Registry, stored.Registry)
}

func TestDirectoryFromBeforeARestoreChangesNoHostOrNode(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, second := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, second)
	outdated := attachNetwork(t, network)
	changeStoredState(t, network, func(current *spec.State) { (&spec.Origin{Epoch: 7}).AdoptSettings(current) })
	require.NoError(t, network.PublishSettings(t.Context(), []string{first.address, second.address}))
	changeStoredState(t, outdated, func(current *spec.State) { current.DeleteNodes([]string{"n9"}) })

	_, restartErr := Restart(t.Context(), outdated, plan.RestartOptions{Selector: plan.Selector{All: true}, RetentionBytes: 32 << 20})
	require.ErrorIs(t, restartErr, spec.ErrRestoredSince)
	unchanged, stateErr := outdated.ReadState()
	require.NoError(t, stateErr)
	require.Zero(t, unchanged.Settings.RetentionBytes)
	require.ErrorIs(t, outdated.SetDefaultRetention(t.Context(), 64<<20), spec.ErrRestoredSince)
	_, err := Up(t.Context(), outdated, UpOptions{})
	require.ErrorIs(t, err, spec.ErrRestoredSince)
	_, err = Add(t.Context(), outdated, AddOptions{Count: 1})
	require.ErrorIs(t, err, spec.ErrRestoredSince)
	_, err = RemoveHosts(t.Context(), outdated, []string{second.address}, true)
	require.ErrorIs(t, err, spec.ErrRestoredSince)
	require.NoError(t, outdated.PublishDepartures(t.Context()))

	attached := attachNetwork(t, network)
	runUp(t, attached)
	current, err := attached.ReadState()
	require.NoError(t, err)
	require.False(t, current.Registry.Deleted.Contains("n9"))
}
