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

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func attachNetwork(t *testing.T, original *apply.Executor) *apply.Executor {
	t.Helper()
	attached := newNetwork(t)
	require.NoError(t, Attach(t.Context(), attached, original.GetPath(spec.OperatorFileName), nil))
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
func interceptFirstAction(network *apply.Executor, run func()) {
	network.AgentClient = &http.Client{Transport: interceptingTransport{network.AgentClient.Transport, sync.OnceFunc(run)}}
}

func TestTwoOperatorsDrainsKeepAnArchive(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	startOnAgents(t, first, 6, startAgent(t, first, host.Options{}))
	second := attachNetwork(t, first)
	var firstErr error
	interceptFirstAction(second, func() { _, firstErr = Drain(t.Context(), first, selectNames("n0")) })
	_, err := Drain(t.Context(), second, selectNames("n1"))
	requireNames(t, findNames(t, first, holdsWholeHistory), errors.Join(firstErr, err), "n2")
}

func TestTwoOperatorsRestartsKeepTheQuorum(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	startOnAgents(t, first, 4, startAgent(t, first, host.Options{}))
	second := attachNetwork(t, first)
	var firstErr error
	interceptFirstAction(second, func() {
		_, firstErr = Restart(cancelOnWait(t, first), first, plan.RestartOptions{Selector: selectNames("n2")})
	})
	names, err := Restart(t.Context(), second, plan.RestartOptions{Selector: selectNames("n1")})
	requireNames(t, names, err, "n1")
	require.ErrorIs(t, firstErr, inventory.ErrQuorum)
	names, err = Restart(t.Context(), first, plan.RestartOptions{Selector: selectNames("n2")})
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
	_, err := Drain(t.Context(), network, selectNames("n1"))
	require.NoError(t, agingErr)
	requireErrorText(t, err, "run it again")
	names, err := Drain(t.Context(), network, selectNames("n1"))
	requireNames(t, names, err, "n1")
}

func TestHostRemovalDrainsAnotherOperatorsNodes(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	kept, removed := startAgent(t, first, host.Options{}), startAgent(t, first, host.Options{})
	startOnAgents(t, first, 3, kept)
	startOnAgents(t, first, 3, kept, removed)
	second := attachNetwork(t, first)
	_, addErr := Add(t.Context(), second, AddOptions{Archive: true})
	_, drainErr := Drain(t.Context(), second, selectNames("n0"))
	require.NoError(t, errors.Join(addErr, drainErr))
	result, err := RemoveHosts(t.Context(), first, []string{removed.address}, false)
	requireNames(t, result.Nodes, err, "n1003")
	requireNames(t, findNames(t, first, holdsWholeHistory), nil, "n1")
}

func TestDownAndUpCoverAnotherOperatorsNodes(t *testing.T) {
	t.Parallel()
	adder := newNetwork(t)
	startOnAgents(t, adder, 1, startAgent(t, adder, host.Options{}), startAgent(t, adder, host.Options{}))
	stopper, starter := attachNetwork(t, adder), attachNetwork(t, adder)
	_, err := Add(t.Context(), adder, AddOptions{Count: 2})
	require.NoError(t, err)
	stopped, err := Down(t.Context(), stopper, DownOptions{})
	requireNames(t, stopped, err, "n0", "n1", "n2")
	require.Empty(t, findNames(t, adder, isRunning))
	_, err = Up(t.Context(), starter, UpOptions{})
	requireNames(t, findNames(t, adder, isRunning), err, "n0", "n1", "n2")
}

func TestSilentHostWithoutListedNodesMayHoldTheArchive(t *testing.T) {
	t.Parallel()
	original := newNetwork(t)
	silent := startAgent(t, original, host.Options{})
	startOnAgents(t, original, 2, silent, startAgent(t, original, host.Options{}))
	silent.stop()
	attached := attachNetwork(t, original)
	var report *observe.Report
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "n1 answers", func() bool {
		var err error
		report, err = attached.GetStatus(t.Context(), plan.Selector{})
		return err == nil && report.AcceptedHeight > 0
	})
	require.Contains(t, report.UnreachableHosts, silent.address)
	require.Contains(t, report.Findings[0], silent.address+" may")
	_, err := RemoveHosts(t.Context(), attached, []string{silent.address}, false)
	require.ErrorIs(t, err, inventory.ErrHistory)
	_, err = Down(t.Context(), attached, DownOptions{})
	requireErrorText(t, err, "others may still run: host "+silent.address)
}
