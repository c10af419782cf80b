package apply

import (
	"context"
	"slices"
	"time"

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
