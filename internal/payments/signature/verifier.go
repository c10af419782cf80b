// Package signature verifies the Ed25519 signatures of transfers, in batches.
//
// Every check follows ZIP-215: the cofactored equation, any encoding of a curve point, and s below
// the group order. Under that rule a batch is valid exactly if each of its signatures is (a false
// result has probability 2^-128), so validators agree however they group transfers.
//
// Processors with AVX-512 IFMA or with AVX2 and FMA run package vector, and all others curve25519-voi.
// All give the same results. GODEBUG=cpu.avx512f=off rules out IFMA, and cpu.fma=off the AVX2 backend.
package signature

import (
	"slices"

	"rowena.example/snownet/internal/chain"
)

// Verifier checks each transfer against its SenderKey, or else its sender's genesis key, which callers check exists.
// It also holds the one rule of key replacements that needs the genesis keys. It is safe for concurrent use.
type Verifier struct {
	implementation implementation
	accounts       chain.Accounts
}

type implementation interface {
	verifyAll(transfers []chain.Transfer) bool
	findInvalid(transfers []chain.Transfer) []int
}

// NewVerifier returns a Verifier for the network with genesisHash. It keeps accounts.
func NewVerifier(genesisHash chain.Hash, accounts chain.Accounts) *Verifier {
	return &Verifier{selectImplementation(genesisHash, accounts), accounts}
}

// VerifyAll reports whether every transfer has a valid signature.
func (v *Verifier) VerifyAll(transfers []chain.Transfer) bool {
	return len(v.findRestorations(transfers)) == 0 && v.implementation.verifyAll(transfers)
}

// FindInvalid returns the indexes of the transfers whose signatures are invalid, in rising order.
// If there are none it costs as much as VerifyAll; otherwise it adds one check for each transfer.
func (v *Verifier) FindInvalid(transfers []chain.Transfer) []int {
	indexes := append(v.implementation.findInvalid(transfers), v.findRestorations(transfers)...)
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// findRestorations returns the indexes of the transfers that would return an account to its genesis key.
func (v *Verifier) findRestorations(transfers []chain.Transfer) (indexes []int) {
	for index := range transfers {
		if transfers[index].IsAccountChange() && transfers[index].RestoresGenesisKey(v.accounts) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
