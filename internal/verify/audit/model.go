package audit

import (
	"cmp"
	"errors"
	"fmt"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// highestKnownRules is the last rule version whose ledger the model implements without a Fee.
const highestKnownRules = uint8(chain.Rules2)

// modelAccount bounds a balance: low <= balance <= high. The bounds are equal from genesis on, or
// after a read. Where history is missing they start at 0 and the supply, and each outcome narrows them.
type modelAccount struct {
	low, high     uint64
	changedHeight uint64
}

// model is the audit's own ledger. It does not compute outcomes: it checks that the outcomes and
// balances that nodes report are possible under the ledger's rules.
type model struct {
	accounts   []modelAccount
	usedNonces nonceTable
	keys       modelKeys
	supply     uint64
	// complete is true if the model has seen every transfer since genesis.
	complete bool
	// knowsRules is false from the first block of an unknown rule version on. The model then checks
	// only that each nonce is used once.
	knowsRules bool
	// fee is that of the rule version of the block that is being replayed.
	fee Fee
	// allowsExpiry is true if the chain may have had a block of rule version 1, under which nonces expire.
	allowsExpiry bool
}

func newModel(openingBalances []uint64, genesis *chain.Genesis) *model {
	m := &model{accounts: make([]modelAccount, len(openingBalances)), usedNonces: newNonceTable(len(openingBalances)), supply: genesis.Supply, complete: true, knowsRules: true}
	m.keys = modelKeys{genesis: genesis, byAccount: map[uint32][]int{}}
	for index, balance := range openingBalances {
		m.accounts[index] = modelAccount{low: balance, high: balance}
	}
	return m
}

// forgetBalances makes every balance unknown, because the blocks up to height were not replayed.
func (m *model) forgetBalances(height uint64) {
	m.complete, m.keys = false, modelKeys{genesis: m.keys.genesis, byAccount: map[uint32][]int{}, forgottenHeight: height}
	for index := range m.accounts {
		account := &m.accounts[index]
		account.low, account.high, account.changedHeight = 0, m.supply, height
	}
}

// usesNonce reports whether a block's transfer claims to be the first with its nonce.
func usesNonce(transfer client.BlockTransfer) bool {
	return transfer.Status == client.StatusAccepted || transfer.Reason == client.ReasonInsufficientFunds || transfer.Kind != "" && transfer.UsesNonce()
}

// applyTransfer applies a transfer of the block at height, or returns why its outcome is impossible.
func (m *model) applyTransfer(height uint64, transfer client.BlockTransfer) error {
	if err := cmp.Or(m.checkSenderKey(height, transfer), m.admitAccounts(height, transfer), m.checkReceiverKey(transfer)); err != nil {
		return err
	}
	isUsed := m.usedNonces.contains(transfer.From, transfer.Nonce)
	switch {
	case usesNonce(transfer) && isUsed:
		return errors.New("its nonce already has a winner")
	case usesNonce(transfer):
		m.usedNonces.addNonce(transfer.From, transfer.Nonce)
		m.accounts[transfer.From].changedHeight = height
		if transfer.Kind != "" {
			if isRejected, err := m.applyAccountChange(height, transfer); isRejected || err != nil {
				return err
			}
		}
		if !m.knowsRules {
			return nil
		}
		return m.applyPayment(height, transfer)
	case transfer.Status != client.StatusRejected:
		return errors.New("a transfer in a block must be accepted or rejected")
	case !m.knowsRules:
	case transfer.Reason == client.ReasonNonceConflict:
		if m.complete && !isUsed {
			return errors.New("its nonce is unused")
		}
	case transfer.Reason == client.ReasonNonceExpired:
		if !m.allowsExpiry {
			return errors.New("no nonce expires in a chain that began after rule version 1")
		}
		if m.complete && !m.usedNonces.containsAbove(transfer.From, transfer.Nonce) {
			return errors.New("no higher nonce is used")
		}
	default:
		return errors.New("the reason is unknown")
	}
	return nil
}

func (m *model) applyPayment(height uint64, transfer client.BlockTransfer) error {
	charge, isPayable := m.fee.computeCharge(transfer.Amount)
	sender, total := &m.accounts[transfer.From], transfer.Amount+charge
	switch {
	case transfer.Status != client.StatusAccepted && !isPayable:
		return nil
	case transfer.Status != client.StatusAccepted && sender.low >= total:
		return fmt.Errorf("the sender has at least %d", sender.low)
	case transfer.Status != client.StatusAccepted:
		sender.high = min(sender.high, total-1)
		return nil
	case sender.high < total || !isPayable:
		return fmt.Errorf("the sender has at most %d, so its balance would be negative", sender.high)
	}
	sender.low, sender.high = max(sender.low, total)-total, sender.high-total
	if err := m.creditAccount(height, transfer.To, transfer.Amount); err != nil || charge == 0 {
		return err
	}
	return m.creditAccount(height, m.fee.Account, charge)
}

func (m *model) creditAccount(height uint64, index uint32, amount uint64) error {
	receiver := &m.accounts[index]
	if receiver.low > m.supply-amount {
		return fmt.Errorf("the receiver would have more than the supply of %d", m.supply)
	}
	receiver.low, receiver.high, receiver.changedHeight = receiver.low+amount, min(receiver.high, m.supply-amount)+amount, height
	return nil
}

// checkBalance compares a balance read at height, which the model must have reached, and adopts
// it. checked is false if the account has changed since height.
func (m *model) checkBalance(index uint32, height, balance uint64) (checked bool, err error) {
	account := &m.accounts[index]
	switch {
	case account.changedHeight > height || !m.knowsRules:
		return false, nil
	case account.low == account.high && balance != account.low:
		return true, fmt.Errorf("the chain gives %d", account.low)
	case balance < account.low || balance > account.high:
		return true, fmt.Errorf("the chain gives %d to %d", account.low, account.high)
	}
	account.low, account.high = balance, balance
	return true, nil
}

// checkNextNonce compares a next nonce read at height, which the model must have reached.
func (m *model) checkNextNonce(index uint32, height, nextNonce uint64) error {
	highest, expected := m.usedNonces.highestRanges[index], uint64(0)
	if highest.isUsed {
		expected = max(highest.last, highest.last+1) // The sum overflows after the last nonce.
	}
	isExact := m.complete && m.knowsRules
	if m.accounts[index].changedHeight <= height && (nextNonce < expected || isExact && nextNonce != expected) {
		return fmt.Errorf("the chain gives %d", expected)
	}
	return nil
}

// checkSupply checks that the balances can add up to the supply.
func (m *model) checkSupply() error {
	if !m.knowsRules {
		return nil
	}
	remainder, shortfall := m.supply, m.supply
	for index := range m.accounts {
		account := &m.accounts[index]
		if account.low > remainder {
			return fmt.Errorf("the balances add up to more than the supply of %d", m.supply)
		}
		remainder -= account.low
		shortfall -= min(shortfall, account.high)
	}
	if shortfall > 0 {
		return fmt.Errorf("the balances add up to %d less than the supply of %d", shortfall, m.supply)
	}
	return nil
}
