package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestNoNodeStartsOnAReleaseThatCannotReadItsData(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, network.AddRelease(t.Context(), hosttest.NextProtocolRelease, writeMockBinary(t, hosttest.NextProtocolRelease, "")))
	applyFault(t, network, host.Kill, "n0", "n1")
	_, err := network.Up(t.Context(), UpOptions{ToRelease: hosttest.NextProtocolRelease})
	require.NoError(t, err)

	const refusal = "cannot read the chain that n0 has stored"
	for range 2 { // The nodes run at first, and are then stopped.
		_, err = network.Restart(t.Context(), RestartOptions{Selector: Selector{All: true}, Release: host.DefaultRelease, Force: true})
		requireErrorText(t, err, refusal)
		_, err = network.Up(t.Context(), UpOptions{ToRelease: host.DefaultRelease})
		requireErrorText(t, err, refusal)
		applyFault(t, network, host.Kill, "n0", "n1")
	}
	_, err = network.applyAction(t.Context(), host.ActionRequest{Action: host.Start, Names: []string{"n0"}, Release: host.DefaultRelease})
	requireErrorText(t, err, refusal)
	requireErrorText(t, network.local.SetRelease(t.Context(), "n0", host.DefaultRelease), refusal)
	_, err = network.Up(t.Context(), UpOptions{})
	requireNames(t, inventory.ListNames(filterByRelease(getStatuses(t, network), hosttest.NextProtocolRelease)), err, "n0", "n1")
}
