package apply

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/process"
)

// MaxRetryDelay bounds the random delay after which two operators who saw each other try again.
const MaxRetryDelay = time.Second

// preconditionsKey is the context key of the host.Preconditions that RunAnnounced has established.
type preconditionsKey struct{}

// withdrawAnnouncement keeps entry for a later command if a host misses the withdrawal, until the announcement has expired.
func (e *Executor) withdrawAnnouncement(ctx context.Context, current *spec.State, entry spec.AnnouncementEntry) {
	defer cleanup.Begin(ctx)()
	nodes := collections.Map(entry.Nodes, func(node inventory.Node) inventory.NodeStatus { return inventory.NodeStatus{Node: node} })
	isOver := !entry.FailedAt.IsZero() && time.Since(entry.FailedAt).Abs() >= host.AnnouncementLifetime ||
		e.sendAnnouncement(context.WithoutCancel(ctx), current, nodes, host.DeletionAnnouncement{ID: entry.ID, IsWithdrawn: true}) == nil
	entry.FailedAt = cmp.Or(entry.FailedAt, time.Now())
	_ = e.UpdateState(ctx, func(latest *spec.State) error { // An entry that remains is withdrawn again.
		if latest.Announcements = collections.Filter(latest.Announcements, func(other spec.AnnouncementEntry) bool { return other.ID != entry.ID }); !isOver {
			latest.Announcements = append(latest.Announcements, entry)
		}
		return nil
	})
}

// withdrawOrphanedAnnouncements withdraws the announcements whose process has exited, or has failed to withdraw them.
func (e *Executor) withdrawOrphanedAnnouncements(ctx context.Context) {
	if current, err := e.ReadState(); err == nil {
		for _, entry := range current.Announcements {
			if !entry.FailedAt.IsZero() || e.Environment.GetState(entry.Owner) == process.Exited {
				e.withdrawAnnouncement(ctx, current, entry)
			}
		}
	}
}

// RunAnnounced calls act, which stops the named nodes, deletes their data or makes them leave, unless
// check fails on a fresh inventory. The reservations cover one directory, so on a network with agents it
// first announces the action on the nodes' hosts. Of two operators who do that, at least one sees the
// other's announcement or its effect.
//
// The actions in the context of act carry host.Preconditions. The hosts refuse them once the
// announcement has expired, and delete only blocks that the inventory shows on other nodes.
func (e *Executor) RunAnnounced(ctx context.Context, nodes []inventory.NodeStatus, check func(inventory.Inventory) error, act func(context.Context) error) error {
	current, err := e.ReadState()
	if err != nil {
		return err
	}
	var preconditions host.Preconditions
	if len(current.Hosts) > 0 {
		preconditions.AnnouncementID = 1 + rand.Uint64N(spec.MaxRandomID)
		entry := spec.AnnouncementEntry{ID: preconditions.AnnouncementID, Owner: e.Environment.IdentifySelf()}
		for _, status := range nodes {
			if status.Unmanaged || !plan.IsUncontrolled(status) {
				entry.Nodes = append(entry.Nodes, status.Node)
			}
		}
		err := e.UpdateState(ctx, func(latest *spec.State) error {
			latest.Announcements = append(slices.Clip(latest.Announcements), entry)
			return nil
		})
		if err != nil {
			return err
		}
		defer e.withdrawAnnouncement(ctx, current, entry)
		if err := e.sendAnnouncement(ctx, current, nodes, host.DeletionAnnouncement{ID: preconditions.AnnouncementID}); err != nil {
			return err
		}
	}
	observed, err := e.GetInventory(ctx)
	if err != nil {
		return err
	}
	if err := check(observed); err != nil {
		return err
	}
	preconditions.Copies = new(observed.ListCopies(inventory.ListNames(nodes)))
	return act(context.WithValue(ctx, preconditionsKey{}, preconditions))
}

// RunAnnouncedStop is RunAnnounced for a stop that check has admitted. A one-machine network
// has no other directory, so its reservation is enough.
func (e *Executor) RunAnnouncedStop(ctx context.Context, names []string, check func(inventory.Inventory, []string) error, stop func(context.Context) error) error {
	current, err := e.ReadState()
	if err != nil {
		return err
	} else if len(current.Hosts) == 0 {
		return stop(ctx)
	}
	return e.RunAnnounced(ctx, current.FindNodes(names), func(latest inventory.Inventory) error { return check(latest, names) }, stop)
}

// RunAnnouncedResync is RunAnnounced for a resync that Inventory.CanDelete has admitted.
func (e *Executor) RunAnnouncedResync(ctx context.Context, names []string, resync func(context.Context) error) error {
	current, err := e.ReadState()
	if err != nil {
		return err
	}
	// The verification comes first, because it can outlast an announcement.
	observed, err := e.GetInventory(ctx)
	if err != nil {
		return err
	}
	gaps, err := e.VerifyRemainingArchives(ctx, observed, func(status inventory.NodeStatus) bool { return slices.Contains(names, status.Name) })
	if err != nil {
		return err
	}
	return e.RunAnnounced(ctx, current.FindNodes(names), func(latest inventory.Inventory) error {
		return cmp.Or(latest.CanDelete(names), gaps.CheckCopiesAreIntact(latest, names), e.CheckChainsAreShared(ctx, latest, names))
	}, resync)
}

// sendAnnouncement announces each of nodes on its host, and those that no host controls on every host that answers.
func (e *Executor) sendAnnouncement(ctx context.Context, current *spec.State, nodes []inventory.NodeStatus, announcement host.DeletionAnnouncement) error {
	controlled := collections.Filter(nodes, func(status inventory.NodeStatus) bool { return !plan.IsUncontrolled(status) })
	group, namesByHost := e.GroupByHost(current, collections.Map(controlled, func(status inventory.NodeStatus) inventory.Node { return status.Node }))
	announcement.UncontrolledNames = inventory.ListNames(collections.Filter(nodes, func(status inventory.NodeStatus) bool { return status.Unmanaged }))
	if len(announcement.UncontrolledNames) > 0 {
		group = e.GroupAllHosts(current)
	}
	_, failures := observe.CallHosts(ctx, group, observe.QueryTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
		request := announcement
		request.Names = namesByHost[address]
		return host.AnnounceDeletionTask.Call(ctx, target, request)
	})
	maps.DeleteFunc(failures, func(address string, _ error) bool { return len(namesByHost[address]) == 0 })
	return plan.JoinHostFailures(failures)
}

// getPreconditions returns the preconditions of action in ctx. A start has none, so that it ends every stop.
func getPreconditions(ctx context.Context, action host.Action) (preconditions host.Preconditions) {
	if action != host.Start {
		preconditions, _ = ctx.Value(preconditionsKey{}).(host.Preconditions)
	}
	return preconditions
}
