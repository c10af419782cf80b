package consensus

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

// Node is a held block, or the last decided one.
type Node struct {
	ID     chain.Hash
	Height uint64
	// block is nil only in the root that New creates.
	Block  *chain.Block
	status blockStatus
	// result is set while status is attached, except in the root that New creates.
	Result *execution.Result
	// isLogged says that the block was restored from the log.
	isLogged bool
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

	ArrivedAt, attachedAt, lockedAt, decidedAt time.Duration
}

// tree holds the last decided block and the undecided blocks on every branch above it. A block,
// and with it every vote and lock on its children, leaves only when a decision passes or excludes it.
type tree struct {
	root *Node
	// undecided is ordered by height, so a parent precedes its children.
	undecided []*Node
	// rejected holds invalid blocks, ordered by height, so that the node notices if the network accepts one.
	rejected []*Node
	nodes    map[chain.Hash]*Node
	// preferred is the root, its preferred child, and so on.
	preferred []*Node
	// decided holds the latest decided blocks: all that are not yet executed, and some for slower peers.
	decided []*Node
	// dirty says that advanceConsensus may have something to do.
	dirty bool
}

func newTree(height uint64, id chain.Hash, parameters *chain.Parameters) tree {
	root := &Node{ID: id, Height: height, status: attached, decision: snow.NewDecision(parameters)}
	return tree{root: root, nodes: map[chain.Hash]*Node{id: root}, preferred: []*Node{root}}
}

func (t *tree) insert(block *chain.Block, now time.Duration) *Node {
	node := &Node{ID: block.ID, Height: block.Height, Block: block, ArrivedAt: now}
	t.undecided, t.nodes[node.ID] = insertByHeight(t.undecided, node), node
	return node
}

func insertByHeight(nodes []*Node, node *Node) []*Node {
	index, _ := slices.BinarySearchFunc(nodes, node.Height+1, func(other *Node, height uint64) int {
		return cmp.Compare(other.Height, height)
	})
	return slices.Insert(nodes, index, node)
}

// reject moves node out of the undecided blocks, so that it takes no room from valid ones. Past
// maxRejectedBlocks the oldest of the highest is forgotten, and fetched again if peers name it.
func (t *tree) reject(node *Node, fault error) {
	node.status, node.fault, t.dirty = invalid, fault, true
	t.undecided = slices.DeleteFunc(t.undecided, func(other *Node) bool { return other == node })
	if t.rejected = insertByHeight(t.rejected, node); len(t.rejected) > maxRejectedBlocks {
		highest := t.rejected[len(t.rejected)-1].Height
		index := slices.IndexFunc(t.rejected, func(other *Node) bool { return other.Height == highest })
		delete(t.nodes, t.rejected[index].ID)
		t.rejected = slices.Delete(t.rejected, index, index+1)
	}
}

func (t *tree) setArrivalTimes(now time.Duration) {
	for _, node := range t.nodes {
		node.ArrivedAt, node.attachedAt = now, now
	}
}

// findAttached returns the root or an attached block, or nil.
func (t *tree) findAttached(id chain.Hash) *Node {
	if node := t.nodes[id]; node != nil && node.status == attached {
		return node
	}
	return nil
}

// findBlock returns an undecided or recently decided block, or nil.
func (t *tree) findBlock(id chain.Hash) *chain.Block {
	if node := t.nodes[id]; node != nil {
		return node.Block
	}
	for _, node := range slices.Backward(t.decided) {
		if node.ID == id {
			return node.Block
		}
	}
	return nil
}

// findDecided returns the recently decided block at height, or nil.
func (t *tree) findDecided(height uint64) *Node {
	if age := t.root.Height - height; height <= t.root.Height && age < uint64(len(t.decided)) {
		return t.decided[len(t.decided)-1-int(age)]
	}
	return nil
}

// forEachParent visits the root and each attached block, lowest first.
func (t *tree) forEachParent(visit func(*Node)) {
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
		if t.undecided[i].Height == t.undecided[i-1].Height {
			return true
		}
	}
	return false
}

func (t *tree) getTip() *Node { return t.preferred[len(t.preferred)-1] }

// isOnChain reports whether the block id at height is preferred or recently decided.
func (t *tree) isOnChain(height uint64, id chain.Hash) bool {
	if node := t.findDecided(height); node != nil {
		return node.ID == id
	}
	return height > t.root.Height && height <= t.getTip().Height && t.preferred[height-t.root.Height].ID == id
}

// updatePreferredChain follows the preferences from the root. It returns the blocks that joined the
// chain, and whether any left it.
func (t *tree) updatePreferredChain() (joined []*Node, reorganized bool) {
	length := 1
	for length < len(t.preferred) && t.preferred[length].ID == t.preferred[length-1].decision.GetPreference() {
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
func (t *tree) advanceRoot(child *Node) (abandoned []*Node) {
	delete(t.nodes, t.root.ID)
	t.root.decision, t.root.tallied = nil, nil
	t.root, t.decided = child, append(t.decided, child)
	if len(t.preferred) > 1 && t.preferred[1] == child {
		t.preferred = slices.Delete(t.preferred, 0, 1)
	} else {
		t.preferred = []*Node{child}
	}
	t.undecided = slices.DeleteFunc(t.undecided, func(node *Node) bool {
		isExcluded := node.Height == child.Height || node.Height == child.Height+1 && node.Block.Parent != child.ID ||
			slices.ContainsFunc(abandoned, func(other *Node) bool { return other.ID == node.Block.Parent })
		if isExcluded && node != child {
			delete(t.nodes, node.ID)
			abandoned = append(abandoned, node)
		}
		return isExcluded
	})
	for len(t.rejected) > 0 && t.rejected[0].Height <= child.Height {
		delete(t.nodes, t.rejected[0].ID)
		t.rejected = slices.Delete(t.rejected, 0, 1)
	}
	return abandoned
}

// trimDecided forgets the decided blocks below height.
func (t *tree) trimDecided(height uint64) {
	t.decided = slices.DeleteFunc(t.decided, func(node *Node) bool { return node.Height < height })
}
