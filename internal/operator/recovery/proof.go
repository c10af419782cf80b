package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

// maxKeepDepth bounds how far below a head the block of Options.Keep is found, if it is no head itself. That lets
// the same command finish an interrupted recovery.
const maxKeepDepth = 4096

// ProofRequest is the argument of Disk.ProveAncestors.
type ProofRequest struct {
	// Head is the disk's head, or one of its Survey.Fragments.
	Head   ancestry.Head   `json:"head"`
	Blocks []ancestry.Head `json:"blocks"`
	// KeepID, unless zero, is a further block, whose height is unknown.
	KeepID chain.Hash `json:"keep_id,omitzero"`
}

// ProveAncestors returns what the disk proves about the blocks of request.
func (d *Disk) ProveAncestors(request ProofRequest) (proof Proof) {
	own := d.openChain(request.Head)
	for _, block := range request.Blocks {
		// CheckHead without evidence adds the blocks that the starts of epochs refute.
		if verdict := own.checkBlock(block.Height, block.BlockID); verdict == ancestry.Ancestor {
			proof.Ancestors = append(proof.Ancestors, block.BlockID)
		} else if verdict == ancestry.Fork || own.CheckHead(block) == ancestry.Fork {
			proof.Forks = append(proof.Forks, block.BlockID)
		}
	}
	for height := max(request.Head.Height, maxKeepDepth) - maxKeepDepth + 1; !request.KeepID.IsZero() && height <= request.Head.Height; height++ {
		if own.checkBlock(height, request.KeepID) == ancestry.Ancestor {
			proof.Ancestors = append(proof.Ancestors, request.KeepID)
		}
	}
	return proof
}

// diskChain is the chain of one head, with a Disk as its ancestry.Evidence. It reads each list and header once.
type diskChain struct {
	*ancestry.Accumulator
	disk *Disk
	// linkedIDs has the results of FindParentID, which the Accumulator calls only for proven blocks.
	linkedIDs map[uint64]chain.Hash
	lists     map[ancestry.Span]ancestry.IDList
}

// openChain returns the chain of the disk's head, or of one of its fragments. Only parent links prove the
// ancestors of a fragment, or of a snapshot that this binary cannot decode.
func (d *Disk) openChain(head ancestry.Head) diskChain {
	accumulator := ancestry.New(ancestry.GetSpanLength(d.genesis.Parameters), head)
	if _, headID := d.getHead(); headID == head.BlockID && d.base.Height > 0 {
		if state, err := d.decodeSnapshot(d.base.Height); err == nil {
			accumulator = state.Ancestry
			for _, block := range d.accepted {
				accumulator = accumulator.Append(block)
			}
		}
	}
	return diskChain{accumulator, d, map[uint64]chain.Hash{}, map[ancestry.Span]ancestry.IDList{}}
}

func (c diskChain) FindIDList(span ancestry.Span) ancestry.IDList {
	if _, isRead := c.lists[span]; !isRead {
		c.lists[span] = c.disk.store.History.FindIDList(span)
	}
	return c.lists[span]
}

func (c diskChain) FindParentID(height uint64, blockID chain.Hash) (parentID chain.Hash, isFound bool) {
	if block := c.disk.blocks[blockID]; block != nil {
		parentID, isFound = block.Parent, true
	} else {
		parentID, isFound = c.disk.store.History.FindParentID(height, blockID)
	}
	if isFound {
		c.linkedIDs[height-1] = parentID
	}
	return parentID, isFound
}

func (c diskChain) checkBlock(height uint64, blockID chain.Hash) ancestry.Verdict {
	if linkedID, isLinked := c.linkedIDs[height]; !isLinked {
		return c.CheckAncestry(height, blockID, c)
	} else if linkedID == blockID {
		return ancestry.Ancestor
	}
	return ancestry.Fork
}

// listHeads returns the heads of nodes, which are active or running, and of drained.
func listHeads(nodes, drained []Node) (heads []nodeHead) {
	for index, node := range slices.Concat(nodes, drained) {
		kind := activeHead
		switch {
		case node.IsRunning && node.Height == 0:
			continue
		case node.IsRunning:
			kind = runningHead
		case node.isDestroyed:
			kind = destroyedHead
		case index >= len(nodes):
			kind = inactiveHead
		}
		heads = append(heads, nodeHead{node.Head, node.Name, kind, node.isForkedInEpoch()})
		for _, fragment := range node.Fragments {
			heads = append(heads, nodeHead{fragment, node.Name, fragmentHead, node.isForkedInEpoch()})
		}
	}
	return heads
}

// findBranch collects the proofs about the heads of nodes and drained, and calls selectBranch. keep is
// Options.Keep, with its height if that is known.
func findBranch(ctx context.Context, disks Disks, nodes, drained []Node, keep ancestry.Head) (Branch, error) {
	heads := listHeads(nodes, drained)
	provers := slices.DeleteFunc(slices.Clone(heads), func(found nodeHead) bool { return found.kind == runningHead })
	if len(provers) == 0 {
		return Branch{}, ErrNoSurvivors
	}
	isListed := map[ancestry.Head]bool{keep: true}
	for _, found := range heads {
		isListed[found.Head] = true
	}
	blocks := slices.DeleteFunc(slices.Collect(maps.Keys(isListed)), func(block ancestry.Head) bool { return block.Height == 0 })
	slices.SortStableFunc(provers, func(a, b nodeHead) int { return cmp.Compare(b.Height, a.Height) })
	proofs := map[chain.Hash]Proof{}
	// The highest head usually proves all others, and then no other disk is opened.
	for _, batch := range [][]nodeHead{provers[:1], provers[1:]} {
		results := make([]Proof, len(batch))
		if err := errors.Join(runForEach(batch, func(index int, prover nodeHead) (err error) {
			if results[index], err = disks.ProveAncestors(ctx, prover.holder, ProofRequest{prover.Head, blocks, keep.BlockID}); err != nil {
				return fmt.Errorf("read the chain of %s: %w", prover.holder, err)
			}
			return nil
		})...); err != nil {
			return Branch{}, err
		}
		for index, prover := range batch {
			known := proofs[prover.BlockID]
			proofs[prover.BlockID] = Proof{mergeIDs(known.Ancestors, results[index].Ancestors), mergeIDs(known.Forks, results[index].Forks)}
		}
		if !slices.ContainsFunc(blocks, func(block ancestry.Head) bool {
			return !slices.Contains(proofs[provers[0].BlockID].Ancestors, block.BlockID)
		}) {
			break
		}
	}
	return selectBranch(heads, proofs, keep.BlockID)
}

func mergeIDs(a, b []chain.Hash) []chain.Hash {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), compareIDs))
}

func compareIDs(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) }
