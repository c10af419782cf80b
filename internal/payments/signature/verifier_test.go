package signature

import (
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/payments/signature/signaturetest"
)

var (
	testSeed        = keys.Seed{1}
	testGenesisHash = chain.Hash{2}
)

func buildAccounts(count int) chain.Accounts {
	return testSeed.BuildAccounts(count, func(uint32) uint64 { return 0 })
}

type namedVerifier struct {
	name string
	*Verifier
}

// buildVerifiers returns the portable implementation, and the one that this processor selects.
func buildVerifiers(accounts chain.Accounts) []namedVerifier {
	return []namedVerifier{
		{"portable", &Verifier{portableVerifier{testGenesisHash, accounts}, accounts}},
		{"selected", NewVerifier(testGenesisHash, accounts)},
	}
}

func checkVerifiers(t rapid.TB, verifiers []namedVerifier, transfers []chain.Transfer, expected []int) {
	t.Helper()
	for _, verifier := range verifiers {
		if actual := verifier.FindInvalid(transfers); !slices.Equal(actual, expected) {
			t.Errorf("%s: FindInvalid returned %v for %d transfers, expected %v", verifier.name, actual, len(transfers), expected)
		}
		if actual := verifier.VerifyAll(transfers); actual != (len(expected) == 0) {
			t.Errorf("%s: VerifyAll returned %t for %d transfers, of which %v are invalid", verifier.name, actual, len(transfers), expected)
		}
	}
}

func TestEveryFieldIsSigned(t *testing.T) {
	const accountCount = 20
	verifiers, signer := buildVerifiers(buildAccounts(accountCount)), keys.NewSigner(testSeed, testGenesisHash)
	otherNetwork := keys.NewSigner(testSeed, chain.Hash{3})
	changes := []func(*chain.Transfer){
		func(transfer *chain.Transfer) { transfer.From ^= 1 },
		func(transfer *chain.Transfer) { transfer.To++ },
		func(transfer *chain.Transfer) { transfer.Amount++ },
		func(transfer *chain.Transfer) { transfer.Nonce++ },
		func(transfer *chain.Transfer) { transfer.Reference++ },
		func(transfer *chain.Transfer) { transfer.Reference-- },
		func(transfer *chain.Transfer) { transfer.Signature[0]++ },
		func(transfer *chain.Transfer) { transfer.Signature[32]++ },
		func(transfer *chain.Transfer) { transfer.Signature = [64]byte{} },
		func(transfer *chain.Transfer) { *transfer = otherNetwork.Sign(transfer.Payment) },
	}
	checkVerifiers(t, verifiers, nil, nil)
	rapid.Check(t, func(t *rapid.T) {
		transfers := make([]chain.Transfer, rapid.IntRange(1, 100).Draw(t, "count"))
		for index := range transfers {
			payment := rapid.Make[chain.Payment]().Draw(t, "payment")
			payment.From %= accountCount
			transfers[index] = signer.Sign(payment)
		}
		checkVerifiers(t, verifiers, transfers, nil)
		changed := rapid.SliceOfDistinct(rapid.IntRange(0, len(transfers)-1), rapid.ID).Draw(t, "changed")
		for _, index := range changed {
			changes[rapid.IntRange(0, len(changes)-1).Draw(t, "change")](&transfers[index])
		}
		checkVerifiers(t, verifiers, transfers, slices.Sorted(slices.Values(changed)))
	})
}

// Every case signs the same payment, so account 0 takes each case's key in turn.
func TestSingleAndBatchChecksFollowZIP215(t *testing.T) {
	accounts := buildAccounts(2)
	verifiers, ordinary := buildVerifiers(accounts), keys.NewSigner(testSeed, testGenesisHash).Sign(chain.Payment{From: 1})
	message := chain.Payment{}.SignedBytes(testGenesisHash)
	for _, edgeCase := range signaturetest.ListCases(message[:]) {
		accounts.SetAccount(0, edgeCase.PublicKey, 0)
		for _, index := range []int{0, 5, 10, 15} {
			var expected []int
			if !edgeCase.IsValid {
				expected = []int{index}
			}
			transfers := append(slices.Repeat([]chain.Transfer{ordinary}, index), chain.Transfer{Signature: edgeCase.Signature})
			if checkVerifiers(t, verifiers, transfers, expected); t.Failed() {
				t.Fatalf("the case is %s", edgeCase.Name)
			}
		}
	}
}

// Swapping s between two signatures keeps the sum of s, so equal coefficients would accept the batch.
func TestErrorsOfOneSenderDoNotCancel(t *testing.T) {
	verifiers, signer := buildVerifiers(buildAccounts(1)), keys.NewSigner(testSeed, testGenesisHash)
	for _, count := range []uint64{2, 40} {
		var transfers []chain.Transfer
		for nonce := range count {
			transfers = append(transfers, signer.Sign(chain.Payment{Nonce: nonce}))
		}
		first, second := (*[32]byte)(transfers[0].Signature[32:]), (*[32]byte)(transfers[1].Signature[32:])
		*first, *second = *second, *first
		checkVerifiers(t, verifiers, transfers, []int{0, 1})
	}
}

func TestConcurrentUse(t *testing.T) {
	verifiers, signer := buildVerifiers(buildAccounts(10)), keys.NewSigner(testSeed, testGenesisHash)
	var workers sync.WaitGroup
	for worker := range uint64(4) {
		workers.Go(func() {
			var transfers []chain.Transfer
			for index := range 30 {
				transfers = append(transfers, signer.Sign(chain.Payment{From: uint32(index % 10), Nonce: worker}))
				checkVerifiers(t, verifiers, transfers, nil)
				checkVerifiers(t, verifiers, append(transfers, chain.Transfer{}), []int{index + 1})
			}
		})
	}
	workers.Wait()
}
