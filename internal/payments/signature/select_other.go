//go:build !amd64

package signature

import "rowena.example/snownet/internal/chain"

func selectImplementation(genesisHash chain.Hash, accounts chain.Accounts) implementation {
	return portableVerifier{genesisHash, accounts}
}

// GetBackend names the implementation that every Verifier of this process uses.
func GetBackend() string { return "portable" }
