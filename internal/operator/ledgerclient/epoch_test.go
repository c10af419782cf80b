package ledgerclient

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/knownissue"
)

// recoveredNetwork has nodes with fixed answers. Only those in epoch 0 know any transfer.
type recoveredNetwork struct {
	*testNetwork
	statuses []inventory.NodeStatus
}

type epochNode struct {
	health string
	epoch  uint32
	height uint64
}

func startRecoveredNetwork(t *testing.T, announcedEpoch uint32, nodes ...epochNode) (recoveredNetwork, *Client) {
	network := recoveredNetwork{
		&testNetwork{Network: apitest.StartForTest(t, len(nodes)), directory: t.TempDir(), announcedEpoch: announcedEpoch},
		make([]inventory.NodeStatus, len(nodes)),
	}
	for index, node := range nodes {
		status := network.Nodes[index].GetStatus()
		status.Health, status.Epoch, status.AcceptedHeight = node.health, &node.epoch, node.height
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var response any
			switch {
			case request.URL.Path == "/v1/status":
				response = status
			case strings.HasPrefix(request.URL.Path, "/v1/blocks"):
				response = client.Block{BlockHeader: client.BlockHeader{Height: 10, Epoch: node.epoch}}
			case node.epoch == 0:
				response = client.Result{Status: client.StatusAccepted, Height: 10}
			default:
				writer.WriteHeader(http.StatusNotFound)
				response = client.Error{Code: client.CodeNotFound}
			}
			_ = json.NewEncoder(writer).Encode(response)
		}))
		t.Cleanup(server.Close)
		network.Nodes[index].URL, network.statuses[index].APIURL = server.URL, server.URL
		network.statuses[index].SetDetail(&status)
	}
	ledger, err := New(network)
	require.NoError(t, err)
	return network, ledger
}

func (n recoveredNetwork) GetStatus(context.Context, cluster.Selector) (*cluster.Report, error) {
	return &cluster.Report{Nodes: n.statuses}, nil
}

func TestProbeOmitsANodeBelowTheEpochOfTheDirectory(t *testing.T) {
	t.Parallel()
	for name, recordEpoch := range map[string]func(recoveredNetwork, *Client) error{
		"announced":     func(network recoveredNetwork, _ *Client) error { network.announcedEpoch = 1; return nil },
		"shorter chain": func(_ recoveredNetwork, ledger *Client) error { return ledger.recordHeightInEpoch(t.Context(), 1, 10) },
		"answer": func(_ recoveredNetwork, ledger *Client) error {
			ledger.servingEpoch.Store(&epochReport{new(uint32(1)), time.Now().Add(time.Hour)})
			defer ledger.servingEpoch.Store(nil)
			return ledger.RecordHeight(t.Context(), 10)
		},
	} {
		for epoch, expectedCount := range map[uint32]int{0: 0, 1: 1} {
			network, ledger := startRecoveredNetwork(t, 0, epochNode{client.HealthStalled, epoch, 40})
			require.NoError(t, recordEpoch(network, ledger))
			nodes, _ := ledger.probeNodes(t.Context(), probeCount)
			require.Len(t, nodes, expectedCount, "%s, epoch %d", name, epoch)
		}
	}
}

func TestBlocksAndLookupsOmitANodeOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	network, ledger := startRecoveredNetwork(t, 1, epochNode{client.HealthStalled, 0, 40}, epochNode{client.HealthServing, 1, 10})
	var epochs []uint32
	for block, err := range ledger.StreamBlocks(t.Context(), 10, 10) {
		require.NoError(t, err)
		epochs = append(epochs, block.Epoch)
	}
	assert.Equal(t, []uint32{1}, epochs)

	inventory.MarkEarlierEpochs(network.statuses, 1)
	assert.Equal(t, StatusUnknown, LookUpTransfer(t.Context(), network.statuses, ledger.Genesis.Hash, TransferQuery{}).Subject.Status)
	assert.Nil(t, readBlockSummary(t.Context(), network.statuses[:1], 10))
}

func TestPaymentStaysPendingAtANodeBelowTheAnnouncedEpoch(t *testing.T) {
	t.Parallel()
	network, ledger := startNetwork(t)
	network.AcceptBlocksEvery(10 * time.Millisecond)
	payment := chain.Payment{From: 1, To: 2, Amount: 7}
	receipt, err := ledger.SendPayment(t.Context(), payment)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, receipt.Status)

	network.Nodes[0].SetHealth(client.HealthStalled)
	network.announcedEpoch = 1
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	receipt, err = ledger.SendPayment(ctx, payment)
	require.NoError(t, err)
	require.Equal(t, client.StatusPending, receipt.Status)
}

func TestLookupOmitsANodeAfterAnUnrecordedRecovery(t *testing.T) {
	t.Parallel()
	network, ledger := startRecoveredNetwork(t, 0, epochNode{client.HealthStalled, 0, 40}, epochNode{client.HealthServing, 1, 10})
	inventory.MarkEarlierEpochs(network.statuses, network.announcedEpoch)
	require.Equal(t, StatusUnknown, LookUpTransfer(t.Context(), network.statuses, ledger.Genesis.Hash, TransferQuery{}).Subject.Status)
	inventory.MarkEarlierEpochs(network.statuses[:1], network.announcedEpoch)
	var violation error
	if status := LookUpTransfer(t.Context(), network.statuses[:1], ledger.Genesis.Hash, TransferQuery{}).Subject.Status; status != StatusUnavailable {
		violation = fmt.Errorf("the dropped transfer is %s while no other node answers, expected %s", status, StatusUnavailable)
	}
	knownissue.ExpectFailure(t, "dropped-answers-in-unstated-epoch", violation)
}

func TestDirectoryKeepsTheServingEpoch(t *testing.T) {
	t.Parallel()
	type answer struct {
		epoch  *uint32
		height uint64
	}
	for name, answers := range map[string][]answer{
		"read in a stall": {{new(uint32(1)), 10}, {nil, 11}},
		"lower height":    {{new(uint32(0)), 40}, {new(uint32(1)), 10}},
	} {
		_, ledger := startNetwork(t)
		for _, answer := range answers {
			ledger.servingEpoch.Store(&epochReport{answer.epoch, time.Now().Add(time.Hour)})
			require.NoError(t, ledger.RecordHeight(t.Context(), answer.height))
		}
		ledger.servingEpoch.Store(nil)
		epoch, err := ledger.ReadMinEpoch()
		require.NoError(t, err)
		assert.EqualValues(t, 1, epoch, name)
		assert.Equal(t, max(answers[0].height, answers[1].height), ledger.ReadAnsweredHeight(), name)
	}
}

func TestBlocksAndLookupsUseAStalledNodeInTheCurrentEpoch(t *testing.T) {
	t.Parallel()
	network, ledger := startRecoveredNetwork(t, 1, epochNode{client.HealthStalled, 1, 10}, epochNode{client.HealthServing, 1, 40})
	inventory.MarkEarlierEpochs(network.statuses, network.announcedEpoch)
	assert.Len(t, LookUpTransfer(t.Context(), network.statuses, ledger.Genesis.Hash, TransferQuery{}).Answers, 2)
	urls, err := ledger.listHolders(t.Context(), 10)
	require.NoError(t, err)
	assert.Contains(t, urls, network.statuses[0].APIURL)
}
