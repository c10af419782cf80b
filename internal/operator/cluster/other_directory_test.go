package cluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/storage/history"
)

func TestAnnouncementWhoseHostMissedTheWithdrawalEnds(t *testing.T) {
	for name, isOlderThanAgent := range map[string]bool{"with the agent": true, "at the next command": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork(t)
			started := startAgent(t, network, host.Options{})
			startOnAgents(t, network, 2, started)
			require.NoError(t, network.RunAnnounced(t.Context(), getStatuses(t, network)[1:], func(inventory.Inventory) error { return nil }, func(context.Context) error {
				started.stop()
				return nil
			}))
			paths, err := filepath.Glob(filepath.Join(started.options.RootDirectory, "nodes", "n1", "deletion-*"))
			require.NoError(t, err)
			require.Len(t, paths, 1)
			started.serve(t)
			isAnnounced := func(status inventory.NodeStatus) bool { return status.DeletionAnnounced }
			if isOlderThanAgent {
				require.NoError(t, os.Chtimes(paths[0], time.Time{}, time.Now().Add(-time.Minute)))
			} else {
				require.NoError(t, os.Chtimes(paths[0], time.Time{}, time.Now()))
				requireNames(t, findNames(t, network, isAnnounced), nil, "n1")
				runUp(t, network)
			}
			require.Empty(t, findNames(t, network, isAnnounced))
		})
	}
}

func TestEveryDirectorySeesAMissedDrain(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 3, startAgent(t, network, host.Options{}))
	other := attachNetwork(t, network)
	changeStoredState(t, network, func(current *spec.State) {
		current.Nodes[2].State, current.Registry.Drained = inventory.Drained, current.Registry.Drained.Add("n2")
	})
	require.NoError(t, network.PublishDepartures(t.Context()))
	requireNames(t, findNames(t, other, func(status inventory.NodeStatus) bool { return status.MissedDrain }), nil, "n2")
}

func TestDirectoryReadsTheRegistryOfAHostWithoutNodes(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	first, emptied, added := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, first, emptied)
	_, err := Drain(t.Context(), network, selectNames("n1"))
	require.NoError(t, err)
	require.NoError(t, deleteDrainedNodes(t.Context(), network, []string{"n1"}))
	outdated := attachNetwork(t, network)
	require.NoError(t, addHosts(t.Context(), network, []string{added.address}))
	current, err := network.ReadState()
	require.NoError(t, err)
	_, failures := network.SendRegistry(t.Context(), current, []string{emptied.address})
	require.Empty(t, failures)

	nextCommand, err := apply.NewExecutor(outdated.GetDirectory())
	require.NoError(t, err)
	require.NoError(t, nextCommand.AdoptChanges(t.Context()))
	hosts, err := outdated.ListHosts()
	require.NoError(t, err)
	require.Len(t, hosts, 3)
}

func TestAddJoinsNodesThatAllWaitForASuccessor(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n0", "n1"}, func(entry *spec.NodeEntry) {
		entry.State, entry.Owner = inventory.Draining, identifyExitedProcess()
	}))
	names, err := Add(t.Context(), network, AddOptions{})
	requireNames(t, names, err, "n2")
	names, err = Drain(t.Context(), network, selectNames("n0", "n1"))
	requireNames(t, names, err, "n0", "n1")
}

func TestFirstReleaseIsARollbackEvenIfItWasAddedLast(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	addMockRelease(t, network, "next")
	require.NoError(t, os.Chtimes(network.GetPath("releases", "next"), time.Time{}, time.Unix(1, 0)))
	runDown(t, network)
	_, err := Up(t.Context(), network, UpOptions{ToRelease: "next"})
	require.NoError(t, err)
	changeStoredState(t, network, func(current *spec.State) { current.EstablishedReleases = nil }) // As in another directory.
	isRollback, err := classifyReleaseChange(t.Context(), network, getStatuses(t, network), host.DefaultRelease)
	require.NoError(t, err)
	require.True(t, isRollback)
}

func TestUpFailsUntilAHostHasStoredTheAddedHost(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	listed, spare := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, listed)
	outdated := attachNetwork(t, network)
	registryPath := filepath.Join(listed.options.RootDirectory, host.GenesisDirectoryName, "registry.json")
	require.NoError(t, os.Remove(registryPath))
	require.NoError(t, os.MkdirAll(filepath.Join(registryPath, "fails-each-write"), 0o700))
	options := UpOptions{HostAddresses: []string{listed.address, spare.address}}
	for range 2 {
		_, err := Up(t.Context(), network, options)
		require.ErrorContains(t, err, "no host with a node has stored the list of hosts")
	}
	require.NoError(t, os.RemoveAll(registryPath))
	checkSpareIsKnown := func() error {
		require.NoError(t, outdated.AdoptChanges(t.Context()))
		hosts, err := outdated.ListHosts()
		if require.NoError(t, err); len(hosts) != 2 {
			return errors.New("the other directory lacks the spare host, so its revocations miss that host if its agent is of release 4")
		}
		return nil
	}
	knownissue.ExpectFailure(t, "revocation-misses-unpublished-host", checkSpareIsKnown())

	_, err := Up(t.Context(), network, options)
	require.NoError(t, err)
	require.NoError(t, checkSpareIsKnown())
}

func TestChangeOfStoresKeepsTheMarkerThatAnotherDirectoryHasWritten(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 2, startAgent(t, network, host.Options{}))
	storeDirectory := t.TempDir()
	stores := history.StoreConfig{URLs: []string{"file://" + storeDirectory}}
	first, err := network.SetDefaultHistoryStores(t.Context(), stores, nil)
	require.NoError(t, err)
	outdated := attachNetwork(t, network)
	require.NoError(t, os.RemoveAll(filepath.Join(storeDirectory, history.BlockObjectPrefix)))
	replaced, err := network.SetDefaultHistoryStores(t.Context(), stores, stores.URLs)
	require.NoError(t, err)
	require.NotEqual(t, first.IDs, replaced.IDs)

	extended, err := outdated.SetDefaultHistoryStores(t.Context(), history.StoreConfig{URLs: []string{stores.URLs[0], "file://" + t.TempDir()}}, nil)
	require.NoError(t, err)
	require.Subset(t, extended.IDs, replaced.IDs)
}

func TestDiscardChecksTheStoresThatAnotherDirectoryHasSet(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 2, startAgent(t, network, host.Options{}))
	outdated, storeURL := attachNetwork(t, network), "file://"+t.TempDir()
	_, err := network.SetDefaultHistoryStores(t.Context(), history.StoreConfig{URLs: []string{storeURL}}, nil)
	require.NoError(t, err)

	pruned := getStatuses(t, network)[0]
	pruned.AcceptedHeight, pruned.Detail.HistoryRanges = 20, inventory.Heights{{First: 10, Last: 20}}
	err = checkNoDiskHolds(t.Context(), outdated, inventory.Inventory{Nodes: []inventory.NodeStatus{pruned}}, inventory.Heights{{First: 1, Last: 9}})
	require.ErrorIs(t, err, inventory.ErrMayBeHeld)
	require.ErrorContains(t, err, "no archive node has listed the history store "+storeURL)
}
