package trace

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/payments/keys"
)

func listBalances(accounts OpeningAccounts, err error) ([]uint64, error) {
	return accounts.Balances, err
}

func TestBalancesFileGivesPublicKeys(t *testing.T) {
	key := chain.NewPublicKey(keys.Seed{}.DerivePublicKey(7))
	for _, contents := range []string{"account,balance,public_key\n0,100,\n1,200,KEY\n", "name,balance,Public Key\nAlice,1.00,\nBob,2.00, KEY \n", "balance,public_key\n100,\n200,KEY\n"} {
		accounts, err := ReadOpeningBalances(writeFile(t, strings.Replace(contents, "KEY", key.String(), 1)), &customers.Mapping{})
		require.NoError(t, err, contents)
		require.Equal(t, OpeningAccounts{[]uint64{100, 200}, map[uint32]chain.PublicKey{1: key}}, accounts)
	}
	for text, expected := range map[string]string{"abc": "64 hexadecimal digits", strings.Repeat("0", 64): "no Ed25519 private key", "02" + strings.Repeat("0", 62): "not a point"} {
		_, err := ReadBalances(writeFile(t, "account,balance,public_key\n0,1,"+text+"\n"))
		checkErrorContains(t, err, "line 2", expected)
	}
}
