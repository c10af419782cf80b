package cluster

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/statefile"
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

// Release 1's recover opens a data directory unless network.json, the node's record or its frames have a format version other than 1.
func TestRelease1sToolsRefuseANetworkOfThisRelease(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 1})
	const frameVersionOffset = 2
	frame, err := os.ReadFile(network.getPath("nodes", "n0", "data", "log", "identity"))
	require.NoError(t, err)
	highestVersion := int(frame[frameVersionOffset])
	for _, path := range []string{stateFileName, "nodes/n0/record.json"} {
		stored, err := statefile.ReadJSON[struct{ Version int }](network.getPath(path))
		require.NoError(t, err)
		highestVersion = max(highestVersion, stored.Version)
	}
	var violation error
	if highestVersion == 1 {
		violation = errors.New("all format versions are 1, so release 1 opens the data directory and quarantines its blocks")
	}
	knownissue.ExpectFailure(t, "release1-recover", violation)
}
