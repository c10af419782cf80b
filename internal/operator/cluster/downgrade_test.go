package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
)

func TestNoNodeStartsOnAReleaseThatCannotReadItsData(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.NoError(t, AddRelease(t.Context(), network, hosttest.NextProtocolRelease, writeMockBinary(t, hosttest.NextProtocolRelease, "")))
	applyFault(t, network, host.Kill, "n0", "n1")
	_, err := Up(t.Context(), network, UpOptions{ToRelease: hosttest.NextProtocolRelease})
	require.NoError(t, err)

	const refusal = "cannot read the chain that n0 has stored"
	for range 2 { // The nodes run at first, and are then stopped.
		_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: plan.Selector{All: true}, Release: host.DefaultRelease, Force: true})
		requireErrorText(t, err, refusal)
		_, err = Up(t.Context(), network, UpOptions{ToRelease: host.DefaultRelease})
		requireErrorText(t, err, refusal)
		applyFault(t, network, host.Kill, "n0", "n1")
	}
	_, err = network.ApplyAction(t.Context(), host.ActionRequest{Action: host.Start, Names: []string{"n0"}, Release: host.DefaultRelease})
	requireErrorText(t, err, refusal)
	requireErrorText(t, network.Local.SetRelease(t.Context(), "n0", host.DefaultRelease), refusal)
	_, err = Up(t.Context(), network, UpOptions{})
	requireNames(t, inventory.ListNames(plan.FilterByRelease(getStatuses(t, network), hosttest.NextProtocolRelease)), err, "n0", "n1")
}
