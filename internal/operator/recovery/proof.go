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
func (d *Disk) ProveAncestors(request ProofRequest) (proof Proof, err error) {
	findID, err := d.openAncestry(request.Head)
	if err != nil {
		return Proof{}, err
	}
	for _, block := range request.Blocks {
		if id, isProven := findID(block.Height); isProven && id == block.BlockID {
			proof.Ancestors = append(proof.Ancestors, block.BlockID)
		} else if isProven {
			proof.Forks = append(proof.Forks, block.BlockID)
		}
	}
	for depth := uint64(0); !request.KeepID.IsZero() && depth < min(maxKeepDepth, request.Head.Height); depth++ {
		if id, isProven := findID(request.Head.Height - depth); isProven && id == request.KeepID {
			proof.Ancestors = append(proof.Ancestors, id)
			break
		}
	}
	return proof, nil
}

// openAncestry returns a function that gives the ID at a height in the chain of head, if the disk proves it.
func (d *Disk) openAncestry(head ancestry.Head) (findID func(height uint64) (id chain.Hash, isProven bool), err error) {
	ids := map[uint64]chain.Hash{head.Height: head.BlockID}
	for height := head.Height; height > 0; height-- {
		block, err := d.readAccepted(height)
		if err != nil {
			return nil, err
		} else if block == nil || block.ID != ids[height] {
			break
		}
		ids[height-1] = block.Parent
	}
	return func(height uint64) (chain.Hash, bool) { return ids[height], !ids[height].IsZero() }, nil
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
