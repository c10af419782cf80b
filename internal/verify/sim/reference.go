package sim

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// referenceLedger executes the accepted chain with a slice and maps. It shares no code with packages ledger and keytable.
type referenceLedger struct {
	genesis  *chain.Genesis
	balances []uint64
	uses     map[chain.NonceKey]chain.NonceUse
	// keys has the keys that blocks have given each account, oldest first.
	keys map[uint32][]referenceKey
}

type referenceKey struct {
	key         chain.PublicKey
	firstHeight uint64
}

// referenceResult has the outcomes of one block and, in a run with few accounts, the balances after it.
type referenceResult struct {
	outcomes []chain.Outcome
	balances []uint64
}

func newReferenceLedger(genesis *chain.Genesis) referenceLedger {
	return referenceLedger{genesis, slices.Repeat([]uint64{openingBalance}, genesis.AccountCount), map[chain.NonceKey]chain.NonceUse{}, map[uint32][]referenceKey{}}
}

// listKeys includes the genesis key, if account has one.
func (l *referenceLedger) listKeys(account uint32) []referenceKey {
	if int(account) < l.genesis.AccountCount {
		return append([]referenceKey{{}}, l.keys[account]...)
	}
	return l.keys[account]
}

// findKeyInForce returns an index of listKeys, or -1.
func (l *referenceLedger) findKeyInForce(account uint32, height uint64) int {
	keys := l.listKeys(account)
	index := len(keys) - 1
	for index >= 0 && keys[index].firstHeight > height {
		index--
	}
	return index
}

// applyBlock returns an error for a transfer that block may not hold.
func (l *referenceLedger) applyBlock(block *chain.Block) (outcomes []chain.Outcome, err error) {
	outcomes, accountCount := make([]chain.Outcome, len(block.Transfers)), len(l.balances)
	for index, transfer := range block.Transfers {
		number := l.findKeyInForce(transfer.From, block.Height)
		if number < 0 || l.listKeys(transfer.From)[number].key != transfer.SenderKey || int(transfer.To) >= accountCount && !transfer.IsOpening() {
			return outcomes, fmt.Errorf("%+v, whose key %q is not in force or whose receiver does not exist", transfer.Payment, transfer.SenderKey)
		} else if !transfer.IsAccountChange() && !transfer.PublicKey.IsZero() && transfer.PublicKey != l.listKeys(transfer.To)[0].key {
			return outcomes, fmt.Errorf("%+v, whose receiver was opened with the key %q", transfer.Payment, l.listKeys(transfer.To)[0].key)
		} else if _, isUsed := l.uses[transfer.NonceKey()]; isUsed {
			outcomes[index] = chain.NonceUsed
			continue
		}
		use := l.applyPayment(transfer.Payment, block.Height)
		if outcomes[index], l.uses[transfer.NonceKey()] = use.Outcome, use; use.OpenedAccount != transfer.OpenedAccount {
			return outcomes, fmt.Errorf("%+v with the opened account %d, expected %d", transfer.Payment, transfer.OpenedAccount, use.OpenedAccount)
		}
	}
	return outcomes, nil
}

func (l *referenceLedger) applyPayment(payment chain.Payment, height uint64) chain.NonceUse {
	use, keys := chain.NonceUse{Payment: payment, Height: height, Outcome: chain.Accepted}, l.keys[payment.From]
	switch {
	case payment.IsOpening() && len(l.balances) == l.genesis.GetMaxAccountCount():
		use.Outcome = chain.AccountLimit
	case payment.IsKeyReplacement() && slices.ContainsFunc(keys, func(earlier referenceKey) bool { return earlier.key == payment.PublicKey }):
		use.Outcome = chain.KeyReused
	case payment.IsKeyReplacement() && len(keys) > 0 && keys[len(keys)-1].firstHeight > height:
		use.Outcome = chain.KeyPending
	case l.balances[payment.From] < payment.Amount:
		use.Outcome = chain.InsufficientFunds
	default:
		if payment.IsOpening() {
			use.OpenedAccount, payment.To, l.balances = uint32(len(l.balances)), uint32(len(l.balances)), append(l.balances, 0)
		}
		if use.Payment.IsAccountChange() {
			l.keys[payment.To] = append(l.keys[payment.To], referenceKey{payment.PublicKey, height + l.genesis.Parameters.Depth})
		}
		l.balances[payment.From] -= payment.Amount
		l.balances[payment.To] += payment.Amount
	}
	return use
}
