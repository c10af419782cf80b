package keys

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func deriveStandardKey(seed Seed, index uint32) ed25519.PrivateKey {
	accountSeed := seed.DeriveAccountSeed(index)
	return ed25519.NewKeyFromSeed(accountSeed[:])
}

func TestSeedFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path, seed := filepath.Join(t.TempDir(), "account-seed"), NewSeed()
	if err := seed.Write(path); err != nil {
		t.Fatal(err)
	}
	if err := NewSeed().Write(path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Write returned %v, expected fs.ErrExist", err)
	}
	if actual, err := ReadSeed(path); err != nil || actual != seed || seed == (Seed{}) {
		t.Errorf("ReadSeed returned %x, %v, expected the random seed %x", actual, err, seed)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat returned %v, %v, expected mode 0600", info, err)
	}
}

func TestReadSeedRejectsOtherFiles(t *testing.T) {
	path, digits := filepath.Join(t.TempDir(), "account-seed"), strings.Repeat("ab", len(Seed{}))
	if _, err := ReadSeed(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gave %v, expected fs.ErrNotExist", err)
	}
	for _, content := range []string{"", digits, seedFilePrefix + digits[2:], seedFilePrefix + digits + "00", seedFilePrefix + "zz" + digits[2:]} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadSeed(path); err == nil || !strings.Contains(err.Error(), path) || strings.Contains(err.Error(), digits[2:]) {
			t.Errorf("content %q gave %v, expected an error that names the file and not the secret", content, err)
		}
	}
}

func TestDerivationIsStable(t *testing.T) {
	seed := Seed([]byte("0123456789abcdef0123456789abcdef"))
	expected := sha256.Sum256([]byte("snownet account key v10123456789abcdef0123456789abcdef\x00\x00\x01\x02"))
	if actual := seed.DeriveAccountSeed(0x102); actual != expected {
		t.Errorf("the account seed is %x, expected %x", actual, expected)
	}
}

func TestBuildAccountsFillsEveryEntry(t *testing.T) {
	seed := Seed{1}
	for _, count := range []int{0, 1, 101} {
		accounts := seed.BuildAccounts(count, func(index uint32) uint64 { return uint64(index) + 7 })
		if accounts.Count() != count {
			t.Fatalf("the table has %d accounts, expected %d", accounts.Count(), count)
		}
		for index := range uint32(count) {
			expectedKey := [32]byte(deriveStandardKey(seed, index)[ed25519.SeedSize:])
			if *accounts.GetPublicKey(index) != expectedKey || accounts.GetOpeningBalance(index) != uint64(index)+7 {
				t.Errorf("account %d of %d has the wrong key or balance", index, count)
			}
		}
	}
}

// The accounts share one cache slot, so the goroutines keep replacing each other's key.
func TestSignerMatchesStandardLibrary(t *testing.T) {
	seed, genesisHash := Seed{1}, chain.Hash{2}
	signer := NewSigner(seed, genesisHash)
	var workers sync.WaitGroup
	for worker := range uint32(4) {
		workers.Go(func() {
			for nonce := range uint64(50) {
				payment := chain.Payment{From: 5 + worker*keyCacheSize, To: 1, Amount: 2, Nonce: nonce}
				message := payment.SignedBytes(genesisHash)
				expected := chain.Transfer{Payment: payment, Signature: [64]byte(ed25519.Sign(deriveStandardKey(seed, payment.From), message[:]))}
				if actual := signer.Sign(payment); actual != expected {
					t.Errorf("Sign returned %x, expected %x", actual, expected)
				}
			}
		})
	}
	workers.Wait()
}

func BenchmarkSignZipf(b *testing.B) {
	signer, senders := NewSigner(Seed{1}, chain.Hash{2}), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 999_999)
	for b.Loop() {
		signer.Sign(chain.Payment{From: uint32(senders.Uint64())})
	}
}

func TestKnownPublicKeysGiveTheSameSignatures(t *testing.T) {
	seed := Seed{3}
	signer := NewSigner(seed, chain.Hash{1})
	informed := signer.WithPublicKeys(seed.BuildAccounts(4, func(uint32) uint64 { return 1 }))
	for account := range uint32(6) {
		require.Equal(t, signer.Sign(chain.Payment{From: account}), informed.Sign(chain.Payment{From: account}))
	}
}

func TestBatchesMatchStandardLibrary(t *testing.T) {
	seed, genesisHash, random := Seed{3}, chain.Hash{4}, rand.New(rand.NewPCG(5, 6))
	accounts := seed.BuildAccounts(500, func(uint32) uint64 { return 0 })
	for _, signer := range []*Signer{NewSigner(seed, genesisHash), NewSigner(seed, genesisHash).WithPublicKeys(accounts)} {
		for _, count := range []int{2, 9, 3*batchSize + 1} {
			transfers := make([]chain.Transfer, count)
			for index := range transfers { // Senders repeat, and share slots of the cache.
				transfers[index].Payment = chain.Payment{From: random.Uint32N(2)*keyCacheSize + 10*random.Uint32N(50), Nonce: random.Uint64(), Reference: random.Uint64N(2)}
			}
			signer.SignAll(transfers)
			for _, transfer := range transfers {
				message := transfer.SignedBytes(genesisHash)
				require.Equal(t, ed25519.Sign(deriveStandardKey(seed, transfer.From), message[:]), transfer.Signature[:])
			}
		}
	}
}

func BenchmarkSignAllZipf(b *testing.B) {
	signer, zipf := NewSigner(Seed{}, chain.Hash{}), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, 999_999)
	transfers := make([]chain.Transfer, batchSize)
	for b.Loop() {
		for index := range transfers {
			transfers[index].From = uint32(zipf.Uint64())
		}
		signer.SignAll(transfers)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/signature")
}
