package node

import (
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/protocol/engine"
)

var (
	firstPayment = chain.Payment{From: 1, To: 2, Amount: 10}
	// rivalPayment reuses the nonce of firstPayment.
	rivalPayment = chain.Payment{From: 1, To: 3, Amount: 20}
	laterPayment = chain.Payment{From: 4, To: 5, Amount: 1}
)

func TestOutcomesSurviveRestartOfEveryNode(t *testing.T) {
	network := startTestNetwork(t, 3)
	overdraft := chain.Payment{From: 6, To: 7, Amount: openingBalance + 1}
	accepted := network.nodes[0].expectResult(firstPayment, client.StatusAccepted, 0)
	rejected := network.nodes[1].expectResult(overdraft, client.StatusRejected, 0)
	stopLoad := network.nodes[0].startLoad()
	network.nodes[0].waitForStatus("a snapshot", func(status client.Status) bool { return status.SnapshotHeight > 0 })
	stopLoad()

	network.stopNodes(network.nodes...)
	network.startNodes(network.nodes...)
	for _, node := range network.nodes {
		node.expectResult(firstPayment, client.StatusAccepted, accepted.Height)
		node.expectResult(overdraft, client.StatusRejected, rejected.Height)
		if loser := node.expectResult(rivalPayment, client.StatusRejected, accepted.Height); loser.WinnerID != accepted.ID {
			t.Errorf("winner is %q, expected %q", loser.WinnerID, accepted.ID)
		}
		if account, err := node.api.GetAccount(t.Context(), firstPayment.To); err != nil || account.Balance != openingBalance+firstPayment.Amount {
			t.Errorf("receiver is %+v (%v), expected one payment of %d", account, err, firstPayment.Amount)
		}
	}
	network.nodes[2].expectResult(laterPayment, client.StatusAccepted, 0)
}

func TestPartitionedNodeIsNotReadyAndRecovers(t *testing.T) {
	network := startTestNetwork(t, 4)
	isolated, connected := network.nodes[0], network.nodes[1]
	isolated.setControl(nodeconfig.Control{PartitionSide: 1})
	isolated.waitForStatus("it stalls", func(status client.Status) bool { return status.Health == client.HealthStalled })
	if _, err := isolated.api.CheckReady(t.Context()); err == nil {
		t.Error("/readyz succeeded on a stalled node")
	}
	if metrics := fetchMetrics(t, isolated); !strings.Contains(metrics, `snownet_health{health="stalled"} 1`) || !strings.Contains(metrics, "snownet_ready 0") {
		t.Errorf("metrics disagree with the status:\n%s", metrics)
	}
	accepted := connected.expectResult(firstPayment, client.StatusAccepted, 0)
	connected.startLoad()
	connected.waitForHeight(accepted.Height + 10)

	isolated.setControl(nodeconfig.Control{})
	isolated.expectResult(rivalPayment, client.StatusRejected, accepted.Height)
	isolated.expectSameChain(connected)
}

func TestDrainLeavesRosterAndExits(t *testing.T) {
	network := startTestNetwork(t, 4)
	leaver, remaining := network.nodes[0], network.nodes[1]
	leaver.setControl(nodeconfig.Control{Drain: true})
	require.NoError(t, leaver.waitForExit())
	if !statefile.Exists(filepath.Join(filepath.Dir(leaver.config.ControlFile), nodeconfig.DrainedFileName)) {
		t.Errorf("the node wrote no %q file", nodeconfig.DrainedFileName)
	}
	remaining.waitForStatus("the roster shrinks", func(status client.Status) bool { return status.RosterSize == 3 })
	remaining.expectResult(firstPayment, client.StatusAccepted, 0)
}

func TestDivergedNodeReportsAndServesNothing(t *testing.T) {
	network := startTestNetwork(t, 4)
	faulty, healthy := network.nodes[0], network.nodes[1]
	d := faulty.node.currentDriver.Load()
	d.runner.inspect(func(e *engine.Engine, _ time.Duration) { // As a release with a ledger bug would.
		e.GetState().Ledger.Apply([]chain.Transfer{{Payment: chain.Payment{From: loadAccount, To: 0, Amount: 1}}})
	})
	healthy.startLoad()
	faulty.waitForStatus("it diverges", func(status client.Status) bool { return status.Health == client.HealthDiverged })
	if status, err := faulty.api.GetStatus(t.Context()); err != nil || !strings.Contains(status.Reason, "digest") {
		t.Errorf("status is %+v (%v), expected a reason that names the digest", status, err)
	}
	if _, err := faulty.api.GetAccount(t.Context(), 0); !client.HasCode(err, client.CodeUnavailable) {
		t.Errorf("a read returned %v, expected code %s", err, client.CodeUnavailable)
	}
	healthy.expectResult(firstPayment, client.StatusAccepted, 0)
	added := network.createNode()
	network.startNodes(added)
	added.expectSameChain(healthy)
}

func TestTakenPortIsNamed(t *testing.T) {
	network := newTestNetwork(t, 1)
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	udp, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _, _ = tcp.Close(), udp.Close() }()
	node := network.nodes[0]
	for _, taken := range []struct {
		field   *string
		address net.Addr
	}{
		{&node.config.APIAddress, tcp.Addr()}, {&node.config.PeerAddress, tcp.Addr()},
		{&node.config.PeerAddress, udp.LocalAddr()}, {&node.config.PprofAddress, tcp.Addr()},
	} {
		original := *taken.field
		*taken.field = taken.address.String()
		_, port, _ := net.SplitHostPort(*taken.field)
		node.launch()
		if err := node.waitForExit(); err == nil || !strings.Contains(err.Error(), port) {
			t.Errorf("error %v does not name the taken %s port %s", err, taken.address.Network(), port)
		}
		*taken.field = original
	}
}

func TestStatusAnswersBeforeGenesis(t *testing.T) {
	node := newTestNetwork(t, 1).createNode()
	node.config.GenesisDirectory = t.TempDir()
	node.start()
	node.waitForStatus("a failed download", func(status client.Status) bool { return strings.Contains(status.Reason, "downloading the genesis") })
	if status, err := node.api.GetStatus(t.Context()); err != nil || status.Health != client.HealthCatchingUp || status.Sync.Phase != "genesis" {
		t.Errorf("status is %+v (%v), expected catching_up in phase genesis", status, err)
	}
	if _, err := node.api.GetAccount(t.Context(), 0); !client.HasCode(err, client.CodeUnavailable) {
		t.Errorf("a read returned %v, expected code %s", err, client.CodeUnavailable)
	}
	node.network.stopNodes(node)
}

func TestForeignGenesisIsRefused(t *testing.T) {
	node := newTestNetwork(t, 1).nodes[0]
	node.config.GenesisHash[0]++
	node.launch()
	if err := node.waitForExit(); err == nil || !strings.Contains(err.Error(), node.config.GenesisHash.String()) {
		t.Errorf("error %v does not name the expected genesis hash", err)
	}
}

func fetchMetrics(t *testing.T, node *testNode) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.node.apiURL+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestMetricsPassLint(t *testing.T) {
	node := startTestNetwork(t, 1).nodes[0]
	node.waitForHeight(node.expectResult(firstPayment, client.StatusAccepted, 0).Height + 1)
	metrics := fetchMetrics(t, node)
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("lint found %v (%v)", problems, err)
	}
	for _, line := range []string{
		`snownet_executed_transfers_total{outcome="accepted"} 1`,
		`snownet_stage_duration_seconds_count{stage="submit_to_durable"} 1`,
		`snownet_health{health="serving"} 1`,
	} {
		if !strings.Contains(metrics, line+"\n") {
			t.Errorf("metrics lack %s", line)
		}
	}
}
