package cluster

import (
	"errors"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

func TestUpRestoresTheSameNodesAfterAllAreKilled(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 4, SiteCount: 2})
	before := getStatuses(t, network)
	requireNames(t, findNames(t, network, func(status inventory.NodeStatus) bool { return status.Archive }), nil, "n0", "n1")
	for _, status := range before {
		require.NoError(t, syscall.Kill(status.PID, syscall.SIGKILL))
	}
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "all nodes are stopped", func() bool {
		return observe.BuildReport(getStatuses(t, network)).HealthCounts[inventory.HealthStopped] == 4
	})
	for range 2 {
		stopped, err := Down(t.Context(), network, DownOptions{})
		requireNames(t, stopped, err)
	}
	for range 2 {
		report, err := Up(t.Context(), network, UpOptions{NodeCount: 4})
		require.NoError(t, err)
		if !slices.EqualFunc(before, report.Nodes, func(a, b inventory.NodeStatus) bool { return a.Node == b.Node && b.IsServing() }) {
			t.Fatalf("nodes %+v, expected those of %+v", report.Nodes, before)
		}
	}
}

func TestConcurrentUpsShareADirectoryButNoPorts(t *testing.T) {
	t.Parallel()
	first, second := newNetwork(t), newNetwork(t)
	var workers sync.WaitGroup
	for _, network := range []*apply.Executor{first, first, second} {
		workers.Go(func() {
			if _, err := Up(t.Context(), network, UpOptions{NodeCount: 3, AccountCount: 10}); err != nil {
				t.Error(err)
			}
		})
	}
	workers.Wait()
	serving := collections.Filter(append(getStatuses(t, first), getStatuses(t, second)...), inventory.NodeStatus.IsServing)
	if urls := collections.BuildSet(collections.Map(serving, func(status inventory.NodeStatus) string { return status.APIURL })); len(urls) != 6 {
		t.Fatalf("the serving nodes have the URLs %v, expected 6 distinct ones", urls)
	}
}

func TestUpFinishesAnInterruptedCreation(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 2, AccountCount: 10}))
	genesis, err := network.GetGenesis()
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Remove(network.GetPath("nodes", "n1", "record.json")), os.RemoveAll(network.GetPath("genesis", "marks", "n1"))))
	require.NoError(t, network.UpdateNodes(t.Context(), []string{"n1"}, func(entry *spec.NodeEntry) {
		entry.State, entry.GenesisID = inventory.Creating, genesis.Validators[1].ID
	}))
	report, err := Up(t.Context(), network, UpOptions{})
	require.NoError(t, err)
	opened, err := store.Open(report.Nodes[1].DataDirectory, store.Options{})
	require.NoError(t, err)
	if id := opened.GetIdentity(); id != genesis.Validators[1].ID || !report.Nodes[1].IsServing() {
		t.Errorf("n1 is %s with key %s, expected serving with its genesis key", report.Nodes[1].Health, id)
	}
	require.NoError(t, opened.Close())
}

func TestUpNamesATakenPort(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	_, err := Down(t.Context(), network, DownOptions{})
	require.NoError(t, err)
	address := strings.TrimPrefix(getStatuses(t, network)[1].APIURL, "http://")
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	_, err = Up(t.Context(), network, UpOptions{})
	requireErrorText(t, err, address)
}

func TestUpRefusesContradictions(t *testing.T) {
	t.Parallel()
	roundTrips := []time.Duration{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond}
	original := UpOptions{NodeCount: 3, AccountCount: 10, Balance: new(uint64(7)), SiteRoundTrips: roundTrips, ArchiveCount: new(0)}
	network := newNetwork(t)
	for range 2 {
		require.NoError(t, Create(t.Context(), network, original))
	}
	for _, options := range []UpOptions{
		{NodeCount: 4}, {AccountCount: 11}, {Balance: new(uint64(8))}, {Balances: []uint64{7}}, {SiteCount: 2}, {SiteRoundTrips: roundTrips[:1]},
		{ArchiveCount: new(1)}, {Parameters: chain.Parameters{Evidence: chain.CountedEvidence}}, {RetentionBytes: 1 << 30}, {Release: "v2"},
		{HostAddresses: []string{"127.0.0.1:1"}}, {Parameters: chain.Parameters{SignatureBudget: chain.DefaultSignatureBudget}},
	} {
		if _, ok := errors.AsType[plan.OptionError](Create(t.Context(), network, options)); !ok {
			t.Errorf("%+v was not refused", options)
		}
	}
	current, err := network.ReadState()
	require.NoError(t, err)
	if table := current.Settings.BuildRoundTripTable(); table["site0"]["site1"] != 30 || table["site2"]["site1"] != 50 || table["site2"]["site0"] != 70 {
		t.Errorf("round trips %v, expected 30, 50 and 70 for sites 0-1, 1-2 and 0-2", table)
	}
}

func TestInvalidOptionsCreateNoDirectory(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	for _, options := range []UpOptions{
		{NodeCount: -1}, {NodeCount: chain.MaxRosterSize + 1}, {AccountCount: maxAccountCount + 1}, {Balance: new(uint64(math.MaxUint64))},
		{SiteCount: 3, SiteRoundTrips: make([]time.Duration, 2)}, {SiteCount: 1, SiteRoundTrips: make([]time.Duration, 1)}, {ArchiveCount: new(9)},
		{Parameters: chain.Parameters{Theta: 0.5}}, {Release: "../x"}, {MinReady: math.NaN()},
		{Parameters: chain.Parameters{SignatureBudget: 100}}, {Parameters: chain.Parameters{SignatureBudget: 100, Verify: chain.VerifyAll}},
	} {
		if _, ok := errors.AsType[plan.OptionError](Create(t.Context(), network, options)); !ok || statefile.Exists(network.GetDirectory()) {
			t.Fatalf("%+v was not refused before any write", options)
		}
	}
}

func TestDeleteKeepsTheUsersFiles(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	pid := getStatuses(t, network)[0].PID
	require.NoError(t, os.WriteFile(network.GetPath("results.csv"), nil, 0o600))
	stopped, err := Down(t.Context(), network, DownOptions{Delete: true})
	requireNames(t, stopped, err, "n0", "n1")
	entries, err := os.ReadDir(network.GetDirectory())
	requireNames(t, collections.Map(entries, os.DirEntry.Name), err, "results.csv")
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "the process is gone", func() bool { return syscall.Kill(pid, 0) != nil })
}

func TestUnsafeEpsilonIsRefusedAtCreation(t *testing.T) {
	t.Parallel()
	require.NoError(t, UpOptions{NodeCount: 10_000}.ValidateForCreation())
	require.NoError(t, UpOptions{NodeCount: chain.MaxRosterSize, Parameters: chain.Parameters{Epsilon: 1e-23}}.ValidateForCreation())
	requireErrorText(t, UpOptions{NodeCount: chain.MaxRosterSize}.ValidateForCreation(), "<= 1e-06")
	requireErrorText(t, UpOptions{NodeCount: 3000, Parameters: chain.Parameters{Epsilon: 1e-15}}.ValidateForCreation(), "<= 1e-06")
}

func TestFlagsThatCreatedARelease1NetworkAgreeWithIt(t *testing.T) {
	t.Parallel()
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	stored := chain.DefaultParameters()
	stored.Evidence, stored.SampleSize, stored.Epsilon, stored.QueryRate = "", 20, 1e-15, 400
	genesis, err := chain.NewGenesis(stored, make(chain.Accounts, chain.AccountSize), []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(t, err)
	require.NoError(t, statefile.Write(vfs.OS{}, network.GetPath(host.GenesisDirectoryName, chain.GenesisFileName), genesis.Bytes()))
	for _, parameters := range []chain.Parameters{{}, stored, genesis.Parameters} {
		parameters.SignatureBudget = 0 // Release 1 had no such flag.
		require.NoError(t, checkAgreement(t.Context(), network, &spec.State{}, UpOptions{Parameters: parameters}))
	}
	requireErrorText(t, checkAgreement(t.Context(), network, &spec.State{}, UpOptions{Parameters: chain.Parameters{Evidence: chain.CountedEvidence}}), "evidence counted, but it has sampled")
}

func TestAddRefusesAnUnsafeSize(t *testing.T) {
	t.Parallel()
	// These parameters are safe at 1 validator, but not at 2.
	network := startNetwork(t, UpOptions{NodeCount: 1, Parameters: chain.Parameters{Epsilon: 1e-18}})
	_, err := Add(t.Context(), network, AddOptions{})
	requireErrorText(t, err, "<= 1e-06")
	if current, err := network.ReadState(); err != nil || len(current.Nodes) != 1 {
		t.Fatalf("state is %+v (%v), expected no new node", current, err)
	}
}
