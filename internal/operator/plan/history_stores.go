package plan

import (
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/history"
)

func excludeURLs(urls, keptURLs, destroyedURLs []string) []string {
	return collections.Filter(urls, func(url string) bool { return !slices.Contains(keptURLs, url) && !slices.Contains(destroyedURLs, url) })
}

// ListRemovedStores returns the stores that an archive node reports, and that are in neither keptURLs nor destroyedURLs.
func ListRemovedStores(status inventory.NodeStatus, keptURLs, destroyedURLs []string) []string {
	if !status.Archive || !status.IsPresent() || status.Unmanaged || status.Detail == nil {
		return nil
	}
	return excludeURLs(collections.Map(status.Detail.HistoryStores, func(store client.HistoryStore) string { return store.URL }), keptURLs, destroyedURLs)
}

// SelectRemovedStores returns the stores of earlier that are in neither keptURLs nor destroyedURLs, with their IDs.
func SelectRemovedStores(keptURLs, destroyedURLs []string, earlier ...history.StoreConfig) (removed history.StoreConfig) {
	ids := map[string]string{}
	for _, config := range earlier {
		for _, url := range excludeURLs(config.URLs, keptURLs, destroyedURLs) {
			ids[url] = config.IDs[url]
			removed.URLs, removed.IDs = collections.AppendUnique(removed.URLs, url), ids
		}
	}
	return removed
}

// CheckStoreRemoval returns an error if a store of previous that is in neither keptURLs nor destroyedURLs may hold
// the only copy of a block: each archive node must report that the kept stores hold every block that its disk lacks.
func CheckStoreRemoval(current inventory.Inventory, previous history.StoreConfig, keptURLs, destroyedURLs []string) error {
	removed := excludeURLs(previous.URLs, keptURLs, destroyedURLs)
	removedCount := len(removed)
	for _, status := range current.Nodes { // After an interrupted removal only the archives still name the store.
		removed = append(removed, ListRemovedStores(status, keptURLs, destroyedURLs)...)
	}
	if len(removed) == 0 {
		return nil
	}
	refuse := func(format string, arguments ...any) error {
		return NewOptionError("%s may hold the only copy of some blocks: %s. If it is gone for good, name it with --destroyed-store", removed[0], fmt.Sprintf(format, arguments...))
	}
	// The nodes drop further segments until they restart.
	if previous.DropsSegments() && (removedCount > 1 || removedCount == len(previous.URLs)) {
		return refuse("add a new store beside it first, and remove one store at a time")
	}
	for _, status := range current.Filter(func(status inventory.NodeStatus) bool { return status.Archive && status.IsPresent() }) {
		if !status.HasHistoryReport() {
			return refuse("start the archive node %s", status.Name)
		}
		uncopied := inventory.NewHeights(slices.Concat(status.Detail.TieredRanges, status.Detail.UnprovenRanges)).Subtract(current.GetArchiveSet().Discarded)
		for _, store := range status.Detail.HistoryStores {
			if slices.Contains(keptURLs, store.URL) {
				uncopied = uncopied.Subtract(store.ProvenRanges)
			}
		}
		if len(uncopied) > 0 {
			return refuse("%s has not seen heights %s in a store that stays, so run that node on this release with both stores until this command succeeds", status.Name, uncopied)
		}
	}
	return nil
}

// ListUnidentifiedStores returns the stores of previous that have no ID, and that may be unmounted while they hold blocks. No command may mark them.
func ListUnidentifiedStores(current inventory.Inventory, previous history.StoreConfig) []string {
	archives := current.Filter(func(status inventory.NodeStatus) bool { return status.Archive && status.IsPresent() })
	return collections.Filter(previous.URLs, func(url string) bool {
		return previous.IDs[url] == "" && slices.ContainsFunc(archives, func(status inventory.NodeStatus) bool {
			return !status.HasHistoryReport() || len(status.Detail.TieredRanges)+len(status.Detail.UnprovenRanges) > 0 &&
				!slices.ContainsFunc(status.Detail.HistoryStores, func(store client.HistoryStore) bool { return store.URL == url && store.Error == "" })
		})
	})
}

// CheckStoresAreObserved returns an error that matches inventory.ErrMayBeHeld if the network has stores, and no archive node reports on them.
func CheckStoresAreObserved(current inventory.Inventory, stores history.StoreConfig) error {
	for _, url := range stores.URLs {
		if !slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool {
			return status.HasHistoryReport() && status.Detail.Archive && slices.ContainsFunc(status.Detail.HistoryStores, func(store client.HistoryStore) bool { return store.URL == url })
		}) {
			return fmt.Errorf("%w: no archive node has listed the history store %s", inventory.ErrMayBeHeld, url)
		}
	}
	return nil
}
