package ancestry

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// Verdict says how a block relates to a head. Its text form is "unknown", "ancestor" or "fork".
type Verdict uint8

const (
	// Unknown means that the evidence does not decide, or that the block is above the head.
	Unknown Verdict = iota
	// Ancestor means that hashes prove the block to be the head or one of its ancestors.
	Ancestor
	// Fork means that hashes prove the head's chain to have another block at that height.
	Fork
)

var verdictNames = []string{"unknown", "ancestor", "fork"}

func (v Verdict) String() string { return verdictNames[v] }

// MarshalText implements encoding.TextMarshaler.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Verdict) UnmarshalText(text []byte) error {
	index := slices.Index(verdictNames, string(text))
	if index < 0 {
		return fmt.Errorf("verdict %q must be one of %q", text, verdictNames)
	}
	*v = Verdict(index)
	return nil
}

// Evidence is what a disk or a peer knows about blocks. It may be of any chain.
type Evidence interface {
	// FindIDList returns the list for which span.Matches holds, or nil.
	FindIDList(span Span) IDList
	// FindParentID returns the Parent of a header at height that hashes to blockID.
	FindParentID(height uint64, blockID chain.Hash) (parentID chain.Hash, isFound bool)
}

// CompareIDs returns the Verdict on blockID, given the proven ID at its height.
func CompareIDs(provenID, blockID chain.Hash) Verdict {
	if provenID == blockID {
		return Ancestor
	}
	return Fork
}

// CheckAncestry says whether the chain that ends at the head has the block blockID at height.
func (a *Accumulator) CheckAncestry(height uint64, blockID chain.Hash, evidence ...Evidence) Verdict {
	if provenHeight, provenID := a.FindNearestAncestor(height, evidence...); provenHeight == height {
		return CompareIDs(provenID, blockID)
	}
	return Unknown
}

// CheckHead is CheckAncestry for a block whose epoch is known. An epoch refutes a block, but never proves
// one, since a restore from disk images forks the chain within an epoch.
func (a *Accumulator) CheckHead(head Head, evidence ...Evidence) Verdict {
	if head.Height <= a.head.Height {
		epoch := a.base.Epoch
		for _, start := range a.epochStarts {
			if start.Height <= head.Height {
				epoch = start.Epoch
			}
		}
		if head.Epoch > epoch || head.Epoch < epoch && head.Height >= a.base.Height {
			return Fork
		}
	}
	return a.CheckAncestry(head.Height, head.BlockID, evidence...)
}

// FindNearestAncestor returns the lowest ancestor from height on whose ID a and evidence prove, or the head
// if height is above it. Without an IDList, it costs a call of FindParentID for each height on the way.
func (a *Accumulator) FindNearestAncestor(height uint64, evidence ...Evidence) (provenHeight uint64, provenID chain.Hash) {
	provenHeight, provenID = a.findEmbeddedID(height)
	for next := max(height, 1); next < provenHeight; {
		span := a.GetSpan(next)
		for index, id := range findIDList(span, evidence) {
			if listedHeight := span.First + uint64(index); listedHeight >= next && listedHeight < provenHeight && !id.IsZero() {
				provenHeight, provenID = listedHeight, id
				break
			}
		}
		next = span.Last + 1
	}
	for provenHeight > height {
		parentID, isFound := findParentID(provenHeight, provenID, evidence)
		if !isFound {
			break
		}
		provenHeight, provenID = provenHeight-1, parentID
	}
	return provenHeight, provenID
}

// ListKnownIDs returns an ID for each height of span: listed if that is not nil, and otherwise those that a
// itself holds. The rest are zero.
func (a *Accumulator) ListKnownIDs(span Span, listed IDList) IDList {
	if listed != nil {
		return listed
	}
	ids := make(IDList, span.Last-span.First+1)
	if span.First == a.getOpenHeight() {
		copy(ids, a.ListOpenIDs())
	}
	for _, block := range a.listNamedBlocks() {
		if block.Height >= span.First && block.Height <= span.Last {
			ids[block.Height-span.First] = block.BlockID
		}
	}
	return ids
}

// listNamedBlocks returns the ancestors that a holds outside its spans.
func (a *Accumulator) listNamedBlocks() []Head {
	blocks := []Head{a.base, a.head}
	for _, start := range a.epochStarts {
		blocks = append(blocks, start.Head, start.Parent)
	}
	return blocks
}

// findEmbeddedID is FindNearestAncestor without evidence.
func (a *Accumulator) findEmbeddedID(height uint64) (uint64, chain.Hash) {
	nearest := a.head
	consider := func(candidate Head) {
		if candidate.Height >= height && candidate.Height < nearest.Height {
			nearest = candidate
		}
	}
	for node, nodeHeight := a.openIDs, a.head.Height; node != nil && nodeHeight >= height; node, nodeHeight = node.parent, nodeHeight-1 {
		consider(Head{Height: nodeHeight, BlockID: node.id})
	}
	for _, block := range a.listNamedBlocks() {
		consider(block)
	}
	return nearest.Height, nearest.BlockID
}

func findIDList(span Span, evidence []Evidence) IDList {
	if span.Hash.IsZero() {
		return nil
	}
	for _, source := range evidence {
		if ids := source.FindIDList(span); ids != nil {
			return ids
		}
	}
	return nil
}

func findParentID(height uint64, blockID chain.Hash, evidence []Evidence) (chain.Hash, bool) {
	for _, source := range evidence {
		if parentID, isFound := source.FindParentID(height, blockID); isFound {
			return parentID, true
		}
	}
	return chain.Hash{}, false
}
