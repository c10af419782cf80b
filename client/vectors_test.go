package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// The Python and TypeScript packages are tested with the same file.
func TestSharedSigningVectors(t *testing.T) {
	text, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	var vectors struct {
		Seed         string
		PublicKey    string `json:"public_key"`
		GenesisHash  string `json:"genesis_hash"`
		Transactions []struct {
			ID   string
			Body struct {
				Kind string
				client.Transfer
			}
		}
	}
	require.NoError(t, json.Unmarshal(text, &vectors))
	key, keyErr := client.ParseKey(vectors.Seed)
	signer, signerErr := client.NewSigner(vectors.GenesisHash)
	require.NoError(t, errors.Join(keyErr, signerErr))
	require.Equal(t, vectors.PublicKey, fmt.Sprintf("%x", key.Public()))
	require.NotEmpty(t, vectors.Transactions)
	for _, expected := range vectors.Transactions {
		payment := expected.Body.Payment
		switch expected.Body.Kind {
		case "open_account":
			payment = client.NewOpening(payment.From, payment.PublicKey, payment.Amount, payment.Nonce)
		case "set_key":
			payment = client.NewKeyReplacement(payment.From, payment.PublicKey, payment.Nonce)
		}
		payment.Reference = expected.Body.Reference
		require.Equal(t, expected.ID, signer.FormatID(payment))
		require.Equal(t, expected.Body.Signature, signer.Sign(key, payment).Signature)
	}
}
