package cluster

import (
	"context"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

// EpochRoster is the first roster of an epoch.
type EpochRoster struct {
	Epoch   uint32            `json:"epoch"`
	Members []chain.Validator `json:"members"`
}

// GetReservedRoster returns what ReserveEpoch has recorded last. An earlier release records no roster,
// so its Epoch may be below GetReservedEpoch.
func (n *Network) GetReservedRoster() (EpochRoster, error) {
	current, err := n.readState()
	if err != nil {
		return EpochRoster{}, err
	}
	return current.ReservedRoster, nil
}

// GetReservedEpoch returns the greatest epoch that ReserveEpoch has recorded, or 0.
func (n *Network) GetReservedEpoch() (uint32, error) {
	current, err := n.readState()
	if err != nil {
		return 0, err
	}
	return current.ReservedEpoch, nil
}

// ReserveEpoch durably records that epoch is in use, and begins with members. It succeeds once for each number.
func (n *Network) ReserveEpoch(ctx context.Context, epoch uint32, members ...chain.Validator) error {
	return n.updateState(ctx, func(current *state) error {
		if epoch <= current.ReservedEpoch {
			return fmt.Errorf("epoch %d must exceed epoch %d, which another recovery has reserved: run 'snownet recover' again", epoch, current.ReservedEpoch)
		}
		current.Settings.AnnouncedEpoch = current.getAnnouncedEpoch()
		current.ReservedEpoch, current.ReservedRoster = epoch, EpochRoster{epoch, members}
		return nil
	})
}

// GetAnnouncedEpoch returns the greatest epoch that RecordAnnouncedEpoch has recorded, or 0.
func (n *Network) GetAnnouncedEpoch() (uint32, error) {
	current, err := n.readState()
	if err != nil {
		return 0, err
	}
	return current.Settings.AnnouncedEpoch, nil
}

// getAnnouncedEpoch also counts a reservation without a roster. Release 2 has made it, and does not record whether that epoch began.
func (s *state) getAnnouncedEpoch() uint32 {
	if s.ReservedEpoch > s.ReservedRoster.Epoch {
		return max(s.Settings.AnnouncedEpoch, s.ReservedEpoch)
	}
	return s.Settings.AnnouncedEpoch
}

// RecordAnnouncedEpoch ends the epochs below epoch for every node that is created again from now on. Other
// directories learn it from the hosts of nodes. A reservation cannot do that, because its epoch may never begin.
func (n *Network) RecordAnnouncedEpoch(ctx context.Context, epoch uint32, nodes []NodeStatus) error {
	err := n.updateState(ctx, func(current *state) error {
		current.Settings.AnnouncedEpoch = max(current.Settings.AnnouncedEpoch, epoch)
		return nil
	})
	if err != nil {
		return err
	}
	var addresses []string
	for _, node := range nodes {
		addresses = appendUnique(addresses, node.Host)
	}
	return n.publishSettings(ctx, addresses)
}

// recordServingEpoch records the epoch of the serving nodes as announced, because a recovery by release 2 leaves
// none in the hosts' settings. It takes the lowest, so that one faulty node cannot raise it. If no serving node
// has a known epoch, it takes that of readStoredEpoch.
func (n *Network) recordServingEpoch(ctx context.Context) error {
	statuses, err := n.collectStatuses(ctx, nil, reportLimits)
	if err != nil {
		return err
	}
	serving := filterSlice(statuses, func(status NodeStatus) bool { return status.Detail != nil && client.IsServing(status.Detail.Health) })
	var epochs []uint32
	for _, status := range serving {
		if status.Detail.Epoch != nil {
			epochs = append(epochs, *status.Detail.Epoch)
		}
	}
	if len(epochs) == 0 {
		epochs = append(epochs, n.readStoredEpoch(ctx, statuses))
	}
	if slices.Min(epochs) == 0 {
		return context.Cause(ctx)
	}
	return n.RecordAnnouncedEpoch(ctx, slices.Min(epochs), nil)
}

// readStoredEpoch returns the latest epoch in which a present node with a readable disk has accepted a block, or 0.
func (n *Network) readStoredEpoch(ctx context.Context, statuses []NodeStatus) uint32 {
	listCtx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	sources, _ := n.listChainSources(listCtx, inventory.Inventory{Nodes: statuses}) // A lost disk must not fail the command.
	readCtx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	for _, source := range sources {
		if _, epoch, err := n.readStoredPosition(readCtx, source); err == nil {
			return epoch
		}
	}
	return 0
}
