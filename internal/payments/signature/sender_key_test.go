package signature

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestEachTransferIsVerifiedWithItsOwnKey(t *testing.T) {
	var privateKeys [3]ed25519.PrivateKey
	var publicKeys [3]chain.PublicKey
	for index := range privateKeys {
		privateKeys[index] = ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(index)))
		publicKeys[index] = chain.NewPublicKey([32]byte(privateKeys[index][32:]))
		require.NoError(t, CheckPublicKey(publicKeys[index].Bytes()))
	}
	accounts := make(chain.Accounts, chain.AccountSize)
	accounts.SetAccount(0, publicKeys[0].Bytes(), 0)
	sign := func(keyIndex int, payment chain.Payment) chain.Transfer {
		message := payment.SignedBytes(testGenesisHash)
		transfer := chain.Transfer{Payment: payment, Signature: [64]byte(ed25519.Sign(privateKeys[keyIndex], message[:]))}
		if keyIndex > 0 {
			transfer.SenderKey = publicKeys[keyIndex]
		}
		return transfer
	}
	var transfers []chain.Transfer
	for nonce := range 30 {
		transfers = append(transfers, sign(nonce%3, chain.Payment{Nonce: uint64(nonce)}))
	}
	transfers = append(transfers, sign(0, chain.Payment{PublicKey: publicKeys[1]}), sign(1, chain.Payment{From: 7, To: chain.NewAccount, PublicKey: publicKeys[0]}))
	mislabeled := transfers[1]
	mislabeled.SenderKey = publicKeys[2]
	for _, verifier := range []*Verifier{NewVerifier(testGenesisHash, accounts), {portableVerifier{testGenesisHash, accounts}, accounts}} {
		require.True(t, verifier.VerifyAll(transfers))
		for name, invalid := range map[string]chain.Transfer{"another key": mislabeled, "a return to the genesis key": sign(1, chain.Payment{PublicKey: publicKeys[0]})} {
			batch := append(transfers[:len(transfers):len(transfers)], invalid)
			require.False(t, verifier.VerifyAll(batch), name)
			require.Equal(t, []int{len(transfers)}, verifier.FindInvalid(batch), name)
		}
	}
}
