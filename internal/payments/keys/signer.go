package keys

import (
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"rowena.example/snownet/internal/chain"
)

// keyCacheSize bounds a Signer's cache at about 7 MiB. The cache is direct-mapped by account
// index: a key replaces the one in its slot.
const keyCacheSize = 1 << 16

type cachedKey struct {
	account    uint32
	privateKey ed25519.PrivateKey
}

// Signer signs payments for the accounts of one network. Deriving a key costs as much as one
// signature, so it caches keys.
type Signer struct {
	seed        Seed
	genesisHash chain.Hash
	// accounts is nil unless WithPublicKeys was called.
	accounts chain.Accounts
	cache    [keyCacheSize]atomic.Pointer[cachedKey]
}

// NewSigner returns a Signer for the network with genesisHash, whose accounts derive from seed.
func NewSigner(seed Seed, genesisHash chain.Hash) *Signer {
	return &Signer{seed: seed, genesisHash: genesisHash}
}

// WithPublicKeys returns a Signer that derives no public key, and so is as fast for any account as for a cached one. accounts
// must be the verified genesis table: signatures of one payment under two public keys reveal the private key.
func (s *Signer) WithPublicKeys(accounts chain.Accounts) *Signer {
	return &Signer{seed: s.seed, genesisHash: s.genesisHash, accounts: accounts}
}

func (s *Signer) getPrivateKey(account uint32) ed25519.PrivateKey {
	if int(account) < s.accounts.Count() {
		accountSeed := s.seed.DeriveAccountSeed(account)
		return slices.Concat(accountSeed[:], s.accounts.GetPublicKey(account)[:])
	}
	slot := &s.cache[account%keyCacheSize]
	key := slot.Load()
	if key == nil || key.account != account {
		key = &cachedKey{account, s.seed.derivePrivateKey(account)}
		slot.Store(key)
	}
	return key.privateKey
}

// Sign signs payment with the key of its From account. Equal payments get equal signatures.
func (s *Signer) Sign(payment chain.Payment) chain.Transfer {
	message := payment.SignedBytes(s.genesisHash)
	return chain.Transfer{Payment: payment, Signature: [64]byte(ed25519.Sign(s.getPrivateKey(payment.From), message[:]))}
}
