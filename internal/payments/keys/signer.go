package keys

import (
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
	cache       [keyCacheSize]atomic.Pointer[cachedKey]
}

// NewSigner returns a Signer for the network with genesisHash, whose accounts derive from seed.
func NewSigner(seed Seed, genesisHash chain.Hash) *Signer {
	return &Signer{seed: seed, genesisHash: genesisHash}
}

// Sign signs payment with the key of its From account. Equal payments get equal signatures.
func (s *Signer) Sign(payment chain.Payment) chain.Transfer {
	slot := &s.cache[payment.From%keyCacheSize]
	key := slot.Load()
	if key == nil || key.account != payment.From {
		key = &cachedKey{payment.From, s.seed.derivePrivateKey(payment.From)}
		slot.Store(key)
	}
	message := payment.SignedBytes(s.genesisHash)
	return chain.Transfer{Payment: payment, Signature: [64]byte(ed25519.Sign(key.privateKey, message[:]))}
}
