package signature

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/signature/vector"
)

func selectImplementation(genesisHash chain.Hash, accounts chain.Accounts) implementation {
	portable := portableVerifier{genesisHash, accounts}
	if vector.IsSupported() {
		return &vectorVerifier{portableVerifier: portable, minCount: vector.GetMinEfficientCount()}
	}
	return portable
}

// GetBackend names the implementation that every Verifier of this process uses.
func GetBackend() string {
	if vector.IsSupported() {
		return vector.GetBackend()
	}
	return "portable"
}

// vectorVerifier uses package vector, and portableVerifier for fewer than minCount transfers.
type vectorVerifier struct {
	portableVerifier
	minCount int
	verifier vector.Verifier
}

func (v *vectorVerifier) verifyAll(transfers []chain.Transfer) bool {
	if len(transfers) < v.minCount {
		return v.portableVerifier.verifyAll(transfers)
	}
	return v.verifier.VerifyAll(v.buildEntries(transfers))
}

func (v *vectorVerifier) findInvalid(transfers []chain.Transfer) []int {
	if len(transfers) < v.minCount {
		return v.portableVerifier.findInvalid(transfers)
	}
	return v.verifier.FindInvalid(v.buildEntries(transfers))
}

func (v *vectorVerifier) buildEntries(transfers []chain.Transfer) []vector.Entry {
	entries := make([]vector.Entry, len(transfers))
	// The keys have a loop of their own, so that their cache misses overlap.
	for index := range transfers {
		entries[index].PublicKey = transfers[index].GetSenderKey(v.accounts)
	}
	for index := range transfers {
		entries[index].Signature, entries[index].Message = transfers[index].Signature, transfers[index].SignedBytes(v.genesisHash)
	}
	return entries
}
