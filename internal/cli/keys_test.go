package cli

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/payments/keys"
)

func TestExportedKeysEqualThePrintedDocument(t *testing.T) {
	seed := keys.Seed{1, 2, 3}
	for _, accounts := range [][]uint32{{}, {7}, {0, 4294967295, 12}} {
		entries := []map[string]any{}
		for _, account := range accounts {
			accountSeed := seed.DeriveAccountSeed(account)
			entries = append(entries, map[string]any{"account": account, "seed": hex.EncodeToString(accountSeed[:])})
		}
		var expected, actual bytes.Buffer
		require.NoError(t, (&application{json: true, stdout: &expected}).printResult(map[string]any{"keys": entries}, ""))
		require.NoError(t, writeKeys(&actual, seed, slices.Values(accounts)))
		require.Equal(t, expected.String(), actual.String())
	}
}
