package ledgerclient

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/process"
)

// testNetwork is an apitest.Network as a one-machine network's directory shows it.
type testNetwork struct {
	*apitest.Network
	directory      string
	clientAccounts accountset.Set
	announcedEpoch uint32
}

func startNetwork(t *testing.T) (*testNetwork, *Client) {
	network := &testNetwork{Network: apitest.StartForTest(t, 1), directory: t.TempDir()}
	ledger, err := New(network)
	require.NoError(t, err)
	return network, ledger
}

func (n *testNetwork) GetDirectory() string                       { return n.directory }
func (n *testNetwork) GetGenesis() (*chain.Genesis, error)        { return n.Genesis, nil }
func (n *testNetwork) GetAccountSeed() (keys.Seed, error)         { return keys.Seed{}, nil }
func (n *testNetwork) GetClientAccounts() (accountset.Set, error) { return n.clientAccounts, nil }
func (n *testNetwork) GetAnnouncedEpoch() (uint32, error)         { return n.announcedEpoch, nil }
func (n *testNetwork) ListHosts() ([]inventory.HostRecord, error) { return nil, nil }

func (n *testNetwork) ConnectHost(string) (host.Host, error) { return nil, errors.ErrUnsupported }

func (n *testNetwork) ListRunningNodes(context.Context) ([]inventory.Node, error) {
	return n.ListNodes()
}

func (n *testNetwork) ListNodes() (nodes []inventory.Node, _ error) {
	for _, node := range n.Nodes {
		nodes = append(nodes, inventory.Node{Name: node.Name, APIURL: node.URL, State: inventory.Active})
	}
	return nodes, nil
}

func (n *testNetwork) GetStatus(context.Context, plan.Selector) (*observe.Report, error) {
	nodes, err := n.ListNodes()
	report := &observe.Report{}
	for index, node := range nodes {
		status := n.Nodes[index].GetStatus()
		report.Nodes = append(report.Nodes, inventory.NodeStatus{Node: node, Health: status.Health, Detail: &status})
	}
	return report, err
}

func (*testNetwork) GetEnvironment() process.Environment {
	return process.Environment{}.ApplyDefaults()
}

func (*testNetwork) GetConnector() credential.Connector { return credential.Connector{} }
