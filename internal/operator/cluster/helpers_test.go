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

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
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
func newNetwork(t testing.TB) *apply.Executor {
	t.Helper()
	network, err := apply.NewExecutor(filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	t.Cleanup(func() {
		if _, err := Down(context.Background(), network, DownOptions{Delete: true, Force: true}); err != nil && !errors.Is(err, spec.ErrNoNetwork) {
			t.Error(err)
		}
	})
	return network
}

func startNetwork(t *testing.T, options UpOptions) *apply.Executor {
	t.Helper()
	network := newNetwork(t)
	options.AccountCount = 10
	_, err := Up(t.Context(), network, options)
	require.NoError(t, err)
	return network
}

func getStatuses(t *testing.T, network *apply.Executor) []inventory.NodeStatus {
	t.Helper()
	statuses, err := network.CollectStatuses(t.Context(), nil, observe.DecisionLimits)
	require.NoError(t, err)
	return statuses
}

func findNames(t *testing.T, network *apply.Executor, isMatch func(inventory.NodeStatus) bool) []string {
	t.Helper()
	return inventory.ListNames(collections.Filter(getStatuses(t, network), isMatch))
}

func selectNames(names ...string) plan.Selector { return plan.Selector{Names: names} }

func applyFault(t *testing.T, network *apply.Executor, action host.Action, names ...string) {
	t.Helper()
	_, err := Fault(t.Context(), network, FaultOptions{Action: action, Selector: selectNames(names...)})
	require.NoError(t, err)
}

func addMockRelease(t *testing.T, network *apply.Executor, name string) {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, AddRelease(t.Context(), network, name, executable))
}
