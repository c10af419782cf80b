// Package keys derives every account's Ed25519 key from one secret seed, and signs transfers.
//
// The RFC 8032 seed of account i is SHA-256("snownet account key v1" || Seed || i), with i as four
// big-endian bytes, so an exported account key reveals neither the Seed nor another account's key.
// A seed file is one line of text:
//
//	snownet-account-seed-v1 <64 hexadecimal digits>
//
// Everything in this package is safe for concurrent use.
package keys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	derivationTag  = "snownet account key v1"
	seedFilePrefix = "snownet-account-seed-v1 "
)

// Seed is the secret from which all account keys of a network are derived.
type Seed [32]byte

// NewSeed returns a random Seed.
func NewSeed() Seed {
	var seed Seed
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return seed
}

// ReadSeed reads a file that Write wrote.
func ReadSeed(path string) (Seed, error) {
	data, err := statefile.ReadSecret(path)
	if err != nil {
		return Seed{}, fmt.Errorf("read account seed: %w", err)
	}
	digits, hasPrefix := strings.CutPrefix(strings.TrimSpace(string(data)), seedFilePrefix)
	seed, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(seed) != len(Seed{}) {
		return Seed{}, fmt.Errorf("%s is not an account seed file: expected %q and 64 hexadecimal digits", path, seedFilePrefix)
	}
	return Seed(seed), nil
}

// Write creates and syncs a seed file that only its owner can read. It fails if path exists,
// because a seed that is overwritten cannot be recovered.
func (s Seed) Write(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create account seed: %w", err)
	}
	_, err = file.Write(s.encodeFile())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write account seed: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

// Replace is Write for a file that may exist. It is atomic.
func (s Seed) Replace(path string) error { return statefile.Write(vfs.OS{}, path, s.encodeFile()) }

func (s Seed) encodeFile() []byte { return fmt.Appendf(nil, "%s%x\n", seedFilePrefix, s[:]) }

// DeriveAccountSeed returns the RFC 8032 private key of the account at index.
func (s Seed) DeriveAccountSeed(index uint32) [32]byte {
	input := make([]byte, 0, len(derivationTag)+len(s)+4)
	return sha256.Sum256(binary.BigEndian.AppendUint32(append(append(input, derivationTag...), s[:]...), index))
}

// DerivePublicKey returns the public key of the account at index.
func (s Seed) DerivePublicKey(index uint32) [32]byte {
	accountSeed := s.DeriveAccountSeed(index)
	return [32]byte(ed25519.NewKeyFromSeed(accountSeed[:])[ed25519.SeedSize:])
}

// BuildAccounts returns the genesis table of count accounts, deriving their keys on all cores.
// It calls getBalance from several goroutines at once.
func (s Seed) BuildAccounts(count int, getBalance func(index uint32) uint64) chain.Accounts {
	accounts := make(chain.Accounts, count*chain.AccountSize)
	workerCount := min(runtime.GOMAXPROCS(0), count)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			publicKeys := make([][32]byte, 0, batchSize)
			for first, end := uint32(count*worker/workerCount), uint32(count*(worker+1)/workerCount); first < end; first += batchSize {
				publicKeys = publicKeys[:min(batchSize, end-first)]
				for offset := range publicKeys {
					publicKeys[offset] = s.expandKey(first + uint32(offset)).secret
				}
				multiplyBasePoint(publicKeys)
				for offset, publicKey := range publicKeys {
					accounts.SetAccount(first+uint32(offset), publicKey, getBalance(first+uint32(offset)))
				}
			}
		})
	}
	workers.Wait()
	return accounts
}
