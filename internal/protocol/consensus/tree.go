package consensus

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/snow"
)

const maxRejectedBlocks, minCompactedTransfers = 32, 512

// blockStatus says how far a held block has been checked.
type blockStatus uint8

const (
	verifying blockStatus = iota // The driver is checking its signatures.
	verified                     // It waits for its parent, or for the snapshot that its header is checked against.
	attached                     // It is valid, and a child in its parent's Decision.
	invalid
)

// Node is a held block, or a decided one. Other packages only read it.
type Node struct {
	ID     chain.Hash
	Height uint64
	// Block and Result are nil in the root that New creates. Otherwise Result is set once the block is attached.
	Block     *chain.Block
	Result    *execution.Result
	ArrivedAt time.Duration

	// encoded is set once compactDecided has reduced Block to its header and ID, and dropped Result.
	encoded []byte

	status blockStatus
	// fault says why status is invalid.
	fault    error
	isLogged bool
	// loggedCheck is 0, or the chain.BackingRecord or chain.RejectionRecord that this build has logged for the
	// block. A rejection is synced with the batch whose number is rejectionBatch, which is 0 if it was restored.
	loggedCheck    chain.RecordKind
	rejectionBatch uint64
	// decision chooses among this block's children. parentDecision chose this block, and is kept
	// for a while after that because slower peers still pool its tallies.
	decision, parentDecision *snow.Decision

	attachedAt, lockedAt, pooledAt, decidedAt time.Duration
}

// GetHeader returns the block's header, or the zero Header for the root that New creates.
func (n *Node) GetHeader() *chain.Header {
	if n.Block == nil {
		return &chain.Header{}
	}
	return &n.Block.Header
}

// IsAttached reports whether the block is known to be valid.
func (n *Node) IsAttached() bool { return n.status == attached }

// IsVerifying reports whether the driver is still checking the block's signatures.
func (n *Node) IsVerifying() bool { return n.status == verifying }

// HasLockedChild reports whether some validator may have locked a child of the block.
func (n *Node) HasLockedChild() bool { return n.decision.GetHighestLock().IsSet() }

// PrefersOtherChild reports whether this validator prefers a child of the block other than id.
func (n *Node) PrefersOtherChild(id chain.Hash) bool {
	return !n.decision.GetPreference().IsZero() && n.decision.GetPreference() != id
}

// HasVotedOnChildren reports whether this validator has voted for a child of the block.
func (n *Node) HasVotedOnChildren() bool { return n.decision.GetProgress().HasVote }

func (n *Node) isOwned() bool { return n.Block.Flags.Has(chain.FlagOwned) }

// tree holds the last decided block and the undecided blocks on every branch above it. A valid block,
// and with it every vote and lock on its children, leaves only when a decision passes or excludes it.
type tree struct {
	parameters *chain.Parameters
	root       *Node
	// undecided is ordered by height, so a parent precedes its children.
	undecided []*Node
	// rejected holds invalid blocks, ordered by height, so that the node notices if the network accepts one.
	rejected []*Node
	nodes    map[chain.Hash]*Node
	// preferred is the root, its preferred child, and so on.
	preferred []*Node
	// decided holds the latest decided blocks: all that are not yet committed, and some for slower peers.
	decided []*Node
}

func newTree(state *execution.State, parameters *chain.Parameters) tree {
	root := &Node{ID: state.BlockID, Height: state.Height, status: attached, isLogged: true, decision: snow.NewDecision(parameters, state.Rules)}
	return tree{parameters: parameters, root: root, nodes: map[chain.Hash]*Node{root.ID: root}, preferred: []*Node{root}}
}

func (t *tree) insert(block *chain.Block, now time.Duration) *Node {
	node := &Node{ID: block.ID, Height: block.Height, Block: block, ArrivedAt: now, decision: snow.NewDecision(t.parameters, block.Rules)}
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
// maxRejectedBlocks, the highest that this validator never backed is forgotten.
func (t *tree) reject(node *Node, fault error) {
	node.status, node.fault = invalid, fault
	t.undecided = slices.DeleteFunc(t.undecided, func(other *Node) bool { return other == node })
	t.rejected = insertByHeight(t.rejected, node)
	for index := len(t.rejected) - 1; index >= 0 && len(t.rejected) > maxRejectedBlocks; index-- {
		if other := t.rejected[index]; !other.isLogged && other != node {
			delete(t.nodes, other.ID)
			t.rejected = slices.Delete(t.rejected, index, index+1)
		}
	}
}

func (t *tree) findHeld(id chain.Hash) *Node {
	if node := t.nodes[id]; node != nil {
		return node
	}
	for _, node := range slices.Backward(t.decided) {
		if node.ID == id {
			return node
		}
	}
	return nil
}

func (t *tree) findBlock(id chain.Hash) *chain.Block {
	switch node := t.findHeld(id); {
	case node == nil:
		return nil
	case node.encoded != nil:
		block, _ := chain.DecodeBlock(node.encoded) // It has been decoded before.
		return block
	default:
		return node.Block
	}
}

// compactDecided keeps only the encodings of the large blocks below height, which slower peers may still fetch.
// That frees over half of their memory, or 50 MB while blocks are full.
func (t *tree) compactDecided(height uint64) {
	for _, node := range t.decided {
		if node.Height < height && len(node.Block.Transfers) >= minCompactedTransfers {
			node.encoded, node.Block, node.Result = node.Block.Bytes(), &chain.Block{Header: node.Block.Header, ID: node.ID}, nil
		}
	}
}

// findDecided returns the recently decided block at height, or nil.
func (t *tree) findDecided(height uint64) *Node {
	if age := t.root.Height - height; height <= t.root.Height && age < uint64(len(t.decided)) {
		return t.decided[len(t.decided)-1-int(age)]
	}
	return nil
}

// findDecision returns the Decision among the children of parentID, which are at height, or nil.
func (t *tree) findDecision(parentID chain.Hash, height uint64) *snow.Decision {
	if child := t.findDecided(height); child != nil && child.Block.Parent == parentID {
		return child.parentDecision
	}
	if parent := t.nodes[parentID]; parent != nil && parent.status != invalid && parent.Height+1 == height {
		return parent.decision
	}
	return nil
}

// findPreferredDecision returns the Decision for height on the decided and preferred chain, or nil.
func (t *tree) findPreferredDecision(height uint64) *snow.Decision {
	if child := t.findDecided(height); child != nil {
		return child.parentDecision
	}
	if index := height - t.root.Height - 1; height > t.root.Height && index < uint64(len(t.preferred)) {
		return t.preferred[index].decision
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

func (t *tree) getTip() *Node { return t.preferred[len(t.preferred)-1] }

// updatePreferredChain follows the preferences from the root, and reports whether blocks left the chain.
func (t *tree) updatePreferredChain() (isReorganized bool) {
	length := 1
	for length < len(t.preferred) && t.preferred[length].ID == t.preferred[length-1].decision.GetPreference() {
		length++
	}
	isReorganized = length < len(t.preferred)
	t.preferred = slices.Delete(t.preferred, length, len(t.preferred))
	for child := t.nodes[t.getTip().decision.GetPreference()]; child != nil; child = t.nodes[child.decision.GetPreference()] {
		t.preferred = append(t.preferred, child)
	}
	return isReorganized
}

// advanceRoot makes child, an attached child of the root, the root. It returns the blocks that can
// no longer be accepted.
func (t *tree) advanceRoot(child *Node) (abandoned []*Node) {
	if child.status != attached || child.Block.Parent != t.root.ID {
		panic("consensus: a decided block is not a valid child of the previous one")
	}
	delete(t.nodes, t.root.ID)
	child.parentDecision, t.root.decision = t.root.decision, nil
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
