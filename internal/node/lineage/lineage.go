// Package lineage stores the evidence by which a node tells whether its chain is still the network's.
//
// A Record lies beside the node's high-water marks, so it outlasts a wipe or a restore of the data
// directory. A Verdict lies in the data directory, because it is about the blocks there.
package lineage

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// Start describes the first block of an epoch. No two recoveries use the same number, so a Start is
// true on every chain, and the lists of several nodes can be merged.
type Start struct {
	Epoch   uint32     `json:"epoch"`
	Height  uint64     `json:"height"`
	BlockID chain.Hash `json:"block_id"`
	// ParentEpoch is the epoch of the block below Height.
	ParentEpoch uint32 `json:"parent_epoch"`
}

// Starts holds at most one Start for each epoch, in any order.
type Starts []Start

// Merge returns s and the elements of others for the epochs that s lacks.
func (s Starts) Merge(others Starts) Starts {
	merged := slices.Clone(s)
	for _, start := range others {
		if _, isFound := merged.findStart(start.Epoch); !isFound && start.ParentEpoch < start.Epoch {
			merged = append(merged, start)
		}
	}
	return merged
}

func (s Starts) findStart(epoch uint32) (Start, bool) {
	if index := slices.IndexFunc(s, func(start Start) bool { return start.Epoch == epoch && start.ParentEpoch < epoch }); index >= 0 {
		return s[index], true
	}
	return Start{}, false
}

// Inclusion says whether the chain of an epoch contains a block.
type Inclusion int

// Unknown means that a Start is missing, or that the block's epoch is the later one.
const (
	Unknown Inclusion = iota
	Kept
	Dropped
)

// ClassifyBlock says whether the chain of chainEpoch contains the block that blockEpoch accepted at
// height. An epoch accepts only one block at each height, so no block ID is needed.
func (s Starts) ClassifyBlock(chainEpoch, blockEpoch uint32, height uint64) Inclusion {
	if blockEpoch > chainEpoch {
		return Unknown
	}
	for chainEpoch > blockEpoch {
		start, isFound := s.findStart(chainEpoch)
		if !isFound {
			return Unknown
		}
		if height >= start.Height || blockEpoch > start.ParentEpoch {
			return Dropped
		}
		chainEpoch = start.ParentEpoch
	}
	return Kept
}

// IsComplete reports whether s has the Start of every recovery in the chain of epoch.
func (s Starts) IsComplete(epoch uint32) bool { return s.ClassifyBlock(epoch, 0, 0) == Kept }
