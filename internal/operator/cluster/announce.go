package cluster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/process"
)

// maxRetryDelay bounds the random delay after which two operators who saw each other try again.
const maxRetryDelay = time.Second

// preconditionsKey is the context key of the host.Preconditions that runAnnounced has established.
type preconditionsKey struct{}

// announcementEntry lets a later command withdraw the announcement of one that was killed.
type announcementEntry struct {
	ID    uint64           `json:"id"`
	Owner process.Identity `json:"owner"`
	Nodes []Node           `json:"nodes"`
}

// withdrawAnnouncement ignores failures, because an announcement that is not withdrawn expires.
func (n *Network) withdrawAnnouncement(ctx context.Context, current *state, entry announcementEntry) {
	nodes := mapSlice(entry.Nodes, func(node Node) NodeStatus { return NodeStatus{Node: node} })
	_ = n.sendAnnouncement(context.WithoutCancel(ctx), current, nodes, host.DeletionAnnouncement{ID: entry.ID, IsWithdrawn: true})
	_ = n.updateState(ctx, func(latest *state) error {
		latest.Announcements = filterSlice(latest.Announcements, func(other announcementEntry) bool { return other.ID != entry.ID })
		return nil
	})
}

// withdrawOrphanedAnnouncements withdraws the announcements whose process has exited.
func (n *Network) withdrawOrphanedAnnouncements(ctx context.Context) {
	if current, err := n.readState(); err == nil {
		for _, entry := range current.Announcements {
			if n.Environment.GetState(entry.Owner) == process.Exited {
				n.withdrawAnnouncement(ctx, current, entry)
			}
		}
	}
}

// runAnnounced calls act, which stops the named nodes, deletes their data or makes them leave, unless
// check fails on a fresh inventory. The reservations cover one directory, so on a network with agents it
// first announces the action on the nodes' hosts. Of two operators who do that, at least one sees the
// other's announcement or its effect.
//
// The actions in the context of act carry host.Preconditions. The hosts refuse them once the
// announcement has expired, and delete only blocks that the inventory shows on other nodes.
func (n *Network) runAnnounced(ctx context.Context, nodes []NodeStatus, check func(inventory.Inventory) error, act func(context.Context) error) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	var preconditions host.Preconditions
	if len(current.Hosts) > 0 {
		preconditions.AnnouncementID = 1 + rand.Uint64N(maxCutID)
		entry := announcementEntry{ID: preconditions.AnnouncementID, Owner: n.Environment.IdentifySelf()}
		for _, status := range nodes {
			if status.Unmanaged || !isUncontrolled(status) {
				entry.Nodes = append(entry.Nodes, status.Node)
			}
		}
		err := n.updateState(ctx, func(latest *state) error {
			latest.Announcements = append(slices.Clip(latest.Announcements), entry)
			return nil
		})
		if err != nil {
			return err
		}
		defer n.withdrawAnnouncement(ctx, current, entry)
		if err := n.sendAnnouncement(ctx, current, nodes, host.DeletionAnnouncement{ID: preconditions.AnnouncementID}); err != nil {
			return err
		}
	}
	observed, err := n.GetInventory(ctx)
	if err != nil {
		return err
	}
	if err := check(observed); err != nil {
		return err
	}
	preconditions.Copies = new(observed.ListCopies(inventory.ListNames(nodes)))
	return act(context.WithValue(ctx, preconditionsKey{}, preconditions))
}

// runAnnouncedStop is runAnnounced for a stop that check has admitted. A one-machine network
// has no other directory, so its reservation is enough.
func (n *Network) runAnnouncedStop(ctx context.Context, names []string, check func(inventory.Inventory, []string) error, stop func(context.Context) error) error {
	current, err := n.readState()
	if err != nil {
		return err
	} else if len(current.Hosts) == 0 {
		return stop(ctx)
	}
	return n.runAnnounced(ctx, current.findNodes(names), func(latest inventory.Inventory) error { return check(latest, names) }, stop)
}

// runAnnouncedResync is runAnnounced for a resync that Inventory.CanDelete has admitted.
func (n *Network) runAnnouncedResync(ctx context.Context, names []string, resync func(context.Context) error) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	// The verification comes first, because it can outlast an announcement.
	observed, err := n.GetInventory(ctx)
	if err != nil {
		return err
	}
	gaps, err := n.verifyRemainingArchives(ctx, observed, func(status NodeStatus) bool { return slices.Contains(names, status.Name) })
	if err != nil {
		return err
	}
	return n.runAnnounced(ctx, current.findNodes(names), func(latest inventory.Inventory) error {
		return cmp.Or(latest.CanDelete(names), gaps.checkCopiesAreIntact(latest, names), n.checkChainsAreShared(ctx, latest, names))
	}, resync)
}

// sendAnnouncement announces each of nodes on its host, and those that no host controls on every host that answers.
func (n *Network) sendAnnouncement(ctx context.Context, current *state, nodes []NodeStatus, announcement host.DeletionAnnouncement) error {
	controlled := filterSlice(nodes, func(status NodeStatus) bool { return !isUncontrolled(status) })
	group, namesByHost := n.groupByHost(current, mapSlice(controlled, func(status NodeStatus) Node { return status.Node }))
	announcement.UncontrolledNames = inventory.ListNames(filterSlice(nodes, func(status NodeStatus) bool { return status.Unmanaged }))
	if len(announcement.UncontrolledNames) > 0 {
		group = n.groupAllHosts(current)
	}
	_, failures := callHosts(ctx, group, queryTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
		request := announcement
		request.Names = namesByHost[address]
		return host.AnnounceDeletionTask.Call(ctx, target, request)
	})
	maps.DeleteFunc(failures, func(address string, _ error) bool { return len(namesByHost[address]) == 0 })
	return joinHostFailures(failures)
}

// getPreconditions returns the preconditions of action in ctx. A start has none, so that it ends every stop.
func getPreconditions(ctx context.Context, action host.Action) (preconditions host.Preconditions) {
	if action != host.Start {
		preconditions, _ = ctx.Value(preconditionsKey{}).(host.Preconditions)
	}
	return preconditions
}

// markAnnouncedNodes sets DeletionAnnounced for the nodes that are announced on a host which does not control them.
func markAnnouncedNodes(statuses []NodeStatus, reports map[string][]host.NodeStatus) {
	var names []string
	for _, hostReports := range reports {
		for _, report := range hostReports {
			names = append(names, report.AnnouncedNames...)
		}
	}
	isAnnounced := buildSet(names)
	for index, status := range statuses {
		statuses[index].DeletionAnnounced = status.DeletionAnnounced || isAnnounced[status.Name]
	}
}

// isPolicyRefusal reports whether err is a refusal that a later inventory may lift.
func isPolicyRefusal(err error) bool {
	return errors.Is(err, inventory.ErrHistory) || errors.Is(err, inventory.ErrQuorum) || errors.Is(err, inventory.ErrArchives)
}
