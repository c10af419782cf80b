package chain

import "fmt"

// Outcome is the result of executing one transfer of a block. Its values are stored on disk.
type Outcome uint8

// The first transfer to use a nonce is Accepted, or rejected with no other effect. The others change no state.
const (
	Accepted Outcome = iota + 1
	InsufficientFunds
	NonceUsed
	// NonceExpired is a nonce that expired under Rules1.
	NonceExpired
	// NonceWaiting is a nonce that cannot be used yet. It is not final and never stored: a block
	// that holds such a transfer is invalid.
	NonceWaiting
	// AccountLimit rejects an opening once Parameters.OpenedAccounts accounts have been opened.
	AccountLimit
	// KeyPending rejects a key replacement while the account's previous one is not yet in force, KeyReused one with
	// a key that the account has had, and KeyLimit one beyond the number that the account may make.
	KeyPending
	KeyReused
	KeyLimit

	// MaxOutcome is the highest Outcome.
	MaxOutcome = KeyLimit
)

// UsesNonce reports whether a transfer with this outcome is the winner of its nonce.
func (o Outcome) UsesNonce() bool {
	return o == Accepted || o == InsufficientFunds || AccountLimit <= o && o <= MaxOutcome
}

// IsFinal reports whether an accepted block can have this outcome.
func (o Outcome) IsFinal() bool { return Accepted <= o && o <= MaxOutcome && o != NonceWaiting }

// ExecutedBlock is a block with the outcome of each of its transfers.
type ExecutedBlock struct {
	*Block
	Outcomes []Outcome
}

// HashOutcomes returns the OutcomesHash of a block with these outcomes.
func HashOutcomes(outcomes []Outcome) Hash {
	encoded := make([]byte, len(outcomes))
	for i, outcome := range outcomes {
		encoded[i] = byte(outcome)
	}
	return ComputeHash(encoded)
}

// CheckOutcomes checks Outcomes against the header, without any state. A Rules1 header does not
// commit to its outcomes, so there only their number is checked.
func (b ExecutedBlock) CheckOutcomes() error {
	if len(b.Outcomes) != len(b.Transfers) {
		return fmt.Errorf("block %d has %d transfers, but %d outcomes", b.Height, len(b.Transfers), len(b.Outcomes))
	}
	if hash := HashOutcomes(b.Outcomes); b.HasResult() && hash != b.OutcomesHash {
		return fmt.Errorf("the outcomes of block %d have hash %s, but its header carries %s", b.Height, hash, b.OutcomesHash)
	}
	return nil
}

// NonceUse records which Payment used a nonce, at which height, and with which outcome. It decides
// every transfer with that NonceKey: the same Payment has Outcome, and any other lost a conflict.
type NonceUse struct {
	Payment Payment
	Height  uint64
	Outcome Outcome
	// OpenedAccount is that of the Transfer.
	OpenedAccount uint32 `json:",omitzero"`
}

// GetReceiver is Payment.GetReceiver.
func (u *NonceUse) GetReceiver() uint32 { return u.Payment.GetReceiver(u.OpenedAccount) }

// GetNonceUse describes the transfer at index. It is the use of its nonce only if its Outcome.UsesNonce.
func (b ExecutedBlock) GetNonceUse(index int) NonceUse {
	return NonceUse{b.Transfers[index].Payment, b.Height, b.Outcomes[index], b.Transfers[index].OpenedAccount}
}
