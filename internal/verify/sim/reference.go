package sim

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// referenceLedger executes the accepted chain with a slice and a map. It shares no code with package ledger.
type referenceLedger struct {
	balances []uint64
	uses     map[chain.NonceKey]chain.NonceUse
}

// referenceResult has the outcomes of one block and, in a run with few accounts, the balances after it.
type referenceResult struct {
	outcomes []chain.Outcome
	balances []uint64
}

func newReferenceLedger(accountCount int) referenceLedger {
	return referenceLedger{slices.Repeat([]uint64{openingBalance}, accountCount), map[chain.NonceKey]chain.NonceUse{}}
}

func (l *referenceLedger) applyBlock(block *chain.Block) []chain.Outcome {
	outcomes := make([]chain.Outcome, len(block.Transfers))
	for index, transfer := range block.Transfers {
		switch _, isUsed := l.uses[transfer.NonceKey()]; {
		case isUsed:
			outcomes[index] = chain.NonceUsed
			continue
		case l.balances[transfer.From] < transfer.Amount:
			outcomes[index] = chain.InsufficientFunds
		default:
			outcomes[index] = chain.Accepted
			l.balances[transfer.From] -= transfer.Amount
			l.balances[transfer.To] += transfer.Amount
		}
		l.uses[transfer.NonceKey()] = chain.NonceUse{Payment: transfer.Payment, Height: block.Height, Outcome: outcomes[index]}
	}
	return outcomes
}
