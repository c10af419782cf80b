package node

import (
	"crypto/sha256"
	"io"
	"os"
	"sync"

	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/payments/verdict"
)

// executablePath is the running binary, even if its file has been replaced since.
const executablePath = "/proc/self/exe"

// deriveBuildKey returns the key of the process's binary and verifier backend, which never change.
var deriveBuildKey = sync.OnceValues(func() (verdict.Key, error) {
	file, err := os.Open(executablePath)
	if err != nil {
		return verdict.Key{}, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	hasher := sha256.New()
	// The prefix keeps the key from following from the binary's published checksum.
	hasher.Write([]byte("backend " + signature.GetBackend() + "\n"))
	_, err = io.Copy(hasher, file)
	return verdict.DeriveKey(hasher.Sum(nil)), err
})

// newAuthority returns nil if the node cannot identify its build.
func (n *Node) newAuthority() *verdict.Authority {
	key, err := deriveBuildKey()
	if err != nil {
		n.logger.Warn("the node verifies every signature, because it cannot read its own binary", "error", err)
		return nil
	}
	return &verdict.Authority{Key: key, Machine: uint64(n.getProfile().Machine), GenesisHash: n.genesis.Hash, PublicKeys: n.accounts}
}
