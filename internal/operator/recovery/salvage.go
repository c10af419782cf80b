package recovery

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

// salvageBlocks finds the accepted blocks above the log's head that the history may lack. A block of the
// log, or of a log in quarantine, was accepted if an intact record says so, or if a descendant was.
func (d *Disk) salvageBlocks() error {
	acceptedHeights := map[chain.Hash]uint64{}
	err := d.store.Log.ReplayQuarantined(func(record chain.Record) {
		if record.Kind == chain.AcceptRecord {
			acceptedHeights[record.BlockID] = record.Height
		} else if record.Height > d.loggedHeight {
			d.noteRecord(record)
		}
	})
	for _, stored := range d.store.History.ListRanges() {
		for height := max(stored.First, d.loggedHeight+1); height <= stored.Last; height++ {
			if header, _, err := d.store.History.ReadHeader(height); err == nil {
				acceptedHeights[header.Parent] = height - 1
			}
		}
	}
	for id, height := range acceptedHeights {
		for ; height > d.loggedHeight && d.blocks[id] != nil && !d.hasSalvaged(d.blocks[id]); height-- {
			d.salvaged[height], id = d.blocks[id], d.blocks[id].Parent
		}
		if height > d.loggedHeight && d.blocks[id] == nil {
			if _, _, err := d.store.History.ReadHeader(height); err != nil {
				d.missingIDs = append(d.missingIDs, id)
			}
		}
	}
	return err
}

// hasSalvaged reports whether block, or one that replaced it in a later epoch, is in d.salvaged.
func (d *Disk) hasSalvaged(block *chain.Block) bool {
	return d.salvaged[block.Height] != nil && d.salvaged[block.Height].Epoch >= block.Epoch
}

// readAccepted returns the accepted block at height, which may lie above a gap, or nil.
func (d *Disk) readAccepted(height uint64) (*chain.Block, error) {
	if headHeight, _ := d.getHead(); height > d.base.Height && height <= headHeight {
		return d.accepted[height-d.base.Height-1], nil
	}
	if block, err := d.readHistory(height); block != nil || err != nil {
		return block, err
	}
	return d.salvaged[height], nil
}

// listFragments returns Survey.Fragments. It omits the blocks that a recovery has dropped from this disk, which stay in quarantine.
func (d *Disk) listFragments(head ancestry.Head) (fragments []ancestry.Head, err error) {
	lastHeight := d.store.History.GetNewestRange().Last
	for height := range d.salvaged {
		lastHeight = max(lastHeight, height)
	}
	for height := head.Height + 1; height <= lastHeight; height++ {
		block, err := d.readAccepted(height)
		if err != nil {
			return nil, err
		} else if block == nil || block.Epoch < head.Epoch {
			continue
		}
		if count := len(fragments); count > 0 && fragments[count-1].BlockID == block.Parent {
			fragments = fragments[:count-1]
		}
		fragments = append(fragments, ancestry.Head{Height: block.Height, BlockID: block.ID, Epoch: block.Epoch})
	}
	return fragments, nil
}

// quarantineDroppedBlocks moves out of the history what the disk's chain contradicts: blocks above a gap
// that no disk could fill. The node restores the other blocks of those files from its log.
func (d *Disk) quarantineDroppedBlocks() error {
	highest := d.readHighestHeader()
	index := slices.IndexFunc(d.accepted, func(block *chain.Block) bool {
		_, id, err := d.store.History.ReadHeader(block.Height)
		return err == nil && id != block.ID || block.Epoch > highest.Epoch
	})
	if index < 0 {
		return nil
	}
	return d.store.History.QuarantineFrom(d.accepted[index].Height)
}

// readHighestHeader returns the highest intact header of the history, or the zero Header.
func (d *Disk) readHighestHeader() chain.Header {
	for height := d.store.History.GetNewestRange().Last; height > 0; height-- {
		if header, _, err := d.store.History.ReadHeader(height); err == nil {
			return header
		}
	}
	return chain.Header{}
}
