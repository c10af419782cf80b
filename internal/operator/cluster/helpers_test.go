package cluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestMain(m *testing.M) { hosttest.RunTestsOrMock(m) }

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error %v, expected one that contains %q", err, expected)
	}
}

func requireNames(t *testing.T, names []string, err error, expected ...string) {
	t.Helper()
	if err != nil || !slices.Equal(names, expected) {
		t.Fatalf("names %v and error %v, expected %v", names, err, expected)
	}
}

// newNetwork returns a handle on an empty directory, whose network is deleted after the test.
func newNetwork(t testing.TB) *Network {
	t.Helper()
	network, err := New(filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	t.Cleanup(func() {
		if _, err := network.Down(context.Background(), DownOptions{Delete: true, Force: true}); err != nil && !errors.Is(err, ErrNoNetwork) {
			t.Error(err)
		}
	})
	return network
}

func startNetwork(t *testing.T, options UpOptions) *Network {
	t.Helper()
	network := newNetwork(t)
	options.AccountCount = 10
	_, err := network.Up(t.Context(), options)
	require.NoError(t, err)
	return network
}

func getStatuses(t *testing.T, network *Network) []NodeStatus {
	t.Helper()
	statuses, err := network.collectStatuses(t.Context(), nil, decisionLimits)
	require.NoError(t, err)
	return statuses
}

func findNames(t *testing.T, network *Network, isMatch func(NodeStatus) bool) []string {
	t.Helper()
	return inventory.ListNames(filterSlice(getStatuses(t, network), isMatch))
}

func selectNames(names ...string) Selector { return Selector{Names: names} }

func applyFault(t *testing.T, network *Network, action host.Action, names ...string) {
	t.Helper()
	_, err := network.Fault(t.Context(), FaultOptions{Action: action, Selector: selectNames(names...)})
	require.NoError(t, err)
}

func addMockRelease(t *testing.T, network *Network, name string) {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, network.AddRelease(t.Context(), name, executable))
}
