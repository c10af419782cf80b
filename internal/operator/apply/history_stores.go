package apply

import (
	"context"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/history"
)

// SetDefaultHistoryStores sets the history stores of the nodes that any directory adds from now on. Once segments
// may have been dropped, it refuses to remove the last store, or several. Nothing is deleted from a removed one.
func (e *Executor) SetDefaultHistoryStores(ctx context.Context, stores history.StoreConfig) error {
	var addresses []string
	err := e.UpdateState(ctx, func(current *spec.State) error {
		previous := current.Settings.HistoryStores
		removed := collections.Filter(previous.URLs, func(url string) bool { return !slices.Contains(stores.URLs, url) })
		if previous.DropsSegments() && (len(removed) > 1 || len(removed) == len(previous.URLs)) {
			return plan.NewOptionError("%s may hold the only copy of some blocks: add a new store beside it first, and remove one store at a time", removed[0])
		}
		current.Settings.HistoryStores = stores
		current.Settings.HistoryStoresSetAtUnixMs = max(time.Now().UnixMilli(), current.Settings.HistoryStoresSetAtUnixMs+1)
		addresses = e.GroupAllHosts(current).Addresses
		return nil
	})
	if err != nil {
		return err
	}
	return e.PublishSettings(ctx, addresses)
}

// SetHistoryStores sets the history stores for the next starts of the named nodes, unless stores has none.
func (e *Executor) SetHistoryStores(ctx context.Context, names []string, stores history.StoreConfig) error {
	current, err := e.ReadState()
	if err != nil || len(stores.URLs) == 0 {
		return err
	}
	group, namesByHost := e.GroupByHost(current, collections.Map(current.FindEntries(names), func(entry *spec.NodeEntry) inventory.Node { return entry.Node }))
	_, failures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
		return host.SetRetentionTask.Call(ctx, target, host.RetentionRequest{Names: namesByHost[address], HistoryStores: stores})
	})
	return plan.JoinHostFailures(failures)
}
