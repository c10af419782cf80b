package inventory

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/credential"
)

// idleConnectionTimeout is below the API's own, so that no request meets a connection that the node is closing.
const idleConnectionTimeout = 5 * time.Second

// ErrOtherNode is the cause of the error for an address at which another node or network answers.
var ErrOtherNode = errors.New("another node has its address")

// NewHTTPClient returns the client with which the tools call nodes. It ignores HTTP_PROXY, because
// the network is private, and keeps up to idleConnectionCount connections to each node.
func NewHTTPClient(connector credential.Connector, idleConnectionCount int) *http.Client {
	return connector.NewHTTPClient(&http.Transport{MaxIdleConnsPerHost: idleConnectionCount, IdleConnTimeout: idleConnectionTimeout})
}

// Probe returns the status of the node that api calls. The error matches ErrOtherNode unless that
// node has the given name and genesisHash: ports are reused, by other networks too.
func Probe(ctx context.Context, api *client.Client, name string, genesisHash chain.Hash) (client.Status, error) {
	status, err := api.GetStatus(ctx)
	if err == nil && (status.Name != name || status.GenesisHash != genesisHash.String()) {
		return client.Status{}, fmt.Errorf("%w: node %q of network %.16s answers in place of %s", ErrOtherNode, status.Name, status.GenesisHash, name)
	}
	return status, err
}

// DirectProbeTimeout bounds ProbeNodes.
const DirectProbeTimeout = 2 * time.Second

// ProbeNodes asks each node for which isProbed holds directly, and stores its answer.
func ProbeNodes(ctx context.Context, connector credential.Connector, nodes []NodeStatus, genesisHash chain.Hash, isProbed func(NodeStatus) bool) {
	ctx, cancel := context.WithTimeout(ctx, DirectProbeTimeout)
	defer cancel()
	httpClient := NewHTTPClient(connector, 1)
	defer httpClient.CloseIdleConnections()
	var probes sync.WaitGroup
	defer probes.Wait()
	for index := range nodes {
		if node := &nodes[index]; isProbed(*node) {
			probes.Go(func() {
				if detail, err := Probe(ctx, client.New(node.APIURL).WithHTTPClient(httpClient), node.Name, genesisHash); err == nil {
					node.SetDetail(&detail)
				}
			})
		}
	}
}
