package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

// No registry names the hosts of these validators, as when release 4 has added them.
func TestStoppedNetworkStillAccountsForTheMembersOfItsLastRoster(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		members                  []string
		isStoppable, isDeletable bool
	}{
		"on an unlisted host": {[]string{"n7"}, false, false},
		"a majority by hand":  {[]string{"extra0", "extra1", "extra2"}, true, false},
		"a minority by hand":  {[]string{"extra0"}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startNetwork(t, UpOptions{NodeCount: 2})
			runDown(t, network)
			require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
				for _, member := range test.members {
					current.UnmanagedNodes = append(current.UnmanagedNodes, inventory.Node{Name: member, State: inventory.Active, Unmanaged: true})
				}
				return nil
			}))
			_, err := Down(t.Context(), network, DownOptions{})
			require.Equal(t, test.isStoppable, err == nil, "error %v", err)
			if _, err = Down(t.Context(), network, DownOptions{Delete: true}); test.isDeletable {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, plan.ErrUnchecked)
			require.ErrorContains(t, err, test.members[0])
			require.DirExists(t, getStatuses(t, network)[0].DataDirectory)
		})
	}
}

func TestAttachForgetsTheHostsOfTheNetworkBeforeARestore(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	startOnAgents(t, network, 1, startAgent(t, network, host.Options{}))
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		current.Registry = current.Registry.RegisterHosts(nil, []inventory.HostRecord{{ID: "earlier", Address: agent.FormatPlaceholderAddress("earlier")}})
		return nil
	}))
	require.NoError(t, Attach(t.Context(), network, network.GetPath(spec.OperatorFileName), nil))
	runDown(t, network)
}

func TestAttachOfAnEarlierOperatorFileOmitsARemovedDeadHost(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	kept, dead := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
	startOnAgents(t, network, 2, kept, dead)
	stale := attachNetwork(t, network)
	dead.stop()
	_, err := RemoveHosts(t.Context(), network, []string{dead.address}, true)
	require.NoError(t, err)
	runDown(t, attachNetwork(t, stale))
}

func TestUpgradeMovesAMemberThatMissedItsDrain(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 3})
	addMockRelease(t, network, "next")
	runDown(t, network)
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n2"}, func(entry *spec.NodeEntry) { entry.State = inventory.Drained }))
	_, err := Up(t.Context(), network, UpOptions{ToRelease: "next"})
	require.NoError(t, err)
	require.Empty(t, plan.FilterByRelease(getStatuses(t, network), host.DefaultRelease))
}
