package sim

import (
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/snow"
)

// blockHistory is what the disks say about one block.
type blockHistory struct {
	block *chain.Block
	// acceptedAt is 0 until the first acceptance is durable.
	proposedAt, acceptedAt time.Duration
	hasForgery             bool
	// mayBeInvalid says that the block or an ancestor came from a faulty release. wasDisowned says that
	// a validator has voted against its ballot-0 lock on the block.
	mayBeInvalid, wasDisowned bool
	// holders have the block on disk, and acceptors its acceptance.
	holders   map[*node]bool
	acceptors map[chain.ValidatorID]bool
	// voters and lockers are by ballot.
	voters, lockers map[uint32]map[chain.ValidatorID]bool
}

// checker sees every disk, so it tests the invariants behind the promises as well as the promises.
// An engine that breaks one is caught at once, and not only in the rare run where it diverges.
type checker struct {
	cluster   *Cluster
	violation error
	// continuesAfterViolation lets a measurement finish.
	continuesAfterViolation bool

	blocks map[chain.Hash]*blockHistory
	voters map[voterKey]voterHistory
	// ownedChildren is by the ID of the parent.
	ownedChildren map[chain.Hash]chain.Hash
	// forgetful holds the validators that were given an old disk without a new key.
	forgetful map[chain.ValidatorID]bool
	// toleratesForgeries is for a run outside the fault model, in which three machines accept them.
	toleratesForgeries   bool
	hasSeenFaultyRelease bool

	// accepted is the one chain, from height 1, and rosters the roster after each height, from 0.
	accepted []*chain.Block
	rosters  []*roster.Roster
	// acknowledgedHeight is the greatest height that any node has executed.
	acknowledgedHeight uint64
	// reference is at height len(accepted), and results has its result for each block of accepted.
	reference referenceLedger
	results   []referenceResult

	// onExecuted, if set, is told of each block that a node executes.
	onExecuted func(*blockHistory)
	// onRosterChanged, if set, is told of each accepted block with roster changes.
	onRosterChanged func([]chain.RosterChange)
}

func newChecker(c *Cluster) checker {
	return checker{
		cluster: c, rosters: []*roster.Roster{c.genesisState.Roster}, reference: newReferenceLedger(c.genesis),
		blocks: map[chain.Hash]*blockHistory{}, voters: map[voterKey]voterHistory{}, forgetful: map[chain.ValidatorID]bool{},
		ownedChildren: map[chain.Hash]chain.Hash{},
	}
}

func (k *checker) isStopped() bool { return k.violation != nil && !k.continuesAfterViolation }

func (k *checker) fail(format string, arguments ...any) {
	if k.violation == nil {
		k.violation = fmt.Errorf("at %s: %w", k.cluster.now.Round(time.Millisecond), fmt.Errorf(format, arguments...))
	}
}

func (k *checker) getRoster() *roster.Roster { return k.rosters[len(k.rosters)-1] }

// getRosterSize returns the size of the roster at height, as far as the accepted chain fixes it.
func (k *checker) getRosterSize(height uint64) int {
	return k.rosters[min(height-1, uint64(len(k.accepted)))].GetSize(height)
}

func (k *checker) getQuorumSize(rosterSize int) int {
	return snow.GetQuorumSize(k.cluster.genesis.Parameters.Theta, rosterSize)
}

// noteReplacedDisk makes the node a holder of only the blocks on its new disk.
func (k *checker) noteReplacedDisk(n *node) {
	for _, history := range k.blocks {
		delete(history.holders, n)
	}
	for _, record := range n.disk.records {
		if record.Kind == chain.BlockRecord {
			k.blocks[record.BlockID].holders[n] = true
		}
	}
}

// noteBlock returns the history of block, which it begins when the block's proposer first sends or logs it.
func (k *checker) noteBlock(block *chain.Block) *blockHistory {
	if history := k.blocks[block.ID]; history != nil {
		return history
	}
	history := &blockHistory{
		block: block, proposedAt: k.cluster.now, hasForgery: hasForgery(block),
		holders: map[*node]bool{}, acceptors: map[chain.ValidatorID]bool{},
		voters: map[uint32]map[chain.ValidatorID]bool{}, lockers: map[uint32]map[chain.ValidatorID]bool{},
	}
	proposer, parent := k.cluster.nodesByID[block.Proposer], k.blocks[block.Parent]
	history.mayBeInvalid = proposer != nil && proposer.release != correctRelease || parent != nil && parent.mayBeInvalid && len(parent.acceptors) == 0
	if isOwned(block) {
		k.checkOwnership(block)
	}
	k.blocks[block.ID] = history
	return history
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
		switch record.Kind {
		case chain.AcceptRecord:
			k.checkAcceptance(n, history)
		case chain.VoteRecord, chain.LockRecord:
			k.checkChoice(n, history, record)
		}
	}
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
		hasQuorum := false
		for _, lockers := range history.lockers {
			hasQuorum = hasQuorum || k.hasQuorum(history, lockers)
		}
		if !hasQuorum {
			k.fail("P4: %s accepted block %d without a quorum of durable locks", n.name, block.Height)
		}
		if history.wasDisowned {
			k.fail("P2: %s accepted block %d, although a validator has given up its ballot-0 lock on it as invalid", n.name, block.Height)
		}
		history.acceptedAt = k.cluster.now
		k.extendChain(block)
	}
	history.acceptors[n.disk.id] = true
}

func (k *checker) extendChain(block *chain.Block) {
	members, _ := k.getRoster().ApplyUnder(block.Format, chain.Rules2, block.Height, block.Changes)
	k.accepted, k.rosters = append(k.accepted, block), append(k.rosters, members)
	outcomes, err := k.reference.applyBlock(block)
	if err != nil {
		k.fail("wrong answer: accepted block %d holds %v", block.Height, err)
	}
	result := referenceResult{outcomes: outcomes}
	if k.checksBalances() {
		result.balances = slices.Clone(k.reference.balances)
	}
	k.results = append(k.results, result)
	if k.blocks[block.ID].hasForgery && !k.toleratesForgeries {
		k.fail("wrong answer: accepted block %d holds a transfer with an invalid signature", block.Height)
	}
	if index := slices.Index(result.outcomes, chain.NonceUsed); index >= 0 {
		k.fail("block %d holds a transfer whose nonce %v is used", block.Height, block.Transfers[index].NonceKey())
	}
	if block.HasResult() && block.OutcomesHash != chain.HashOutcomes(result.outcomes) {
		k.fail("wrong answer: accepted block %d commits to other outcomes than %v", block.Height, result.outcomes)
	}
	if len(block.Changes) == 0 {
		return
	}
	k.checkAdmission(block)
	if k.checkDepartures(); k.onRosterChanged != nil {
		k.onRosterChanged(block.Changes)
	}
}

// checkAdmission fails if the changes of the last accepted block leave no quorum of the keys that its
// proposer could take to exist, which are those lost at most maxDetectionTime before the proposal.
func (k *checker) checkAdmission(block *chain.Block) {
	height, knownUntil := block.Height+k.cluster.genesis.Parameters.Depth, k.blocks[block.ID].proposedAt-maxDetectionTime
	before, after := k.rosters[block.Height-1].ListMembers(height), k.getRoster().ListMembers(height)
	keptCount := 0
	for _, member := range after {
		if lostAt, isLost := k.cluster.keyLostAt[member.ID]; !isLost || lostAt >= knownUntil {
			keptCount++
		}
	}
	if !slices.Equal(before, after) && keptCount < k.getQuorumSize(len(after)) {
		k.fail("block %d changes the roster to %d members, of whose keys only %d existed %s before its proposal", block.Height, len(after), keptCount, maxDetectionTime)
	}
}

// checkDepartures fails if a node that has finished its drain is, or will be, a member under its last key.
func (k *checker) checkDepartures() {
	for _, member := range k.getRoster().ListMembers(uint64(len(k.accepted)) + k.cluster.genesis.Parameters.Depth) {
		if n := k.cluster.nodesByID[member.ID]; n != nil && n.hasLeft {
			k.fail("%s has finished its drain, and stays in the roster", n.name)
		}
	}
}
