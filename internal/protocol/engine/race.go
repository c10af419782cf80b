package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/proposer"
)

// When several proposers race, the best-ranked is the leader and the others are challengers. The
// leader proposes as a sole proposer does, and also takes over the transfers of every rival block.
// A challenger proposes its site's transfers once, in a rival to the leader's block. If all of them
// repeated each other's, the relay would carry every transfer five times (journal/racing-proposers.md).
const (
	// racingInterval is the block interval of a race, in which three blocks share the relay. It does
	// not apply while a roster change is waiting for blocks.
	racingInterval = 150 * time.Millisecond
	// leaderTimeout is how long a challenger leaves a height to the leader after a challenger's block.
	// The leader's blocks are the largest and slowest, and would otherwise lose every race.
	leaderTimeout = 3 * racingInterval
)

func (e *Engine) isLeader(roles *proposer.Roles) bool {
	return roles.Rank == 0 && roles.Proposers[0] == e.peers.selfSlot
}

func (e *Engine) isChallenger() bool { return e.peers.roles.Rank == 0 && !e.isLeader(&e.peers.roles) }

// chooseRivalParent returns the block that a challenger extends: the tip, or the tip's parent if it
// has not proposed at the tip's height yet. followsLeader says that the leader proposed that block.
func (e *Engine) chooseRivalParent() (parent *treeNode, followsLeader bool) {
	parent, last := e.tree.getTip(), e.proposal.last
	if parent != e.tree.root && (last == nil || last.height < parent.height) && len(parent.block.Transfers) > 0 {
		parent = e.tree.preferred[len(e.tree.preferred)-2]
	}
	return parent, parent.block != nil && parent.block.Proposer == e.getID(e.peers.roles.Proposers[0])
}

// poolRivalTransfers lets the leader propose the transfers of a rival block, should that lose.
func (e *Engine) poolRivalTransfers(block *chain.Block) {
	if e.parameters.Proposers > 1 && (e.isLeader(&e.peers.roles) || e.isLeader(&e.peers.nextRoles)) && block.Proposer != e.Self.ID {
		e.poolTransfers(poolPacket, block.Transfers)
	}
}
