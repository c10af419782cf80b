package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// BenchmarkLauncherAtReferenceSize times the launcher alone: 250 agents in this process, on
// loopback, with 2,000 mock validator processes and the 40 MB of 1,000,000 accounts. It writes
// 250 copies of the accounts and of the test binary to disk. Run it with -benchtime 1x.
func BenchmarkLauncherAtReferenceSize(b *testing.B) {
	network := newNetwork(b)
	options := UpOptions{NodeCount: 2000, AccountCount: 1_000_000, SiteCount: 3, MinReady: 1}
	for range 250 {
		options.HostAddresses = append(options.HostAddresses, startAgent(b, network, host.Options{}).address)
	}
	measureStep := func(unit string, run func() error) {
		startedAt := time.Now()
		require.NoError(b, run())
		b.ReportMetric(time.Since(startedAt).Seconds(), unit)
	}
	for b.Loop() {
		measureStep("create-s", func() error { return Create(b.Context(), network, options) })
		measureStep("start-s", func() error { _, err := Up(b.Context(), network, options); return err })
		measureStep("status-s", func() error {
			// A new handle has no open connections, like a new command.
			reopened, err := apply.OpenExecutor(network.GetDirectory())
			require.NoError(b, err)
			report, err := reopened.GetStatus(b.Context(), plan.Selector{})
			if err == nil && len(report.Outliers) > 0 {
				b.Errorf("outliers: %v", report.Outliers)
			}
			return err
		})
		measureStep("down-s", func() error { _, err := Down(b.Context(), network, DownOptions{}); return err })
		measureStep("delete-s", func() error { _, err := Down(b.Context(), network, DownOptions{Delete: true}); return err })
	}
}

// newSimulatedFleet returns a network of hostCount agents that have four nodes each and no process.
// Every twentieth host accepts no connection, as if its packets were lost.
func newSimulatedFleet(t testing.TB, hostCount int) *apply.Executor {
	network := newNetwork(t)
	require.NoError(t, Create(t.Context(), network, UpOptions{NodeCount: 1, AccountCount: 10}))
	own, err := credential.Read(network.GetPath(spec.CredentialFileName))
	require.NoError(t, err)
	original, err := network.ReadState()
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath(spec.StateFileName), original))
	})

	fleet, roster := original.Clone(), client.Roster{GenesisHash: original.GenesisHash.String()}
	fleet.Nodes = nil
	api := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(&roster) }))
	t.Cleanup(api.Close)
	// A validator's status has about 50 counters and 30 latency buckets.
	detail := client.Status{Health: client.HealthServing, Voting: true, RosterSize: 4 * hostCount, Counters: map[string]uint64{}}
	detail.Traffic.LatencyBoundsMs, detail.Traffic.LatencyCounts = make([]float64, 30), make([]uint64, 31)
	for index := range 50 {
		detail.Counters[fmt.Sprint("p2p_counter_number_", index)] = 1_000_000
	}
	for hostIndex := range hostCount {
		var reports []host.NodeStatus
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(reports) }))
		t.Cleanup(server.Close)
		address := server.Listener.Addr().String()
		fleet.Hosts = append(fleet.Hosts, inventory.HostRecord{Address: address})
		for range 4 {
			name := fmt.Sprint("n", len(fleet.Nodes))
			fleet.Nodes = append(fleet.Nodes, spec.NodeEntry{Node: inventory.Node{Name: name, Host: address, State: inventory.Active}})
			roster.Members = append(roster.Members, client.Member{Name: name, APIURL: api.URL, PeerAddress: address})
			reports = append(reports, host.NodeStatus{NodeInfo: host.NodeInfo{Name: name, APIURL: api.URL}, PID: 1, Detail: &detail})
		}
		if server.TLS = own.ServerTLSConfig(); hostIndex%20 != 0 {
			server.StartTLS()
		}
	}
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath(spec.StateFileName), fleet))
	return network
}

func TestStatusWaitsForADeadHostOnlyWhileOthersAnswer(t *testing.T) {
	t.Parallel()
	network := newSimulatedFleet(t, 2)
	// Hosts without an address fail at once, but they raise the longest wait to its limit.
	require.NoError(t, network.UpdateState(t.Context(), func(current *spec.State) error {
		current.Hosts = append(current.Hosts, make([]inventory.HostRecord, observe.MaxExtraTimeout/observe.ExtraTimeoutPerHost)...)
		return nil
	}))
	ctx, cancel := context.WithTimeout(t.Context(), observe.MaxExtraTimeout)
	defer cancel()
	report, err := network.GetStatus(ctx, plan.Selector{})
	require.NoError(t, err)
	require.Equal(t, map[string]int{client.HealthServing: 4, inventory.HealthUnreachable: 4}, report.HealthCounts)
}

// BenchmarkStatusWithDeadHosts times `status --json` of 2,000 validators on 500 hosts, of which 25 are
// dead. The hosts' side of the 475 TLS handshakes runs in this process too.
func BenchmarkStatusWithDeadHosts(b *testing.B) {
	directory := newSimulatedFleet(b, 500).GetDirectory()
	for b.Loop() {
		// A new handle has no open connections, like a new command.
		network, err := apply.OpenExecutor(directory)
		require.NoError(b, err)
		report, err := network.GetStatus(b.Context(), plan.Selector{})
		require.NoError(b, err)
		require.Equal(b, 1900, report.HealthCounts[client.HealthServing])
		_, err = json.MarshalIndent(report, "", "  ")
		require.NoError(b, err)
	}
}
