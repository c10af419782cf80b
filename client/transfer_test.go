package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestDocumentedSigningVectors(t *testing.T) {
	text, err := os.ReadFile("../docs/api.md")
	require.NoError(t, err)
	var vector struct {
		Seed, ID    string
		PublicKey   string `json:"public_key"`
		GenesisHash string `json:"genesis_hash"`
		SignedBytes string `json:"signed_bytes"`
		Transfer    client.Transfer
	}
	for _, hasReference := range []bool{false, true} { // The second vector keeps the key and the genesis hash of the first.
		_, text, _ = bytes.Cut(text, []byte("```json"))
		require.NoError(t, json.NewDecoder(bytes.NewReader(text)).Decode(&vector))
		require.Equal(t, hasReference, vector.Transfer.Reference != 0)
		key, keyErr := client.ParseKey(vector.Seed)
		signer, signerErr := client.NewSigner(vector.GenesisHash)
		require.NoError(t, errors.Join(keyErr, signerErr))

		payment, computed := vector.Transfer.Payment, vector
		computed.ID, computed.Transfer = signer.FormatID(payment), signer.Sign(key, payment)
		computed.PublicKey, computed.SignedBytes = fmt.Sprintf("%x", key.Public()), fmt.Sprintf("%x", signer.EncodeMessage(payment))
		require.Equal(t, vector, computed)
	}
}

func TestInvalidKeyAndGenesisHash(t *testing.T) {
	_, keyErr := client.ParseKey("00")
	_, signerErr := client.NewSigner("00")
	if keyErr == nil || signerErr == nil {
		t.Errorf("errors are %v and %v, expected two", keyErr, signerErr)
	}
}
