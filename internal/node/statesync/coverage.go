package statesync

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// Coverage is what a node's "stored here" and "not stored here" imply for the rest of the network.
type Coverage struct {
	Name string `json:"name,omitempty"`
	// Archives names the archive nodes that the node knows of, whether they run or not. ArchiveRecords
	// has the retired ones too.
	Archives       []string                 `json:"archives,omitempty"`
	ArchiveRecords map[string]ArchiveRecord `json:"archive_records,omitempty"`
	Evictions      EvictionLog              `json:"evictions,omitzero"`
	// DiskGeneration orders the data directories that have had Name. It begins as the time of the first start, in Unix microseconds.
	DiskGeneration int64 `json:"disk_generation,omitempty"`
	// IsBackfilling says that the node is an archive that is catching up, or has a gap that it has not
	// found to be lost. HasLostRanges says that it has found one to be lost.
	IsBackfilling bool `json:"is_backfilling,omitempty"`
	HasLostRanges bool `json:"has_lost_ranges,omitempty"`
	// IsLeaving says that the node is draining, so its blocks count as no copy.
	IsLeaving bool `json:"is_leaving,omitempty"`
	// AcceptsCopies says that the node would store the blocks of a methodCopy request.
	AcceptsCopies bool `json:"accepts_copies,omitempty"`
	PrunerState
}

// checkAllReplied returns nil if replies include every member among asked, and every registered archive
// node. Otherwise data that no reply holds may still exist.
func (c *Client) checkAllReplied(asked []chain.ValidatorID, replies map[chain.ValidatorID]Coverage) error {
	names, hasReplied := c.archives.ListNames(), map[string]bool{c.network.GetSelf().Name: true}
	for _, reply := range replies {
		hasReplied[reply.Name] = true
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !hasReplied[name] }); index >= 0 {
		return fmt.Errorf("the archive node %s does not answer", names[index])
	}
	c.archives.mutex.Lock()
	defer c.archives.mutex.Unlock()
	for _, peer := range asked {
		if _, isAnswered := replies[peer]; !isAnswered && c.archives.isStayingMember(peer) {
			return fmt.Errorf("validator %s does not answer", peer)
		}
	}
	return nil
}

// checkAbsenceIsFinal is checkAllReplied, and also fails while an archive node may still obtain the data.
// A network with an archive node prunes no block for good, so one of them must have found blocks to be lost.
func (c *Client) checkAbsenceIsFinal(asked []chain.ValidatorID, replies map[chain.ValidatorID]Coverage) error {
	hasLostRanges := c.hasLostRanges.Load()
	for _, reply := range replies {
		if reply.IsBackfilling {
			return fmt.Errorf("the archive node %s is still backfilling", reply.Name)
		}
		hasLostRanges = hasLostRanges || reply.HasLostRanges
	}
	if err := c.checkAllReplied(asked, replies); err != nil {
		return err
	}
	if names := c.archives.ListNames(); len(names) > 0 && !hasLostRanges {
		return fmt.Errorf("the archive node %s neither supplies it nor reports lost blocks", names[0])
	}
	return nil
}
