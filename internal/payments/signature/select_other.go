//go:build !amd64

package signature

import "rowena.example/snownet/internal/chain"

func selectImplementation(genesisHash chain.Hash, accounts chain.Accounts) implementation {
	return portableVerifier{genesisHash, accounts}
}
