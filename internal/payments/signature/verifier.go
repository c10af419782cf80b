// Package signature verifies the Ed25519 signatures of transfers, in batches.
//
// Every check follows ZIP-215: the cofactored equation, any encoding of a curve point, and s below
// the group order. Under that rule a batch is valid exactly if each of its signatures is (a false
// result has probability 2^-128), so validators agree however they group transfers.
//
// Processors with AVX-512 IFMA or with AVX2 and FMA run package vector, and all others curve25519-voi.
// All give the same results. GODEBUG=cpu.avx512f=off rules out IFMA, and cpu.fma=off the AVX2 backend.
package signature

import "rowena.example/snownet/internal/chain"

// Verifier checks transfers against the keys of one network. It is safe for concurrent use.
// Callers check that each transfer's From account exists.
type Verifier struct {
	implementation implementation
}

type implementation interface {
	verifyAll(transfers []chain.Transfer) bool
	findInvalid(transfers []chain.Transfer) []int
}

// NewVerifier returns a Verifier for the network with genesisHash. It keeps accounts.
func NewVerifier(genesisHash chain.Hash, accounts chain.Accounts) *Verifier {
	return &Verifier{selectImplementation(genesisHash, accounts)}
}

// VerifyAll reports whether every transfer has a valid signature.
func (v *Verifier) VerifyAll(transfers []chain.Transfer) bool {
	return v.implementation.verifyAll(transfers)
}

// FindInvalid returns the indexes of the transfers whose signatures are invalid, in rising order.
// If there are none it costs as much as VerifyAll; otherwise it adds one check for each transfer.
func (v *Verifier) FindInvalid(transfers []chain.Transfer) []int {
	return v.implementation.findInvalid(transfers)
}
