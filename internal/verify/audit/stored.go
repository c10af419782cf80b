package audit

import (
	"context"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// StoredHead is the highest accepted block in a data directory. Height is 0 if there is none.
type StoredHead struct {
	Height uint64     `json:"height"`
	ID     chain.Hash `json:"id"`
}

// ReadHeadTask reads the StoredHead of the named node on its host, whether or not the node runs.
var ReadHeadTask = host.Task[string, StoredHead]{
	Name: "read-head",
	Run: func(_ context.Context, local *host.Local, name string) (head StoredHead, err error) {
		dataDirectory, err := local.GetDataDirectory(name)
		if err == nil {
			head.Height, head.ID, err = store.ReadHead(dataDirectory)
		}
		return head, err
	},
}

// clusterNetwork is the network of a real directory.
type clusterNetwork struct{ *cluster.Network }

func (n clusterNetwork) ReadEvents() (events.Timeline, error) { return n.GetEventLog().ReadAll() }

func (n clusterNetwork) ReadStoredHead(ctx context.Context, node inventory.Node) (StoredHead, error) {
	target, err := n.ConnectHost(node.Host)
	if err != nil {
		return StoredHead{}, err
	}
	return ReadHeadTask.Call(ctx, target, node.Name)
}
