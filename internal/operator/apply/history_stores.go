package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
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

// SetDefaultHistoryStores marks the new ones of stores, and makes stores those of the nodes that any directory adds from
// now on. It returns stores with their IDs. It refuses what plan.CheckStoreRemoval does. Nothing is deleted from a removed store.
func (e *Executor) SetDefaultHistoryStores(ctx context.Context, stores history.StoreConfig, destroyedURLs []string) (history.StoreConfig, error) {
	observed, err := e.GetInventory(ctx)
	if err != nil {
		return stores, err
	}
	settings, err := e.FetchSettings(ctx, observed)
	if err != nil {
		return stores, err
	}
	previous := settings.HistoryStores
	if err := plan.CheckStoreRemoval(observed, previous, stores.URLs, destroyedURLs); err != nil {
		return stores, err
	}
	stores.IDs = previous.IDs
	markable, unidentified := stores, plan.ListUnidentifiedStores(observed, previous)
	markable.URLs = collections.Filter(stores.URLs, func(url string) bool {
		return !slices.Contains(unidentified, url) || slices.Contains(destroyedURLs, url)
	})
	if stores.IDs, err = e.markStores(ctx, observed, markable, destroyedURLs); err != nil {
		return stores, err
	}
	return stores, e.recordHistoryStores(ctx, settings, stores, plan.SelectRemovedStores(stores.URLs, destroyedURLs, previous, settings.RemovedStores))
}

// FinishStoreRemoval follows the restart of every node with the stores of keptURLs.
func (e *Executor) FinishStoreRemoval(ctx context.Context, keptURLs []string) error {
	current, err := e.ReadState()
	if err != nil || len(current.Settings.RemovedStores.URLs) == 0 || !slices.Equal(current.Settings.HistoryStores.URLs, keptURLs) {
		return err
	}
	return e.recordHistoryStores(ctx, current.Settings, current.Settings.HistoryStores, history.StoreConfig{})
}

// PrepareStoreRemoval precedes the restart of the named nodes with only the stores of keptURLs. For each archive among them that
// has another store, it repeats plan.CheckStoreRemoval, since segments have been dropped meanwhile, and verifies the kept copies.
func (e *Executor) PrepareStoreRemoval(ctx context.Context, names, keptURLs, destroyedURLs []string) error {
	observed, err := e.GetInventory(ctx)
	if err != nil {
		return err
	}
	// Only its host knows the stores of an archive that reports none.
	silent := observed.Filter(func(status inventory.NodeStatus) bool {
		return slices.Contains(names, status.Name) && status.Archive && !status.HasHistoryReport()
	})
	if err := e.ConfigureNodes(ctx, inventory.ListNames(silent), host.ConfigChange{AllowedStoreURLs: slices.Concat(keptURLs, destroyedURLs)}); err != nil {
		return err
	}
	observed.Nodes = observed.Filter(func(status inventory.NodeStatus) bool {
		return slices.Contains(names, status.Name) && len(plan.ListRemovedStores(status, keptURLs, destroyedURLs)) > 0
	})
	if err := plan.CheckStoreRemoval(observed, history.StoreConfig{}, keptURLs, destroyedURLs); err != nil {
		return err
	}
	for _, archive := range observed.Nodes {
		e.ReportProgress("verifying the objects of %s in the history stores that stay", archive.Name)
		target, err := e.ConnectHost(archive.Host)
		if err != nil {
			return err
		}
		ranges, err := observe.CallLongTask(ctx, target, host.CopyToKeptStoresTask, host.CopyToKeptStoresRequest{Name: archive.Name, KeptURLs: keptURLs})
		if err != nil {
			return fmt.Errorf("verify the history stores of %s: %w", archive.Name, err)
		} else if uncopied := inventory.FromIntervals(ranges).Subtract(observed.GetArchiveSet().Discarded); len(uncopied) > 0 {
			return fmt.Errorf("refused, because %s may hold the only intact copy of heights %s, so %s keeps it: repair the stores and run this command again, or name it with --destroyed-store",
				plan.ListRemovedStores(archive, keptURLs, destroyedURLs)[0], uncopied, archive.Name)
		}
	}
	return nil
}

// NewStoresSetAtUnixMs is the spec.Settings.HistoryStoresSetAtUnixMs of a new network until MarkHistoryStores has recorded its IDs.
const NewStoresSetAtUnixMs = 1

// MarkHistoryStores marks the history stores of a new network, and gives every node their IDs. In any other network it only
// writes the markers that are still requested, since a store without an ID may be one of an earlier release that is unmounted.
func (e *Executor) MarkHistoryStores(ctx context.Context) error {
	observed, observeErr := e.GetInventory(ctx)
	current, err := e.ReadState()
	if err := errors.Join(observeErr, err); err != nil {
		return err
	}
	stores := current.Settings.HistoryStores
	if current.Settings.HistoryStoresSetAtUnixMs != NewStoresSetAtUnixMs {
		stores.URLs = slices.Sorted(maps.Keys(stores.IDs))
		_, _ = e.markStores(ctx, observed, stores, nil) // The node that has a request repeats it.
		return context.Cause(ctx)
	}
	ids, err := e.markStores(ctx, observed, stores, nil)
	if err != nil {
		return err
	}
	stores.IDs = ids
	if err := e.ConfigureNodes(ctx, inventory.ListNames(observed.Filter(isManagedMember)), host.ConfigChange{HistoryStores: stores}); err != nil {
		e.ReportProgress("the history stores' IDs were not stored on %v", err) // Such a node takes the ID of the marker that it finds.
	}
	return e.recordHistoryStores(ctx, current.Settings, stores, current.Settings.RemovedStores)
}

func isManagedMember(status inventory.NodeStatus) bool {
	return status.IsPresent() && !status.Unmanaged && !status.HostUnreachable
}

// markStores runs host.MarkStoresTask for one archive node, or for any node of a network without one, and returns the IDs.
func (e *Executor) markStores(ctx context.Context, observed inventory.Inventory, stores history.StoreConfig, destroyedURLs []string) (map[string]string, error) {
	candidates := observed.Filter(func(status inventory.NodeStatus) bool { return status.IsPresent() && !status.Unmanaged })
	if archives := collections.Filter(candidates, func(status inventory.NodeStatus) bool { return status.Archive }); len(archives) > 0 {
		candidates = archives
	}
	err := errors.New("no archive node's host answers")
	for _, node := range collections.Filter(candidates, isManagedMember) {
		var marked host.MarkedStores
		if marked, err = e.callMarkStores(ctx, node.Host, host.MarkStoresRequest{Name: node.Name, Stores: stores, DestroyedURLs: destroyedURLs}); err != nil {
			err = fmt.Errorf("%s: %w", node.Name, err)
			continue
		}
		for _, url := range slices.Sorted(maps.Keys(marked.Failures)) {
			e.ReportProgress("%s marks the history store %s once that works, and no node writes to it before: %s", node.Name, url, marked.Failures[url])
		}
		return marked.IDs, nil
	}
	return nil, fmt.Errorf("mark the history stores, which needs an archive node's disk and an agent of this release: %w", err)
}

func (e *Executor) callMarkStores(ctx context.Context, address string, request host.MarkStoresRequest) (host.MarkedStores, error) {
	ctx, cancel := context.WithTimeout(ctx, observe.ActionTimeout*time.Duration(max(1, len(request.Stores.URLs))))
	defer cancel()
	target, err := e.ConnectHost(address)
	if err != nil {
		return host.MarkedStores{}, err
	}
	return host.MarkStoresTask.Call(ctx, target, request)
}

// recordHistoryStores replaces the stores of previous, and publishes the settings.
func (e *Executor) recordHistoryStores(ctx context.Context, previous spec.Settings, stores, removed history.StoreConfig) error {
	var addresses []string
	err := e.UpdateState(ctx, func(current *spec.State) error {
		if !slices.Equal(current.Settings.HistoryStores.URLs, previous.HistoryStores.URLs) {
			return errors.New("another command has changed the history stores meanwhile: see 'snownet status', and run this one again")
		}
		current.Settings.HistoryStores, current.Settings.RemovedStores = stores, removed
		current.Settings.HistoryStoresSetAtUnixMs = max(time.Now().UnixMilli(), current.Settings.HistoryStoresSetAtUnixMs+1)
		addresses = e.GroupAllHosts(current).Addresses
		return nil
	})
	if err != nil {
		return err
	}
	return e.PublishSettings(ctx, addresses)
}
