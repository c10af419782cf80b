package cluster

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func attachNetwork(t *testing.T, original *Network) *Network {
	t.Helper()
	attached := newNetwork(t)
	require.NoError(t, attached.Attach(t.Context(), original.getPath(OperatorFileName), nil))
	return attached
}

type interceptingTransport struct {
	http.RoundTripper
	beforeAction func()
}

func (i interceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "apply-action") {
		i.beforeAction()
	}
	return i.RoundTripper.RoundTrip(request)
}

// interceptFirstAction calls run between network's next decision and the action that follows from it.
func interceptFirstAction(network *Network, run func()) {
	network.agentClient = &http.Client{Transport: interceptingTransport{network.agentClient.Transport, sync.OnceFunc(run)}}
}

func TestTwoOperatorsDrainsKeepAnArchive(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	startOnAgents(t, first, 6, startAgent(t, first, host.Options{}))
	second := attachNetwork(t, first)
	var firstErr error
	interceptFirstAction(second, func() { _, firstErr = first.Drain(t.Context(), selectNames("n0")) })
	_, err := second.Drain(t.Context(), selectNames("n1"))
	requireNames(t, findNames(t, first, holdsWholeHistory), errors.Join(firstErr, err), "n2")
}

func TestTwoOperatorsRestartsKeepTheQuorum(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	startOnAgents(t, first, 4, startAgent(t, first, host.Options{}))
	second := attachNetwork(t, first)
	var firstErr error
	interceptFirstAction(second, func() {
		_, firstErr = first.Restart(cancelOnWait(t, first), RestartOptions{Selector: selectNames("n2")})
	})
	names, err := second.Restart(t.Context(), RestartOptions{Selector: selectNames("n1")})
	requireNames(t, names, err, "n1")
	require.ErrorIs(t, firstErr, inventory.ErrQuorum)
	names, err = first.Restart(t.Context(), RestartOptions{Selector: selectNames("n2")})
	requireNames(t, names, err, "n2")
}

func TestHostRefusesADrainWhoseAnnouncementHasExpired(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	started := startAgent(t, network, host.Options{})
	startOnAgents(t, network, 4, started)
	var agingErr error
	interceptFirstAction(network, func() {
		paths, _ := filepath.Glob(filepath.Join(started.options.RootDirectory, "nodes", "n1", "deletion-*"))
		for _, path := range paths {
			agingErr = os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
		}
	})
	_, err := network.Drain(t.Context(), selectNames("n1"))
	require.NoError(t, agingErr)
	requireErrorText(t, err, "run it again")
	names, err := network.Drain(t.Context(), selectNames("n1"))
	requireNames(t, names, err, "n1")
}

func TestHostRemovalDrainsAnotherOperatorsNodes(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	kept, removed := startAgent(t, first, host.Options{}), startAgent(t, first, host.Options{})
	startOnAgents(t, first, 3, kept)
	startOnAgents(t, first, 3, kept, removed)
	second := attachNetwork(t, first)
	_, addErr := second.Add(t.Context(), AddOptions{Archive: true})
	_, drainErr := second.Drain(t.Context(), selectNames("n0"))
	require.NoError(t, errors.Join(addErr, drainErr))
	result, err := first.RemoveHosts(t.Context(), []string{removed.address}, false)
	requireNames(t, result.Nodes, err, "n1003")
	requireNames(t, findNames(t, first, holdsWholeHistory), nil, "n1")
}

func TestDownAndUpCoverAnotherOperatorsNodes(t *testing.T) {
	t.Parallel()
	adder := newNetwork(t)
	startOnAgents(t, adder, 1, startAgent(t, adder, host.Options{}), startAgent(t, adder, host.Options{}))
	stopper, starter := attachNetwork(t, adder), attachNetwork(t, adder)
	_, err := adder.Add(t.Context(), AddOptions{Count: 2})
	require.NoError(t, err)
	stopped, err := stopper.Down(t.Context(), DownOptions{})
	requireNames(t, stopped, err, "n0", "n1", "n2")
	require.Empty(t, findNames(t, adder, isRunning))
	_, err = starter.Up(t.Context(), UpOptions{})
	requireNames(t, findNames(t, adder, isRunning), err, "n0", "n1", "n2")
}

func TestSilentHostWithoutListedNodesMayHoldTheArchive(t *testing.T) {
	t.Parallel()
	original := newNetwork(t)
	silent := startAgent(t, original, host.Options{})
	startOnAgents(t, original, 2, silent, startAgent(t, original, host.Options{}))
	silent.stop()
	attached := attachNetwork(t, original)
	var report *Report
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "n1 answers", func() bool {
		var err error
		report, err = attached.GetStatus(t.Context(), Selector{})
		return err == nil && report.AcceptedHeight > 0
	})
	require.Contains(t, report.UnreachableHosts, silent.address)
	require.Contains(t, report.Findings[0], silent.address+" may")
	_, err := attached.RemoveHosts(t.Context(), []string{silent.address}, false)
	require.ErrorIs(t, err, inventory.ErrHistory)
	_, err = attached.Down(t.Context(), DownOptions{})
	requireErrorText(t, err, "others may still run: host "+silent.address)
}
