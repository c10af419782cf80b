package sim

import (
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/snow"
)

// queryBurstRounds is how many rounds a node may be ahead of its query rate.
const queryBurstRounds = 10

// blockHistory is what the disks say about one block.
type blockHistory struct {
	block      *chain.Block
	proposedAt time.Duration
	// holders have the block on disk, and acceptors its acceptance.
	holders   map[*node]bool
	acceptors map[chain.ValidatorID]bool
	// voters and lockers are by ballot.
	voters, lockers map[uint32]map[chain.ValidatorID]bool
}

// voterKey names one validator's part in the decision between the children of parent.
type voterKey struct {
	id     chain.ValidatorID
	parent chain.Hash
}

type voterHistory struct{ vote, lock snow.Choice }

// checker sees every disk, so it tests the invariants behind the promises as well as the promises.
// An engine that breaks one is caught at once, and not only in the rare run where it diverges.
type checker struct {
	cluster   *Cluster
	violation error
	// continuesAfterViolation lets a measurement finish.
	continuesAfterViolation bool

	blocks map[chain.Hash]*blockHistory
	voters map[voterKey]voterHistory
	// forgetful holds the validators that were given an old disk.
	forgetful map[chain.ValidatorID]bool

	// accepted is the one chain, from height 1, and rosters the roster after each height, from 0.
	accepted []*chain.Block
	rosters  []*roster.Roster
	// acknowledgedHeight is the greatest height that any node has executed.
	acknowledgedHeight uint64
	// reference is at height len(accepted), and outcomes has its results for each block of accepted.
	reference referenceLedger
	outcomes  [][]chain.Outcome

	// onExecuted, if set, is told of each block that a node executes.
	onExecuted func(*blockHistory)
}

func newChecker(c *Cluster) checker {
	return checker{
		cluster: c, rosters: []*roster.Roster{c.genesisState.Roster}, reference: newReferenceLedger(c.genesis.AccountCount),
		blocks: map[chain.Hash]*blockHistory{}, voters: map[voterKey]voterHistory{}, forgetful: map[chain.ValidatorID]bool{},
	}
}

func (k *checker) isStopped() bool { return k.violation != nil && !k.continuesAfterViolation }

func (k *checker) fail(format string, arguments ...any) {
	if k.violation == nil {
		k.violation = fmt.Errorf("at %s: %w", k.cluster.now.Round(time.Millisecond), fmt.Errorf(format, arguments...))
	}
}

func (k *checker) getRoster() *roster.Roster { return k.rosters[len(k.rosters)-1] }

func (k *checker) noteBlock(block *chain.Block) *blockHistory {
	if k.blocks[block.ID] == nil {
		k.blocks[block.ID] = &blockHistory{
			block: block, proposedAt: k.cluster.now,
			holders: map[*node]bool{}, acceptors: map[chain.ValidatorID]bool{},
			voters: map[uint32]map[chain.ValidatorID]bool{}, lockers: map[uint32]map[chain.ValidatorID]bool{},
		}
	}
	return k.blocks[block.ID]
}

// checkSynced checks records as they become durable.
func (k *checker) checkSynced(n *node, records []chain.Record) {
	for _, record := range records {
		history := k.blocks[record.BlockID]
		if record.Kind == chain.BlockRecord {
			k.noteBlock(record.Block).holders[n] = true
			continue
		}
		if history == nil || !history.holders[n] {
			k.fail("%s backed block %d (%s), which is not on its disk", n.name, record.Height, record.BlockID)
			return
		}
		if record.Kind == chain.AcceptRecord {
			k.checkAcceptance(n, history)
		} else {
			k.checkChoice(n, history, record)
		}
	}
}

func (k *checker) checkChoice(n *node, history *blockHistory, record chain.Record) {
	id, choice := n.disk.id, snow.Choice{Ballot: record.Ballot, Child: record.BlockID}
	key := voterKey{id, history.block.Parent}
	previous, isForgetful := k.voters[key], k.forgetful[id]
	backers := history.voters
	if record.Kind == chain.VoteRecord {
		if !isForgetful && previous.vote.IsSet() && choice.Ballot <= previous.vote.Ballot {
			k.fail("P2: %s voted in ballot %d at height %d after voting in ballot %d", n.name, choice.Ballot, record.Height, previous.vote.Ballot)
		}
		if !isForgetful && previous.lock.IsSet() && choice.Child != previous.lock.Child && !k.isLockableAbove(history, previous.lock.Ballot) {
			k.fail("P2: %s voted against its lock of ballot %d at height %d", n.name, previous.lock.Ballot, record.Height)
		}
		previous.vote = choice
	} else {
		if !k.hasQuorum(history, history.voters[choice.Ballot]) {
			k.fail("P2: %s locked block %d in ballot %d without a quorum of durable votes", n.name, record.Height, choice.Ballot)
		}
		if !isForgetful && previous.lock.IsSet() && choice.Ballot <= previous.lock.Ballot {
			k.fail("P2: %s locked in ballot %d at height %d after locking in ballot %d", n.name, choice.Ballot, record.Height, previous.lock.Ballot)
		}
		previous.lock, backers = choice, history.lockers
	}
	k.voters[key] = previous
	if backers[choice.Ballot] == nil {
		backers[choice.Ballot] = map[chain.ValidatorID]bool{}
	}
	backers[choice.Ballot][id] = true
}

func (k *checker) isLockableAbove(history *blockHistory, ballot uint32) bool {
	for other, voters := range history.voters {
		if other > ballot && k.hasQuorum(history, voters) {
			return true
		}
	}
	return len(history.acceptors) > 0
}

// hasQuorum reports whether backers are over θ of the block's roster, or the block is accepted.
func (k *checker) hasQuorum(history *blockHistory, backers map[chain.ValidatorID]bool) bool {
	height := history.block.Height
	members := k.rosters[min(height-1, uint64(len(k.accepted)))]
	return len(history.acceptors) > 0 || len(backers) >= snow.GetQuorumSize(k.cluster.genesis.Parameters.Theta, members.GetSize(height))
}

func (k *checker) checkAcceptance(n *node, history *blockHistory) {
	block := history.block
	switch chainHeight := uint64(len(k.accepted)); {
	case block.Height <= chainHeight:
		if k.accepted[block.Height-1].ID != block.ID {
			k.fail("P2: %s accepted block %s at height %d, where another node accepted %s", n.name, block.ID, block.Height, k.accepted[block.Height-1].ID)
		}
	case block.Height > chainHeight+1 || chainHeight > 0 && block.Parent != k.accepted[chainHeight-1].ID:
		k.fail("P2: %s accepted block %d, which does not extend the chain of height %d", n.name, block.Height, chainHeight)
	default:
		hasQuorum := k.cluster.genesis.Parameters.Consensus == chain.Classic
		for _, lockers := range history.lockers {
			hasQuorum = hasQuorum || k.hasQuorum(history, lockers)
		}
		if !hasQuorum {
			k.fail("P4: %s accepted block %d without a quorum of durable locks", n.name, block.Height)
		}
		k.extendChain(block)
	}
	history.acceptors[n.disk.id] = true
}

func (k *checker) extendChain(block *chain.Block) {
	members, _ := k.getRoster().Apply(block.Height, block.Changes)
	k.accepted, k.rosters = append(k.accepted, block), append(k.rosters, members)
	outcomes := k.reference.applyBlock(block)
	k.outcomes = append(k.outcomes, outcomes)
	if index := slices.Index(outcomes, chain.NonceUsed); index >= 0 {
		k.fail("block %d holds a transfer whose nonce %v is used", block.Height, block.Transfers[index].NonceKey())
	}
}

// checkAnswers checks what a node tells its clients while its disk holds acceptedHeight. The outcomes
// of an executed block are the answers to every later look-up.
func (k *checker) checkAnswers(n *node, acceptedHeight uint64, executedBlocks []chain.ExecutedBlock, decisions []engine.Decision) {
	for _, executed := range executedBlocks {
		if executed.Height > min(acceptedHeight, uint64(len(k.accepted))) {
			k.fail("P1: %s acknowledged height %d, but its disk holds only %d", n.name, executed.Height, acceptedHeight)
			return
		}
		if expected := k.outcomes[executed.Height-1]; !slices.Equal(executed.Outcomes, expected) {
			k.fail("wrong answer: %s executed block %d with the outcomes %v, expected %v", n.name, executed.Height, executed.Outcomes, expected)
		}
		k.acknowledgedHeight = max(k.acknowledgedHeight, executed.Height)
		if k.onExecuted != nil {
			k.onExecuted(k.blocks[executed.ID])
		}
	}
	for _, decision := range decisions {
		if expected := k.reference.uses[decision.Payment.NonceKey()]; decision.Use != expected {
			k.fail("wrong answer: %s answered %+v, expected %+v", n.name, decision.Use, expected)
		}
	}
}

// checkSettled checks a node's claim that the nonce of payment was used at or below height.
func (k *checker) checkSettled(n *node, height uint64, payment chain.Payment) {
	if use, isUsed := k.reference.uses[payment.NonceKey()]; !isUsed || use.Height > height {
		k.fail("wrong answer: at height %d, %s took the unused nonce of %+v for settled", height, n.name, payment)
	}
}

func (k *checker) checkRestart(n *node) {
	if height := n.engine.GetState().Height; height != n.disk.acceptedHeight {
		k.fail("P1: %s restarted at height %d, but its disk holds %d", n.name, height, n.disk.acceptedHeight)
	}
}

// checkStatus runs in the node's shard.
func (k *checker) checkStatus(n *node) {
	status, parameters := &n.status, &k.cluster.genesis.Parameters
	queryCap := (n.statusAt-n.startedAt).Seconds()*n.clockRate*float64(parameters.QueryRate) + float64(queryBurstRounds*parameters.SampleSize)
	switch {
	case status.ServesReads && status.DurableHeight < n.readFloor:
		n.fail("P5: %s serves reads at height %d, but %d was acknowledged before it started", n.name, status.DurableHeight, n.readFloor)
	case status.Health == engine.Diverged:
		n.fail("P2: %s diverged: %s", n.name, status.Reason)
	case status.NeedsNewKey && !k.forgetful[n.disk.id]:
		n.fail("%s took its intact disk for an old one", n.name)
	case float64(status.Counters.Queries) > queryCap:
		n.fail("%s sent %d queries, over its cap of %.0f", n.name, status.Counters.Queries, queryCap)
	case status.UndecidedBlocks > engine.MaxUndecidedBlocks+2 || status.PendingTransfers > mempool.MaxPending || status.PooledTransfers > 2*mempool.MaxPooled:
		n.fail("%s is over a cap: %d undecided blocks, %d pending and %d pooled transfers", n.name, status.UndecidedBlocks, status.PendingTransfers, status.PooledTransfers)
	case status.Counters.MalformedPackets > 0 || status.Counters.InvalidBlocks > 0:
		n.fail("%s counted %d malformed packets and %d invalid blocks", n.name, status.Counters.MalformedPackets, status.Counters.InvalidBlocks)
	}
}
