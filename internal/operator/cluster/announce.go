package cluster

import (
	"context"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// maxRetryDelay bounds the random delay after which two operators who saw each other try again.
const maxRetryDelay = time.Second

// runAnnounced calls remove, which deletes the data of leavers or makes them leave, unless check fails
// on a fresh inventory. The reservations cover one directory, so on a network with agents it first
// announces the deletion on the leavers' hosts. Of two operators who do that, at least one sees the
// other's announcement or its effect.
func (n *Network) runAnnounced(ctx context.Context, leavers []string, check func(inventory.Inventory) error, remove func() error) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	group, namesByHost := n.groupByHost(current, mapSlice(current.findEntries(leavers), func(entry *nodeEntry) Node { return entry.Node }))
	announcementID := rand.Uint64()
	announce := func(ctx context.Context, isWithdrawn bool) map[string]error {
		_, failures := callHosts(ctx, group, queryTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
			return host.AnnounceDeletionTask.Call(ctx, target, host.DeletionAnnouncement{Names: namesByHost[address], ID: announcementID, IsWithdrawn: isWithdrawn})
		})
		return failures
	}
	if len(current.Hosts) > 0 {
		defer announce(context.WithoutCancel(ctx), true) // One that is not withdrawn expires.
		if err := joinHostFailures(announce(ctx, false)); err != nil {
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
	return remove()
}
