package statesync

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// UnknownEvictedName denotes, in the EvictionLog, all nodes that release 2 may have evicted and whose roster
// entries have been overwritten. No node answers under it, so only a backfill or the operator retires it.
const UnknownEvictedName = "@unknown"

// recordUnexplainedDepartures adds to the EvictionLog each silent node that has left the roster, may hold
// height, and is not known to have drained. Nodes of release 2 record no eviction, so only the roster's table
// or the address book may show it. All members must have replied, so that the log has their records.
func (r *backfillRun) recordUnexplainedDepartures(height uint64) {
	registry := r.client.archives
	registry.mutex.Lock()
	members, settledHeight := registry.members, registry.evictions.SettledAt.Height
	registry.mutex.Unlock()
	if members == nil {
		return
	}
	isUnexplained := map[string]bool{}
	for slot := range members.SlotCount() {
		member := members.GetMember(roster.Slot(slot))
		if member.From > height && settledHeight == 0 { // Its entry may have replaced that of a holder.
			isUnexplained[UnknownEvictedName] = true
		}
		if member.Until != roster.NoEnd {
			changeHeight := member.Until - r.depth
			isUnexplained[member.Name] = isUnexplained[member.Name] ||
				member.From < member.Until && changeHeight >= height && changeHeight > settledHeight && r.mayContainEviction(changeHeight, member.ID)
		}
	}
	for _, peer := range r.client.network.ListPeers() {
		if _, isInTable := isUnexplained[peer.Name]; !isInTable {
			isUnexplained[peer.Name] = settledHeight == 0 // The height of its departure is unknown.
		}
	}
	for _, member := range members.ListMembers(roster.NoEnd - 1) {
		delete(isUnexplained, member.Name)
	}
	for _, offer := range r.peers.summaries {
		delete(isUnexplained, offer.Name)
	}
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	for name := range isUnexplained {
		if _, isRecorded := registry.evictions.Records[name]; isUnexplained[name] && !isRecorded {
			registry.mergeEviction(name, registry.head)
		}
	}
}

// mayContainEviction returns true unless the block at height is stored, and does not evict id.
func (r *backfillRun) mayContainEviction(height uint64, id chain.ValidatorID) bool {
	block, err := r.history.ReadBlock(height)
	return err != nil || slices.ContainsFunc(block.Changes, func(change chain.RosterChange) bool { return change.Kind == chain.Evict && change.Validator.ID == id })
}
