// Package consensus owns the block tree, the votes and locks on it, and their way to the disk.
//
// Two heights matter. The decided height, that of the root, is what consensus has settled. The
// durable height, that of the state, follows it once the driver confirms the sync. Blocks are
// committed, and clients are told, only up to the durable height. Peers likewise hear of a vote, a
// lock or an acceptance only after it is synced.
package consensus

import (
	"cmp"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/step"
)

// Chain is one validator's accepted state and the undecided blocks above it.
type Chain struct {
	step *step.Context
	// state is the result of executing every durably accepted block.
	state     *execution.State
	tree      tree
	log       writeAheadLog
	snapshots snapshotHashes
	// rootHeader is the header of the root that New creates, or nil.
	rootHeader *chain.Header
	// areSignaturesValid is nil unless SetSignatureCheck was called.
	areSignaturesValid func([]chain.Transfer) bool
	// buildTag names this process's build in the log. It is 0 unless SetBuild was called.
	buildTag uint32

	// isDirty says that Advance may have something to do.
	isDirty bool
	// shortcutAt is when a deferred shortcut may decide the root's child, or 0.
	shortcutAt time.Duration
	// urgentHeights lists, lowest first, the heights that somebody waits for and whose acceptance is not yet in a batch.
	urgentHeights []uint64
	// rosterChangeHeight is the height at which the last known change of the roster or of a key takes effect.
	rosterChangeHeight uint64
	// decisionTime is how long the last decided block took from its arrival.
	decisionTime time.Duration
	// maxDeferral is how long the schedule of rounds may leave a block without a pooled round.
	maxDeferral time.Duration
	changes     Changes
	divergence  error
}

// Changes lists what has happened to the tree since the last TakeChanges.
type Changes struct {
	// Held are the new blocks, and Rejected those that turned out invalid.
	Held, Rejected []*Node
	// Imported are the blocks that ImportAccepted has decided, whether or not they were held before.
	Imported []*Node
	// Committed are the blocks that became durably accepted, in order.
	Committed []*Node
	// Backed are the votes and locks that became durable.
	Backed []Backing
	// HasNewTip says that the preferred chain has changed, and IsReorganized that blocks have left it.
	HasNewTip, IsReorganized bool
}

// New returns a Chain that owns state. Call Restore for each log record, then Start.
func New(context *step.Context, state *execution.State) *Chain {
	context.Epoch = state.Epoch
	return &Chain{step: context, state: state, tree: newTree(state, context.Parameters), snapshots: newSnapshotHashes()}
}

// Start asks for the restored blocks to be verified, since another release may have logged them. One that
// this build has reported invalid stays so.
func (c *Chain) Start() {
	for _, node := range c.tree.nodes {
		node.ArrivedAt = c.step.Now
	}
	for _, node := range slices.Clone(c.tree.undecided) {
		if node.loggedCheck == chain.RejectionRecord {
			c.rejectBlock(node, errInvalidSignature)
		} else {
			c.step.Output.Verify = append(c.step.Output.Verify, node.Block)
		}
	}
	c.log.durable, c.isDirty = c.log.issued, true
}

// TakeChanges returns and resets the Changes.
func (c *Chain) TakeChanges() (changes Changes) {
	changes, c.changes = c.changes, Changes{}
	return changes
}

// GetState returns the durable state, which the caller must not modify.
func (c *Chain) GetState() *execution.State { return c.state }

// GetHorizon returns the greatest height whose roster the durable state fixes.
func (c *Chain) GetHorizon() uint64 { return c.state.Height + c.step.Parameters.Depth }

// GetRoot returns the last decided block.
func (c *Chain) GetRoot() *Node { return c.tree.root }

// GetTip returns the end of the preferred chain.
func (c *Chain) GetTip() *Node { return c.tree.getTip() }

// ListPreferred returns the preferred chain above the root.
func (c *Chain) ListPreferred() []*Node { return c.tree.preferred[1:] }

// ListUndecided returns the blocks on all branches that are not known to be invalid, lowest first.
func (c *Chain) ListUndecided() []*Node { return c.tree.undecided }

// FindNode returns the root, an undecided block or an invalid one, or nil.
func (c *Chain) FindNode(id chain.Hash) *Node { return c.tree.nodes[id] }

// FindBlock returns a block that FindNode finds or that was recently decided, or nil.
func (c *Chain) FindBlock(id chain.Hash) *chain.Block { return c.tree.findBlock(id) }

// FindCompactedBlock returns the encoding of a decided block that FindBlock would have to decode again, or nil.
func (c *Chain) FindCompactedBlock(id chain.Hash) []byte {
	if node := c.tree.findHeld(id); node != nil {
		return node.encoded
	}
	return nil
}

// GetRoster returns the roster after node, which is the root or an attached block.
func (c *Chain) GetRoster(node *Node) *roster.Roster {
	if node.Result == nil {
		return c.state.Roster
	}
	return node.Result.Roster
}

// AwaitsRosterChange reports whether a change of the roster or of a key needs more blocks after parent to take effect.
func (c *Chain) AwaitsRosterChange(parent *Node) bool { return parent.Height < c.rosterChangeHeight }

// GetDecisionTime returns how long the last block took to be decided, or the oldest undecided one
// has waited if that is longer. It signals congestion, so it leaves out the time for which rounds were deferred.
func (c *Chain) GetDecisionTime() time.Duration {
	if preferred := c.ListPreferred(); len(preferred) > 0 {
		return max(c.decisionTime, c.getWaitTime(preferred[0]))
	}
	return c.decisionTime
}

// SetMaxDeferral says for how long after a block's arrival the first round that pools tallies for it may be deferred.
func (c *Chain) SetMaxDeferral(maxDeferral time.Duration) { c.maxDeferral = maxDeferral }

func (c *Chain) getWaitTime(node *Node) time.Duration {
	return c.step.Now - min(cmp.Or(node.pooledAt, c.step.Now), node.ArrivedAt+c.maxDeferral)
}

// GetDecisionAge returns a lower bound on how long ago height was decided here. It is 0 for an undecided height.
func (c *Chain) GetDecisionAge(height uint64) time.Duration {
	for _, node := range c.tree.decided {
		if node.Height >= height {
			return c.step.Now - node.decidedAt
		}
	}
	return 0
}

// MarkUrgent says that a client or a role of this node waits for height. It and its ancestors get
// more queries, and its acceptance gets a sync of its own.
func (c *Chain) MarkUrgent(height uint64) {
	isIssued := height <= c.tree.root.Height && (len(c.log.records) == 0 || height < c.log.records[0].Height)
	if index, found := slices.BinarySearch(c.urgentHeights, height); !found && !isIssued {
		c.urgentHeights, c.isDirty = slices.Insert(c.urgentHeights, index, height), true
	}
}

func (c *Chain) findUrgentHeight(fromHeight uint64) uint64 {
	if index, _ := slices.BinarySearch(c.urgentHeights, fromHeight); index < len(c.urgentHeights) {
		return c.urgentHeights[index]
	}
	return 0
}

// MarkDirty says that the answers of Advance's Policy have changed.
func (c *Chain) MarkDirty() { c.isDirty = true }

// GetDivergence returns why the node cannot follow the accepted chain, or nil.
func (c *Chain) GetDivergence() error { return c.divergence }

func (c *Chain) diverge(cause error) {
	if c.divergence == nil {
		c.divergence = cause
	}
}
