package cluster

import (
	"context"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

// AnnouncedEpoch is the greatest epoch that a recovery has announced to all its survivors. It is recorded before
// any disk gets a block of that epoch.
type AnnouncedEpoch struct {
	Epoch uint32 `json:"announced_epoch,omitempty"`
	// Members names the epoch's first roster. It is empty if that is unknown, and is never modified.
	Members []string `json:"announced_members,omitempty"`
}

// mergeEpoch keeps the later of a and other.
func (a *AnnouncedEpoch) mergeEpoch(other AnnouncedEpoch) {
	if other.Epoch > a.Epoch || other.Epoch == a.Epoch && len(a.Members) == 0 {
		*a = other
	}
}

// GetAnnouncedEpoch returns the number of the AnnouncedEpoch that this directory knows, or 0.
func (n *Network) GetAnnouncedEpoch() (uint32, error) {
	current, err := n.readState()
	if err != nil {
		return 0, err
	}
	return current.Settings.Epoch, nil
}

// FetchAnnouncedEpoch merges the settings of the hosts that answered in observed into this directory's, and returns
// their AnnouncedEpoch. Another directory may have run a recovery.
func (n *Network) FetchAnnouncedEpoch(ctx context.Context, observed inventory.Inventory) (announced AnnouncedEpoch, err error) {
	current, err := n.readState()
	if err != nil {
		return announced, err
	}
	addresses := filterSlice(n.groupAllHosts(current).addresses, func(address string) bool { return observed.SilentHosts[address] == "" })
	answers := collectHostAnswers(ctx, n.newHostGroup(current, addresses))
	err = n.updateState(ctx, func(latest *state) error {
		for _, answer := range answers {
			if answer.GenesisHash == latest.GenesisHash {
				latest.Settings.mergeChanges(decodeSettings(answer.Description))
			}
		}
		announced = latest.Settings.AnnouncedEpoch
		return nil
	})
	return announced, err
}

// RecordAnnouncedEpoch stores an AnnouncedEpoch in this directory and, for other directories, on the hosts.
func (n *Network) RecordAnnouncedEpoch(ctx context.Context, epoch uint32, members []string) error {
	var addresses []string
	err := n.updateState(ctx, func(current *state) error {
		current.Settings.mergeEpoch(AnnouncedEpoch{epoch, members})
		addresses = n.groupAllHosts(current).addresses
		return nil
	})
	if err != nil {
		return err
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
