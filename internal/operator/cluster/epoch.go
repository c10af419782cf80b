package cluster

import (
	"context"
	"fmt"
)

// GetReservedEpoch returns the greatest epoch that ReserveEpoch has recorded, or 0.
func (n *Network) GetReservedEpoch() (uint32, error) {
	current, err := n.readState()
	if err != nil {
		return 0, err
	}
	return current.ReservedEpoch, nil
}

// ReserveEpoch durably records that epoch is in use. It succeeds once for each number.
func (n *Network) ReserveEpoch(ctx context.Context, epoch uint32) error {
	return n.updateState(ctx, func(current *state) error {
		if epoch <= current.ReservedEpoch {
			return fmt.Errorf("epoch %d must exceed epoch %d, which another recovery has reserved: run 'snownet recover' again", epoch, current.ReservedEpoch)
		}
		current.ReservedEpoch = epoch
		return nil
	})
}
