package keys

import (
	"crypto/sha512"
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"rowena.example/snownet/internal/chain"
)

const (
	// keyCacheSize bounds a Signer's cache at about 8 MiB. The cache is direct-mapped by account
	// index: a key replaces the one in its slot.
	keyCacheSize = 1 << 16
	// batchSize keys or signatures share one call of multiplyBasePoint.
	batchSize = 64
)

// expandedKey is an account's key as RFC 8032 uses it.
type expandedKey struct {
	account                   uint32
	secret, prefix, publicKey [32]byte
}

// expandKey returns the key of account without its publicKey.
func (s Seed) expandKey(account uint32) expandedKey {
	accountSeed := s.DeriveAccountSeed(account)
	digest := sha512.Sum512(accountSeed[:])
	digest[0], digest[31] = digest[0]&248, digest[31]&127|64
	return expandedKey{account: account, secret: [32]byte(digest[:]), prefix: [32]byte(digest[32:])}
}

// multiplyEach replaces each scalar, which is below 2^255, by the encoding of that multiple of the base point.
func multiplyEach(scalars [][32]byte) {
	for index := range scalars {
		var product curve.EdwardsPoint
		product.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, new(decodeScalar(scalars[index])))
		(*curve.CompressedEdwardsY)(&scalars[index]).SetEdwardsPoint(&product)
	}
}

func decodeScalar(encoded [32]byte) (decoded scalar.Scalar) {
	_, _ = decoded.SetBits(encoded[:]) // It fails only for another length.
	return decoded
}

func hashToScalar(input []byte) (hash scalar.Scalar) {
	digest := sha512.Sum512(input)
	_, _ = hash.SetBytesModOrderWide(digest[:]) // It fails only for another length.
	return hash
}

// Signer signs payments for the accounts of one network. Deriving a key costs as much as one
// signature, so it caches keys.
type Signer struct {
	seed        Seed
	genesisHash chain.Hash
	// accounts is nil unless WithPublicKeys was called.
	accounts chain.Accounts
	cache    [keyCacheSize]atomic.Pointer[expandedKey]
}

// NewSigner returns a Signer for the network with genesisHash, whose accounts derive from seed.
func NewSigner(seed Seed, genesisHash chain.Hash) *Signer {
	return &Signer{seed: seed, genesisHash: genesisHash}
}

// WithPublicKeys returns a Signer that derives no public key. accounts must be the verified
// genesis table: signatures of one payment under two public keys reveal the private key.
func (s *Signer) WithPublicKeys(accounts chain.Accounts) *Signer {
	return &Signer{seed: s.seed, genesisHash: s.genesisHash, accounts: accounts}
}

// getKeys returns the keys of the senders of at most batchSize transfers.
func (s *Signer) getKeys(transfers []chain.Transfer) (keys [batchSize]*expandedKey) {
	derived, publicKeys := make([]*expandedKey, 0, batchSize), make([][32]byte, 0, batchSize)
	for index := range transfers {
		account := transfers[index].From
		if keys[index] = s.cache[account%keyCacheSize].Load(); keys[index] != nil && keys[index].account == account {
			continue
		}
		key := new(s.seed.expandKey(account))
		if keys[index] = key; int(account) < s.accounts.Count() {
			key.publicKey = *s.accounts.GetPublicKey(account)
			s.cache[account%keyCacheSize].Store(key)
		} else {
			derived, publicKeys = append(derived, key), append(publicKeys, key.secret)
		}
	}
	multiplyBasePoint(publicKeys)
	for index, key := range derived {
		key.publicKey = publicKeys[index]
		s.cache[key.account%keyCacheSize].Store(key)
	}
	return keys
}

// Sign signs payment with the key of its From account. Equal payments get equal signatures.
func (s *Signer) Sign(payment chain.Payment) chain.Transfer {
	transfers := []chain.Transfer{{Payment: payment}}
	s.SignAll(transfers)
	return transfers[0]
}

// SignAll gives each transfer the Signature that Sign does, several times as fast.
func (s *Signer) SignAll(transfers []chain.Transfer) {
	var nonces [batchSize]scalar.Scalar
	var commitments [batchSize][32]byte
	input := make([]byte, 0, 64+chain.SignedSize)
	for batch := range slices.Chunk(transfers, batchSize) {
		keys := s.getKeys(batch)
		for index := range batch {
			message := batch[index].SignedBytes(s.genesisHash)
			nonces[index] = hashToScalar(append(append(input, keys[index].prefix[:]...), message[:]...))
			_ = nonces[index].ToBytes(commitments[index][:]) // It fails only for another length.
		}
		multiplyBasePoint(commitments[:len(batch)])
		for index := range batch {
			message, signature := batch[index].SignedBytes(s.genesisHash), &batch[index].Signature
			response := hashToScalar(append(append(append(input, commitments[index][:]...), keys[index].publicKey[:]...), message[:]...))
			response.Mul(&response, new(decodeScalar(keys[index].secret))).Add(&response, &nonces[index])
			copy(signature[:], commitments[index][:])
			_ = response.ToBytes(signature[32:]) // It fails only for another length.
		}
	}
}
