package execution

import (
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// CheckAccounts checks that each transfer has a key to verify it: its own, or its sender's in the genesis. The result
// does not depend on any block. Execute checks that the key is in force, and that the receiver exists and has the opening key that the transfer names.
func (s *State) CheckAccounts(transfers []chain.Transfer) error {
	for i := range transfers {
		if transfer := &transfers[i]; int(transfer.From) >= s.genesis.AccountCount && transfer.SenderKey.IsZero() {
			return fmt.Errorf("transfer %d names account %d without its key, but the genesis has %d accounts", i, transfer.From, s.genesis.AccountCount)
		}
	}
	return nil
}

// GetKeys returns the key table after parent, which must extend s. A nil or committed parent stands for s itself.
func (s *State) GetKeys(parent *Result) *keytable.View {
	if s.isSpeculative(parent) {
		return &parent.keys
	}
	return s.Keys.GetCommitted()
}

// checkTransfers checks that the block at height, whose execution has not begun, may hold transfers.
func (r *Result) checkTransfers(transfers []chain.Transfer, height uint64) (hasAccountChanges bool, err error) {
	for i := range transfers {
		transfer := &transfers[i]
		if r.keys.CheckTransfer(transfer, height) == keytable.Authorized {
			hasAccountChanges = hasAccountChanges || transfer.IsAccountChange()
		} else if account := max(transfer.From, transfer.GetReceiver(0)); int(account) >= r.keys.CountAccounts() {
			return false, fmt.Errorf("transfer %d names account %d, but there are %d accounts", i, account, r.keys.CountAccounts())
		} else if _, authority := r.keys.FindKey(transfer.From, transfer.SenderKey, height); authority != keytable.Authorized {
			return false, fmt.Errorf("transfer %d of block %d has a key of account %d that is not in force", i, height, transfer.From)
		} else {
			return false, fmt.Errorf("transfer %d of block %d has the receiver key %q, which is not the opening key of account %d", i, height, transfer.PublicKey, transfer.To)
		}
	}
	return hasAccountChanges, nil
}

// executeTransfers sets r.Outcomes, or returns why block is invalid.
func (r *Result) executeTransfers(block *chain.Block) error {
	hasAccountChanges, err := r.checkTransfers(block.Transfers, block.Height)
	if err != nil {
		return err
	} else if !hasAccountChanges {
		r.Outcomes = r.overlay.ApplyAll(block.Transfers)
		return nil
	}
	r.overlay.Prefetch(block.Transfers)
	r.Outcomes = make([]chain.Outcome, len(block.Transfers))
	for i := range block.Transfers {
		var openedAccount uint32
		if r.Outcomes[i], openedAccount = r.applyPayment(&block.Transfers[i].Payment, block.Height); openedAccount != block.Transfers[i].OpenedAccount {
			return fmt.Errorf("transfer %d of block %d claims to open account %d, expected %d", i, block.Height, block.Transfers[i].OpenedAccount, openedAccount)
		}
	}
	return nil
}

// applyPayment executes an authorized payment of the block at height. The rule version's Pay sees an opening as a payment
// to the new account, and a key replacement as one of 0 to the sender. If it rejects that, the change has no effect.
func (r *Result) applyPayment(payment *chain.Payment, height uint64) (outcome chain.Outcome, openedAccount uint32) {
	if !payment.IsAccountChange() {
		return r.overlay.Apply(*payment), 0
	}
	switch outcome = r.keys.CheckChange(payment, height); {
	case outcome != chain.Accepted:
		return r.overlay.Reject(payment.NonceKey(), outcome), 0
	case payment.IsOpening():
		openedAccount = uint32(r.keys.CountAccounts())
		outcome = r.overlay.OpenAccount(*payment, openedAccount)
	default:
		outcome = r.overlay.Apply(*payment)
	}
	if outcome != chain.Accepted {
		return outcome, 0
	}
	r.keys.AddChange(payment, height)
	return outcome, openedAccount
}

// GetTransferState is GetNonceState for a child of parent that holds transfer. An unused nonce is ledger.NonceBarred
// unless the transfer is keytable.Authorized there.
func (s *State) GetTransferState(parent *Result, transfer *chain.Transfer) ledger.NonceState {
	state, height := s.GetNonceState(parent, transfer.NonceKey()), s.Height+1
	if s.isSpeculative(parent) {
		height = parent.Height + 1
	}
	if state != ledger.NonceUsed && state != ledger.NonceExpired && s.GetKeys(parent).CheckTransfer(transfer, height) != keytable.Authorized {
		return ledger.NonceBarred
	}
	return state
}
