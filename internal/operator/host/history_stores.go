package host

import (
	"context"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
)

// MarkStoresRequest holds the arguments of history.MarkStores, for the data directory of the node Name.
type MarkStoresRequest struct {
	Name          string              `json:"name"`
	Stores        history.StoreConfig `json:"stores"`
	DestroyedURLs []string            `json:"destroyed_urls,omitempty"`
}

// MarkedStores holds the results of history.MarkStores.
type MarkedStores struct {
	IDs      map[string]string `json:"ids"`
	Failures map[string]string `json:"failures,omitempty"`
}

// MarkStoresTask runs history.MarkStores on a host, which has the stores' mounts and credentials.
var MarkStoresTask = Task[MarkStoresRequest, MarkedStores]{Name: "mark-stores", Run: func(ctx context.Context, local *Local, request MarkStoresRequest) (marked MarkedStores, err error) {
	disk, err := local.InspectDisk(request.Name)
	if err == nil {
		marked.IDs, marked.Failures, err = history.MarkStores(ctx, local.Environment.Files, disk.directory, request.Stores, request.DestroyedURLs)
	}
	return marked, err
}}

// CopyToKeptStoresRequest holds the arguments of history.CopyToKeptStores, for the data directory of the node Name.
type CopyToKeptStoresRequest struct {
	Name     string   `json:"name"`
	KeptURLs []string `json:"kept_urls"`
}

// CopyToKeptStoresTask runs history.CopyToKeptStores.
var CopyToKeptStoresTask = Task[CopyToKeptStoresRequest, []interval.Range]{Name: "copy-to-kept-stores", Run: func(ctx context.Context, local *Local, request CopyToKeptStoresRequest) ([]interval.Range, error) {
	disk, err := local.InspectDisk(request.Name)
	if err != nil {
		return nil, err
	}
	return history.CopyToKeptStores(ctx, disk.directory, request.KeptURLs)
}}

// writeStoreIDs records the IDs of stores for the node's next start, unless stores is empty.
func (r *record) writeStoreIDs(stores history.StoreConfig) error {
	if len(stores.URLs) == 0 {
		return nil
	}
	return statefile.WriteJSONReserved(r.environment.Files, r.getPath(nodeconfig.StoreIDsFileName), stores.IDs)
}
