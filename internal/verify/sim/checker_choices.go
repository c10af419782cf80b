package sim

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/snow"
)

// voterKey names one validator's part in the decision between the children of parent.
type voterKey struct {
	id     chain.ValidatorID
	parent chain.Hash
}

type voterHistory struct{ vote, lock snow.Choice }

func isOwned(block *chain.Block) bool { return block.Flags.Has(chain.FlagOwned) }

// checkOwnership checks a new block that claims ballot 0. Even its owner marks only one child of a parent.
func (k *checker) checkOwnership(block *chain.Block) {
	if other, found := k.ownedChildren[block.Parent]; found {
		k.fail("P2: blocks %s and %s at height %d are both owned children of %s", other, block.ID, block.Height, block.Parent)
	}
	k.ownedChildren[block.Parent] = block.ID
}

// hasOwnedBallot reports whether ballot 0 among the block and its siblings is reserved for an owned one.
func (k *checker) hasOwnedBallot(block *chain.Block) bool {
	parent := k.blocks[block.Parent]
	return parent != nil && parent.block.HasResult()
}

// checkChoice checks a vote or a lock as it becomes durable.
func (k *checker) checkChoice(n *node, history *blockHistory, record chain.Record) {
	id, choice := n.disk.id, snow.Choice{Ballot: record.Ballot, Child: record.BlockID}
	key := voterKey{id, history.block.Parent}
	previous, backers := k.voters[key], history.voters
	if k.forgetful[id] {
		previous = voterHistory{}
	}
	if n.release == correctRelease && history.hasForgery && !k.toleratesForgeries {
		k.fail("%s backed block %d, which holds an invalid signature, on the correct release", n.name, record.Height)
	}
	if isOwned(history.block) && !k.hasOwnedBallot(history.block) {
		k.fail("P2: %s backed block %d, which is owned although its parent is the genesis or has version 1", n.name, record.Height)
	}
	if record.Kind == chain.VoteRecord {
		k.checkVote(n, history, choice, previous)
		previous.vote = choice
	} else {
		k.checkLock(n, history, choice, previous)
		previous.lock, backers = choice, history.lockers
	}
	k.voters[key] = previous
	if backers[choice.Ballot] == nil {
		backers[choice.Ballot] = map[chain.ValidatorID]bool{}
	}
	backers[choice.Ballot][id] = true
}

func (k *checker) checkVote(n *node, history *blockHistory, vote snow.Choice, previous voterHistory) {
	height, lock := history.block.Height, previous.lock
	switch {
	case vote.Ballot == 0 && k.hasOwnedBallot(history.block):
		k.fail("P2: %s voted in ballot 0 at height %d, which belongs to the owner", n.name, height)
	case previous.vote.IsSet() && vote.Ballot <= previous.vote.Ballot:
		k.fail("P2: %s voted in ballot %d at height %d after voting in ballot %d", n.name, vote.Ballot, height, previous.vote.Ballot)
	case !lock.IsSet() || vote.Child == lock.Child || k.isLockableAbove(history, lock.Ballot):
	case lock.Ballot == 0 && k.blocks[lock.Child].mayBeInvalid:
		// A quorum must have found the block invalid, so it can never be accepted.
		k.blocks[lock.Child].wasDisowned = true
	default:
		k.fail("P2: %s voted against its lock of ballot %d at height %d", n.name, lock.Ballot, height)
	}
}

func (k *checker) checkLock(n *node, history *blockHistory, lock snow.Choice, previous voterHistory) {
	height, needsOwner := history.block.Height, lock.Ballot == 0 && k.hasOwnedBallot(history.block)
	switch {
	case needsOwner && !isOwned(history.block):
		k.fail("P2: %s locked block %d in ballot 0, although it is not owned", n.name, height)
	case !needsOwner && !k.hasQuorum(history, history.voters[lock.Ballot]):
		k.fail("P2: %s locked block %d in ballot %d without a quorum of durable votes", n.name, height, lock.Ballot)
	case previous.lock.IsSet() && lock.Ballot <= previous.lock.Ballot:
		k.fail("P2: %s locked in ballot %d at height %d after locking in ballot %d", n.name, lock.Ballot, height, previous.lock.Ballot)
	case previous.vote.IsSet() && lock.Ballot < previous.vote.Ballot:
		k.fail("P2: %s locked in ballot %d at height %d after voting in ballot %d", n.name, lock.Ballot, height, previous.vote.Ballot)
	}
}

func (k *checker) isLockableAbove(history *blockHistory, ballot uint32) bool {
	for other, voters := range history.voters {
		if other > ballot && k.hasQuorum(history, voters) {
			return true
		}
	}
	return len(history.acceptors) > 0
}

// hasQuorum reports whether backers are a quorum of the block's roster, or the block is accepted.
func (k *checker) hasQuorum(history *blockHistory, backers map[chain.ValidatorID]bool) bool {
	return len(history.acceptors) > 0 || len(backers) >= k.getQuorumSize(k.getRosterSize(history.block.Height))
}
