package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/credential"
)

// fakeSource is a Source whose contents a test sets, with update once it is shared.
type fakeSource struct {
	mutex     sync.Mutex
	directory string
	genesis   *chain.Genesis
	report    observe.Report
	events    []events.Event
	err       error
	pollCount int
}

// newFakeSource returns nodeCount serving nodes in three sites, with nodesPerHost on each host.
func newFakeSource(nodeCount, nodesPerHost int) *fakeSource {
	source := &fakeSource{directory: "/network", genesis: &chain.Genesis{Hash: chain.Hash{1}}}
	for index := range nodeCount {
		hostIndex := index / nodesPerHost
		source.report.Nodes = append(source.report.Nodes, inventory.NodeStatus{
			Node:   inventory.Node{Name: fmt.Sprint("n", index), Site: fmt.Sprint("site", hostIndex%3), Host: fmt.Sprintf("host%d:7000", hostIndex), State: inventory.Active},
			Health: client.HealthServing, Release: "v1", Detail: &client.Status{Health: client.HealthServing},
		})
	}
	return source
}

// newAPISource returns a source whose nodes are real API servers. Their first block has decided
// one nonce conflict.
func newAPISource(t *testing.T, nodeCount int) (source *fakeSource, network *apitest.Network, winnerID, loserID string) {
	source, network = newFakeSource(nodeCount, 1), apitest.StartForTest(t, nodeCount)
	source.genesis = network.Genesis
	for index, node := range network.Nodes {
		source.report.Nodes[index].APIURL = node.URL
	}
	winnerID, loserID = submitTransfer(t, network, network.Sign(1, 2, 1500, 7)), submitTransfer(t, network, network.Sign(1, 3, 1<<63+1, 7))
	network.AcceptBlock()
	return source, network, winnerID, loserID
}

func submitTransfer(t *testing.T, network *apitest.Network, transfer client.Transfer) (id string) {
	t.Helper()
	result, err := client.New(network.Nodes[0].URL).Submit(t.Context(), transfer, 0)
	require.NoError(t, err)
	return result.ID
}

func (s *fakeSource) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *fakeSource) GetDirectory() string { return s.directory }

func (s *fakeSource) GetGenesis() (genesis *chain.Genesis, _ error) {
	s.update(func() { genesis = s.genesis })
	return genesis, nil
}
func (s *fakeSource) ReadEvents() ([]events.Event, error) { return s.events, nil }

func (s *fakeSource) GetStatus(context.Context, plan.Selector) (report *observe.Report, err error) {
	s.update(func() {
		s.pollCount++
		report, err = new(s.report), s.err
		report.Nodes = slices.Clone(report.Nodes)
	})
	return report, err
}

// startDashboard serves on a loopback port until the test ends, and returns the page's URL.
func startDashboard(t testing.TB, dashboard *Dashboard) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- dashboard.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return "http://" + listener.Addr().String() + "/"
}

// pollOnceOptions leave a dashboard with the result of its first poll.
var pollOnceOptions = Options{PollInterval: time.Hour}

// fetchJSON returns the response's status, and its document if the status is 200.
func fetchJSON[T any](t *testing.T, url string) (document T, status int) {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
	}
	return document, response.StatusCode
}

func (*fakeSource) GetConnector() credential.Connector { return credential.Connector{} }
