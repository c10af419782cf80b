package host

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func TestMain(m *testing.M) { hosttest.RunTestsOrMock(m) }

func buildGenesis(t *testing.T, id chain.ValidatorID) *chain.Genesis {
	t.Helper()
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), make(chain.Accounts, chain.AccountSize), []chain.Validator{{ID: id, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	return genesis
}

func newInstalledHost(t *testing.T, options Options) *Local {
	t.Helper()
	options.RootDirectory = t.TempDir()
	local := NewLocal(options)
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, local.AddRelease(DefaultRelease, executable))
	require.NoError(t, local.Install(t.Context(), Installation{Genesis: buildGenesis(t, 1).Bytes()}))
	t.Cleanup(func() { require.NoError(t, local.Uninstall(context.Background())) })
	return local
}

func createNodes(t *testing.T, local *Local, names ...string) ([]NodeInfo, error) {
	t.Helper()
	var request CreateRequest
	for _, name := range names {
		request.Nodes = append(request.Nodes, NodeSpec{Name: name, Site: "site0", Release: DefaultRelease})
	}
	return local.CreateNodes(t.Context(), request)
}

func applyAction(t *testing.T, local *Local, action Action, names ...string) {
	t.Helper()
	if failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: action, Names: names}); err != nil || len(failures) > 0 {
		t.Fatalf("%s: error %v, failures %v", action, err, failures)
	}
}

func waitForStatus(t *testing.T, local *Local, name string, isExpected func(NodeStatus) bool) (status NodeStatus) {
	t.Helper()
	clocktest.WaitUntil(t, hosttest.WaitTimeout, name+" has the expected status", func() bool {
		statuses, err := local.GetStatus(t.Context(), StatusRequest{Names: []string{name}, ProbeTimeoutMs: 1000})
		require.NoError(t, err)
		status = statuses[0]
		return isExpected(status)
	})
	return status
}

func hasDetail(status NodeStatus) bool { return status.Detail != nil }

func TestConcurrentStartsSpawnOneProcess(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() { _, _ = local.ApplyAction(t.Context(), ActionRequest{Action: Start}) })
	}
	workers.Wait()
	waitForStatus(t, local, "n0", hasDetail)
	if _, err := os.Stat(local.getPath(nodesDirectoryName, "n0", outputFileName+".1")); err == nil {
		t.Fatal("the node was started more than once")
	}
}

func TestCopiedDirectoryControlsNoOriginalProcess(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	applyAction(t, local, Start)
	pid := waitForStatus(t, local, "n0", hasDetail).PID
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(local.options.RootDirectory)))
	applyAction(t, NewLocal(Options{RootDirectory: copyDirectory}), Kill)
	if status := waitForStatus(t, local, "n0", func(NodeStatus) bool { return true }); status.PID != pid {
		t.Fatalf("the original has process %d, expected %d", status.PID, pid)
	}
}

func TestStopEndsAPausedNode(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	applyAction(t, local, Start)
	waitForStatus(t, local, "n0", hasDetail)
	applyAction(t, local, Pause)
	waitForStatus(t, local, "n0", func(status NodeStatus) bool { return status.Paused })
	applyAction(t, local, Stop)
	if status := waitForStatus(t, local, "n0", func(NodeStatus) bool { return true }); status.PID != 0 {
		t.Fatalf("process %d still runs after Stop", status.PID)
	}
}

func TestSuperviseRestoresOnlyNodesThatShouldRun(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0", "n1", "n2")
	require.NoError(t, err)
	applyAction(t, local, Start, "n1", "n2")
	applyAction(t, local, Kill, "n1")
	crashed := waitForStatus(t, local, "n2", hasDetail)
	require.NoError(t, syscall.Kill(crashed.PID, syscall.SIGKILL))

	ctx, cancel := context.WithCancel(t.Context())
	var supervisor sync.WaitGroup
	supervisor.Go(func() { NewLocal(local.options).Supervise(ctx, slog.New(slog.DiscardHandler)) })
	waitForStatus(t, local, "n2", func(status NodeStatus) bool { return hasDetail(status) && status.PID != crashed.PID })
	cancel()
	supervisor.Wait()
	statuses, err := local.GetStatus(t.Context(), StatusRequest{})
	if err != nil || statuses[0].PID != 0 || statuses[1].PID != 0 || statuses[2].APIURL != crashed.APIURL {
		t.Fatalf("statuses %+v and error %v, expected only n2 to run, at %s", statuses, err, crashed.APIURL)
	}
}

func TestCrashIsReportedUntilACommandStartsTheNode(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	applyAction(t, local, Start, "n0")
	restartAfterExit := func(output string) NodeStatus {
		require.NoError(t, syscall.Kill(waitForStatus(t, local, "n0", hasDetail).PID, syscall.SIGKILL))
		waitForStatus(t, local, "n0", func(status NodeStatus) bool { return status.PID == 0 })
		current, err := local.readRecord("n0")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(current.getPath(outputFileName), []byte(output), 0o600))
		require.True(t, local.restoreNode(t.Context(), "n0", slog.New(slog.DiscardHandler)))
		return waitForStatus(t, local, "n0", hasDetail)
	}
	require.Empty(t, restartAfterExit("").LastCrash)
	require.Equal(t, "exited: panic: planted", restartAfterExit("panic: planted\n").LastCrash)
	applyAction(t, local, Kill, "n0")
	applyAction(t, local, Start, "n0")
	require.Empty(t, waitForStatus(t, local, "n0", hasDetail).LastCrash)
}

func TestPortsOfStoppedNodesAreNotReused(t *testing.T) {
	probe, err := createNodes(t, newInstalledHost(t, Options{}), "n0")
	require.NoError(t, err)
	_, portText, _ := net.SplitHostPort(probe[0].PeerAddress)
	var ports PortRange
	require.NoError(t, ports.UnmarshalText([]byte(portText+"-65535")))
	ports.Last = ports.First + 1
	t.Setenv("TMPDIR", t.TempDir())
	if _, err := createNodes(t, newInstalledHost(t, Options{Ports: ports}), "n0"); err == nil || !strings.Contains(err.Error(), portText) {
		t.Fatalf("error %v, expected one that names the exhausted range", err)
	}
}

func TestInvalidNamesAreRefused(t *testing.T) {
	local := newInstalledHost(t, Options{})
	for _, spec := range []NodeSpec{
		{Name: "../n0", Site: "site0", Release: DefaultRelease},
		{Name: "n0", Site: "a b", Release: DefaultRelease},
		{Name: "n0", Site: "site0", Release: "../releases/" + DefaultRelease},
		{Name: "n0", Site: "site0", Release: "missing"},
	} {
		if _, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{spec}}); err == nil || local.HasNodes() {
			t.Errorf("%+v was not refused", spec)
		}
	}
	if failures, _ := local.ApplyAction(t.Context(), ActionRequest{Action: Delete, Names: []string{".."}}); len(failures) != 1 {
		t.Errorf("deleting the name .. gave the failures %v, expected one", failures)
	}
}

func TestForeignFilesAreRefused(t *testing.T) {
	local := newInstalledHost(t, Options{})
	if err := local.Install(t.Context(), Installation{Genesis: buildGenesis(t, 2).Bytes()}); err == nil {
		t.Error("a second network was installed")
	}
	other := []byte("other accounts")
	for _, hash := range []chain.Hash{chain.ComputeHash(other), buildGenesis(t, 1).AccountsHash} {
		if err := local.WriteFile(t.Context(), File{Kind: AccountsFile, Hash: hash}, bytes.NewReader(other)); err == nil {
			t.Errorf("other accounts were stored under the hash %s", hash)
		}
	}
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	if err := local.AddRelease(DefaultRelease, local.getPath(settingsFileName)); err == nil {
		t.Error("a release in use was replaced")
	}
}

func TestLogCursorFollowsAppendsAndRotation(t *testing.T) {
	path := filepath.Join(t.TempDir(), logFileName)
	require.NoError(t, os.WriteFile(path, []byte("a\nb\nc\npart"), 0o600))
	var offset int64
	if lines, err := readLastLines(path, &offset, 2); err != nil || !slices.Equal(lines, []string{"b", "c"}) {
		t.Fatalf("last lines %q and error %v, expected b and c", lines, err)
	}
	for _, step := range [][2]string{{"a\nb\nc\npartial\n", "partial"}, {"new\n", "new"}} {
		require.NoError(t, os.WriteFile(path, []byte(step[0]), 0o600))
		if lines, err := readLinesFrom(path, &offset); err != nil || !slices.Equal(lines, step[1:]) {
			t.Fatalf("new lines %q and error %v, expected %q", lines, err, step[1])
		}
	}
}

func FuzzPortRange(f *testing.F) {
	for _, seed := range []string{"10000-15999", "1025-1026", "5-4", "-", "70000-70001"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var ports PortRange
		if ports.UnmarshalText([]byte(text)) == nil && ((ports.Last+1)/2 <= (ports.First+1)/2 || ports.First < 1024 || ports.Last > 65535) {
			t.Fatalf("%q was accepted as %+v, which holds no usable pair", text, ports)
		}
	})
}

// A lock file there could be created by a waiter while Delete is emptying the directory.
func TestLockingANodeCreatesNothingInItsDirectory(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := createNodes(t, local, "n0")
	require.NoError(t, err)
	listFiles := func() []string {
		paths, err := filepath.Glob(local.getPath(nodesDirectoryName, "n0", "*"))
		require.NoError(t, err)
		return paths
	}
	before := listFiles()
	require.NoError(t, local.RunWhileStopped(t.Context(), "n0", func(StoppedDisk) error {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, local.RunWhileStopped(ctx, "n0", func(StoppedDisk) error { return nil }), context.DeadlineExceeded)
		return nil
	}))
	require.Equal(t, before, listFiles())
}
