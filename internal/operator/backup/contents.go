package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/objectstore"
)

// Report describes a backup.
type Report struct {
	Height         uint64     `json:"height"`
	BlockID        chain.Hash `json:"block_id"`
	GenesisHash    chain.Hash `json:"genesis_hash"`
	SnapshotHeight uint64     `json:"snapshot_height"`
	BlockBytes     int64      `json:"block_bytes"`
	// DiscardedBlocks counts the blocks that the backup lacks because the network had discarded them.
	DiscardedBlocks uint64 `json:"discarded_blocks"`
}

// contents is a backup that is being written or read.
type contents struct {
	manifest
	bucket  *objectstore.Bucket
	genesis *chain.Genesis
	// state is that of the snapshot. It has no ledger after takeState.
	state *execution.State
	// ancestry is that of state, after applySpanRecords.
	ancestry *ancestry.Accumulator
	idLists  idLists
}

// idLists is the ancestry.Evidence of ID lists, by their hashes.
type idLists map[chain.Hash]ancestry.IDList

func (l idLists) FindIDList(span ancestry.Span) ancestry.IDList { return l[span.Hash] }

func (idLists) FindParentID(uint64, chain.Hash) (chain.Hash, bool) { return chain.Hash{}, false }

// takeState returns the only reference to the snapshot's ledger.
func (c *contents) takeState() *execution.State {
	whole := c.state
	c.state = &execution.State{Height: whole.Height, BlockID: whole.BlockID, Ancestry: whole.Ancestry}
	return whole
}

func (c *contents) listAllMissingHeights() []interval.Range {
	return c.listMissingHeights(interval.Range{First: 1, Last: c.Head.Height})
}

func (c *contents) buildReport() *Report {
	report := &Report{Height: c.Head.Height, BlockID: c.Head.BlockID, GenesisHash: c.genesis.Hash, SnapshotHeight: c.state.Height, BlockBytes: c.sumBlockBytes()}
	for _, missing := range c.listAllMissingHeights() {
		report.DiscardedBlocks += missing.Last - missing.First + 1
	}
	return report
}

// checkLink says whether a block is an ancestor of the head, by the segment just above it or else by the snapshot.
func (c *contents) checkLink(height uint64, blockID chain.Hash) ancestry.Verdict {
	expected := c.Head.BlockID
	if index, isFound := c.findSegment(height + 1); isFound && c.Segments[index].FirstHeight == height+1 {
		expected = c.Segments[index].ParentID
	} else if height != c.Head.Height {
		return c.ancestry.CheckAncestry(height, blockID, c.idLists)
	}
	return compareIDs(blockID, expected)
}

func compareIDs(actual, expected chain.Hash) ancestry.Verdict {
	if actual == expected {
		return ancestry.Ancestor
	}
	return ancestry.Fork
}

// findUnrelatedBackup returns the first of others whose head is no proven ancestor of this one's, or nil.
func (c *contents) findUnrelatedBackup(ctx context.Context, others []listedBackup) (*listedBackup, error) {
	for _, other := range others {
		verdict := c.checkLink(other.height, other.blockID)
		if index, isFound := c.findSegment(other.height); isFound && verdict == ancestry.Unknown {
			blocks, err := c.readBlocks(ctx, c.Segments[index])
			if err != nil {
				return nil, err
			}
			verdict = compareIDs(other.blockID, blocks[blocks[0].Height-other.height].ID)
		}
		if verdict != ancestry.Ancestor {
			return &other, nil
		}
	}
	return nil, nil
}

// readBlocks returns the blocks of stored, highest first.
func (c *contents) readBlocks(ctx context.Context, stored segment) ([]chain.ExecutedBlock, error) {
	encoded, err := c.bucket.Read(ctx, stored.Key)
	if err != nil {
		return nil, err
	}
	actual, blocks, err := decodeSegment(encoded)
	if actual.Key, actual.IsUnchecked = stored.Key, stored.IsUnchecked; err != nil || actual != stored {
		return nil, errors.Join(fmt.Errorf("object %s does not hold the blocks that the manifest states", stored.Key), err)
	}
	return blocks, nil
}

// visitTail calls visit for each block above the snapshot, in ascending order.
func (c *contents) visitTail(ctx context.Context, visit func(*chain.Block) error) error {
	for _, stored := range slices.Backward(c.Segments) {
		if stored.LastHeight <= c.state.Height {
			continue
		}
		blocks, err := c.readBlocks(ctx, stored)
		for _, block := range slices.Backward(blocks) {
			if err == nil && block.Height > c.state.Height {
				err = visit(block.Block)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applySpanRecords adds to c.ancestry the hashes of base spans that the blocks above the snapshot have recorded.
func (c *contents) applySpanRecords(ctx context.Context) error {
	if c.ancestry = c.state.Ancestry; len(c.ancestry.ListUnrecordedSpans()) == 0 {
		return nil
	}
	return c.visitTail(ctx, func(block *chain.Block) error {
		// checkChain reports a block that does not extend its predecessor.
		if head := c.ancestry.GetHead(); block.Format == chain.Format0 && block.Parent == head.BlockID && block.Height == head.Height+1 {
			c.ancestry = c.ancestry.Append(block)
		}
		for _, change := range block.Changes {
			if change.Kind == chain.RecordSpans {
				c.ancestry = c.ancestry.RecordSpans(change.Spans)
			}
		}
		return nil
	})
}

// missingBlocksError names the heights that a backup lacks although the chain has not discarded them.
type missingBlocksError []interval.Range

func (e missingBlocksError) Error() string {
	text := fmt.Sprintf("the blocks from height %d to %d are missing", e[0].First, e[0].Last)
	if len(e) > 1 {
		text += fmt.Sprintf(", as are %d more ranges", len(e)-1)
	}
	return text
}

// checkChain checks that the segments are the whole chain of the head, and that it commits to the snapshot.
// It reads only the segments above the snapshot.
func (c *contents) checkChain(ctx context.Context) error {
	if missing := c.listMissingHeights(interval.Range{First: c.state.Height + 1, Last: c.Head.Height}); len(missing) > 0 {
		return missingBlocksError(missing)
	}
	archives, parent, isCommitted := c.state.Archives, c.state.Ancestry.GetHead(), c.state.Height == 0
	err := c.visitTail(ctx, func(block *chain.Block) error {
		if block.Parent != parent.BlockID {
			return fmt.Errorf("block %d has parent %s, expected %s", block.Height, block.Parent, parent.BlockID)
		}
		if !isCommitted && block.Height == c.state.Height+c.genesis.Parameters.SnapshotDelay() {
			isCommitted = block.SnapshotHash == c.state.ComputeCommitment(block.Rules)
		}
		for _, change := range block.Changes {
			archives = archives.Apply(block.Height, block.Epoch != parent.Epoch, change)
		}
		parent = ancestry.Head{Height: block.Height, BlockID: block.ID, Epoch: block.Epoch}
		return nil
	})
	if err != nil || !isCommitted {
		return cmp.Or(err, fmt.Errorf("no block carries the hash of the snapshot at height %d", c.state.Height))
	}
	for _, stored := range c.Segments {
		if c.checkLink(stored.LastHeight, stored.BlockID) != ancestry.Ancestor {
			return fmt.Errorf("block %d (%s) is no proven ancestor of block %d", stored.LastHeight, stored.BlockID, c.Head.Height)
		}
	}
	if missing := interval.Subtract(c.listAllMissingHeights(), archives.ListDiscarded()); len(missing) > 0 {
		return missingBlocksError(missing)
	}
	return nil
}
