package sim

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/mempool"
)

// queryBurstTime is how far a node may be ahead of its query rate.
const queryBurstTime = 500 * time.Millisecond

// answers is what a node can tell its clients after one step, while its disk holds acceptedHeight.
type answers struct {
	acceptedHeight uint64
	// The outcomes of an executed block are the answers to every later look-up.
	executed  []chain.ExecutedBlock
	decisions []engine.Decision
	refusals  []engine.Refusal
	// balances are those at height, which is 0 unless checksBalances.
	height   uint64
	balances []uint64
}

func (k *checker) checksBalances() bool { return k.cluster.genesis.AccountCount == fewAccountCount }

// checkAnswers compares a node's answers with the reference execution, whichever release it runs.
func (k *checker) checkAnswers(n *node, given *answers) {
	for _, executed := range given.executed {
		if executed.Height > min(given.acceptedHeight, uint64(len(k.accepted))) {
			k.fail("P1: %s acknowledged height %d, but its disk holds only %d", n.name, executed.Height, given.acceptedHeight)
			return
		}
		if expected := k.results[executed.Height-1].outcomes; !slices.Equal(executed.Outcomes, expected) {
			k.fail("wrong answer: %s executed block %d with the outcomes %v, expected %v", n.name, executed.Height, executed.Outcomes, expected)
		}
		k.acknowledgedHeight = max(k.acknowledgedHeight, executed.Height)
		if k.onExecuted != nil {
			k.onExecuted(k.blocks[executed.ID])
		}
	}
	if given.height > 0 && !slices.Equal(given.balances, k.results[given.height-1].balances) {
		k.fail("wrong answer: %s has the balances %v at height %d, expected %v", n.name, given.balances, given.height, k.results[given.height-1].balances)
	}
	for _, decision := range given.decisions {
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
	// A faulty release may fail to reproduce its own log, and then must say so.
	isExcused := (n.release != correctRelease || k.toleratesForgeries) && n.engine.GetStatus(n.readClock()).Health == engine.Diverged
	if height := n.engine.GetState().Height; height != n.disk.acceptedHeight && !isExcused {
		k.fail("P1: %s restarted at height %d, but its disk holds %d", n.name, height, n.disk.acceptedHeight)
	}
}

// checkStatus runs in the node's shard.
func (k *checker) checkStatus(n *node) {
	status, parameters := &n.status, &k.cluster.genesis.Parameters
	queryCap := uint64((n.readClock() - n.startClock + queryBurstTime) * time.Duration(parameters.QueryRate) / time.Second)
	switch {
	case status.ServesReads && status.DurableHeight < n.readFloor:
		n.fail("P5: %s serves reads at height %d, but %d was acknowledged before it started", n.name, status.DurableHeight, n.readFloor)
	case status.Health == engine.Diverged && n.release == correctRelease && !k.toleratesForgeries:
		n.fail("P2: %s diverged on the correct release: %s", n.name, status.Reason)
	case status.NeedsNewKey && !k.forgetful[n.disk.id]:
		n.fail("%s took its intact disk for an old one", n.name)
	case status.Counters.Queries > queryCap:
		n.fail("%s sent %d queries, over its cap of %d", n.name, status.Counters.Queries, queryCap)
	case status.UndecidedBlocks > engine.MaxUndecidedBlocks+2 || status.PendingTransfers > mempool.MaxPending || status.PooledTransfers > 2*mempool.MaxPooled:
		n.fail("%s is over a cap: %d undecided blocks, %d pending and %d pooled transfers", n.name, status.UndecidedBlocks, status.PendingTransfers, status.PooledTransfers)
	case status.Counters.MalformedPackets > 0 || status.Counters.InvalidBlocks > 0 && !k.hasSeenFaultyRelease:
		n.fail("%s counted %d malformed packets and %d invalid blocks", n.name, status.Counters.MalformedPackets, status.Counters.InvalidBlocks)
	}
}
