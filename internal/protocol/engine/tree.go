package engine

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
)

const maxRejectedBlocks = 32

// blockStatus says how far a held block has been checked.
type blockStatus uint8

const (
	verifying blockStatus = iota // The driver is checking its signatures.
	verified                     // It waits for its parent, or for the snapshot that its header is checked against.
	attached                     // It is valid, in the log, and a child in its parent's Decision.
	invalid
)

// treeNode is a held block, or the last decided one.
type treeNode struct {
	id     chain.Hash
	height uint64
	// block is nil only in the root that New creates.
	block  *chain.Block
	status blockStatus
	// result is set while status is attached, except in the root that New creates.
	result *execution.Result
	// fault says why status is invalid.
	fault error
	// decision chooses among this block's children. It is set once the block is attached.
	decision *snow.Decision
	// tallied collects the stances on this block's children while a round is counted.
	tallied []*snow.Stance

	// duties are the relay duties discharged for this block.
	duties []relay.Duty
	// servedUntil is when the copies sent in answer to fetches will have fitted their rate.
	servedUntil time.Duration

	arrivedAt, attachedAt, lockedAt, decidedAt time.Duration
}

// tree holds the last decided block and the undecided blocks on every branch above it. A block,
// and with it every vote and lock on its children, leaves only when a decision passes or excludes it.
type tree struct {
	root *treeNode
	// undecided is ordered by height, so a parent precedes its children.
	undecided []*treeNode
	// rejected holds invalid blocks, ordered by height, so that the node notices if the network accepts one.
	rejected []*treeNode
	nodes    map[chain.Hash]*treeNode
	// preferred is the root, its preferred child, and so on.
	preferred []*treeNode
	// decided holds the latest decided blocks: all that are not yet executed, and some for slower peers.
	decided []*treeNode
	// dirty says that advanceConsensus may have something to do.
	dirty bool
}

func newTree(height uint64, id chain.Hash, parameters *chain.Parameters) tree {
	root := &treeNode{id: id, height: height, status: attached, decision: snow.NewDecision(parameters)}
	return tree{root: root, nodes: map[chain.Hash]*treeNode{id: root}, preferred: []*treeNode{root}}
}

func (t *tree) insert(block *chain.Block, now time.Duration) *treeNode {
	node := &treeNode{id: block.ID, height: block.Height, block: block, arrivedAt: now}
	t.undecided, t.nodes[node.id] = insertByHeight(t.undecided, node), node
	return node
}

func insertByHeight(nodes []*treeNode, node *treeNode) []*treeNode {
	index, _ := slices.BinarySearchFunc(nodes, node.height+1, func(other *treeNode, height uint64) int {
		return cmp.Compare(other.height, height)
	})
	return slices.Insert(nodes, index, node)
}

// reject moves node out of the undecided blocks, so that it takes no room from valid ones. Past
// maxRejectedBlocks the oldest of the highest is forgotten, and fetched again if peers name it.
func (t *tree) reject(node *treeNode, fault error) {
	node.status, node.fault, t.dirty = invalid, fault, true
	t.undecided = slices.DeleteFunc(t.undecided, func(other *treeNode) bool { return other == node })
	if t.rejected = insertByHeight(t.rejected, node); len(t.rejected) > maxRejectedBlocks {
		highest := t.rejected[len(t.rejected)-1].height
		index := slices.IndexFunc(t.rejected, func(other *treeNode) bool { return other.height == highest })
		delete(t.nodes, t.rejected[index].id)
		t.rejected = slices.Delete(t.rejected, index, index+1)
	}
}

func (t *tree) setArrivalTimes(now time.Duration) {
	for _, node := range t.nodes {
		node.arrivedAt, node.attachedAt = now, now
	}
}

// findAttached returns the root or an attached block, or nil.
func (t *tree) findAttached(id chain.Hash) *treeNode {
	if node := t.nodes[id]; node != nil && node.status == attached {
		return node
	}
	return nil
}

// findBlock returns an undecided or recently decided block, or nil.
func (t *tree) findBlock(id chain.Hash) *chain.Block {
	if node := t.nodes[id]; node != nil {
		return node.block
	}
	for _, node := range slices.Backward(t.decided) {
		if node.id == id {
			return node.block
		}
	}
	return nil
}

// findDecided returns the recently decided block at height, or nil.
func (t *tree) findDecided(height uint64) *treeNode {
	if age := t.root.height - height; height <= t.root.height && age < uint64(len(t.decided)) {
		return t.decided[len(t.decided)-1-int(age)]
	}
	return nil
}

// forEachParent visits the root and each attached block, lowest first.
func (t *tree) forEachParent(visit func(*treeNode)) {
	visit(t.root)
	for _, node := range t.undecided {
		if node.status == attached {
			visit(node)
		}
	}
}

// hasRivals reports whether two undecided blocks share a height.
func (t *tree) hasRivals() bool {
	for i := 1; i < len(t.undecided); i++ {
		if t.undecided[i].height == t.undecided[i-1].height {
			return true
		}
	}
	return false
}

func (t *tree) getTip() *treeNode { return t.preferred[len(t.preferred)-1] }

// isOnChain reports whether the block id at height is preferred or recently decided.
func (t *tree) isOnChain(height uint64, id chain.Hash) bool {
	if node := t.findDecided(height); node != nil {
		return node.id == id
	}
	return height > t.root.height && height <= t.getTip().height && t.preferred[height-t.root.height].id == id
}

// updatePreferredChain follows the preferences from the root. It returns the blocks that joined the
// chain, and whether any left it.
func (t *tree) updatePreferredChain() (joined []*treeNode, reorganized bool) {
	length := 1
	for length < len(t.preferred) && t.preferred[length].id == t.preferred[length-1].decision.GetPreference() {
		length++
	}
	reorganized = length < len(t.preferred)
	t.preferred = slices.Delete(t.preferred, length, len(t.preferred))
	for {
		child := t.nodes[t.getTip().decision.GetPreference()]
		if child == nil {
			return t.preferred[length:], reorganized
		}
		t.preferred = append(t.preferred, child)
	}
}

// advanceRoot makes child, an attached child of the root, the root. It returns the blocks that can
// no longer be accepted.
func (t *tree) advanceRoot(child *treeNode) (abandoned []*treeNode) {
	delete(t.nodes, t.root.id)
	t.root.decision, t.root.tallied = nil, nil
	t.root, t.decided = child, append(t.decided, child)
	if len(t.preferred) > 1 && t.preferred[1] == child {
		t.preferred = slices.Delete(t.preferred, 0, 1)
	} else {
		t.preferred = []*treeNode{child}
	}
	t.undecided = slices.DeleteFunc(t.undecided, func(node *treeNode) bool {
		isExcluded := node.height == child.height || node.height == child.height+1 && node.block.Parent != child.id ||
			slices.ContainsFunc(abandoned, func(other *treeNode) bool { return other.id == node.block.Parent })
		if isExcluded && node != child {
			delete(t.nodes, node.id)
			abandoned = append(abandoned, node)
		}
		return isExcluded
	})
	for len(t.rejected) > 0 && t.rejected[0].height <= child.height {
		delete(t.nodes, t.rejected[0].id)
		t.rejected = slices.Delete(t.rejected, 0, 1)
	}
	return abandoned
}

// trimDecided forgets the decided blocks below height.
func (t *tree) trimDecided(height uint64) {
	t.decided = slices.DeleteFunc(t.decided, func(node *treeNode) bool { return node.height < height })
}
