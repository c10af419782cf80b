package propose

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/proposer"
)

// When several proposers race, the best-ranked is the leader and the others are challengers. The
// leader proposes as a sole proposer does, and also takes over the transfers of every rival block.
// A challenger proposes its site's transfers once, in a rival to the leader's block. If all of them
// repeated each other's, the relay would carry every transfer five times (journal/racing-proposers.md).
const (
	// leaderTimeout is how long a challenger leaves a height to the leader after a challenger's block.
	// The leader's blocks are the largest and slowest, and would otherwise lose every race.
	leaderTimeout = 3 * proposer.RacingInterval
)

func (e *Proposer) isChallenger() bool {
	return e.peers.GetRoles().Rank == 0 && !e.peers.IsLeader(e.peers.GetRoles())
}

// chooseRivalParent returns the block that a challenger extends: the tip, or the tip's parent if it
// has not proposed at the tip's height yet. followsLeader says that the leader proposed that block.
func (e *Proposer) chooseRivalParent() (parent *consensus.Node, followsLeader bool) {
	parent, last := e.chain.GetTip(), e.proposal.last
	if parent != e.chain.GetRoot() && (last == nil || last.Height < parent.Height) && len(parent.Block.Transfers) > 0 {
		parent = e.chain.ListPreferred()[len(e.chain.ListPreferred())-2]
	}
	return parent, parent.Block != nil && parent.Block.Proposer == e.peers.GetID(e.peers.GetRoles().Proposers[0])
}

// PoolRivalTransfers lets the leader propose the transfers of a rival block, should that lose.
func (e *Proposer) PoolRivalTransfers(block *chain.Block) {
	if e.step.Parameters.Proposers > 1 && (e.peers.IsLeader(e.peers.GetRoles()) || e.peers.IsLeader(e.peers.GetNextRoles())) && block.Proposer != e.step.Self.ID {
		e.forwarder.PoolTransfers(message.KindPool, block.Transfers)
	}
}
