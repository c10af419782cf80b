package node

import (
	"crypto/sha256"
	"io"
	"os"
	"sync"

	"rowena.example/snownet/internal/payments/verdict"
)

// executablePath is the running binary, even if its file has been replaced since.
const executablePath = "/proc/self/exe"

// hashExecutable returns a secret hash of the process's binary, which never changes.
var hashExecutable = sync.OnceValues(func() ([]byte, error) {
	file, err := os.Open(executablePath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	hasher := sha256.New()
	// The prefix keeps the hash from following from the binary's published checksum.
	hasher.Write([]byte("snownet binary\n"))
	_, err = io.Copy(hasher, file)
	return hasher.Sum(nil), err
})

func deriveBuildKey(binaryHash []byte, backend string) verdict.Key {
	return verdict.DeriveKey(append([]byte("backend "+backend+"\n"), binaryHash...))
}

// newAuthority returns nil if the node cannot identify its build. backend names the implementation of its signature checks.
func (n *Node) newAuthority(backend string) *verdict.Authority {
	binaryHash, err := hashExecutable()
	if err != nil {
		n.logger.Warn("the node verifies every signature, because it cannot read its own binary", "error", err)
		return nil
	}
	return &verdict.Authority{
		Key: deriveBuildKey(binaryHash, backend), Binary: deriveBuildKey(binaryHash, "").GetBuild(),
		Machine: uint64(n.getProfile().Machine), GenesisHash: n.genesis.Hash, PublicKeys: n.accounts,
	}
}
