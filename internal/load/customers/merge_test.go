package customers

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeKeepsBothMappingsUnlessTheyContradictEachOther(t *testing.T) {
	const saved = `{"version": 1, "decimals": 2, "names": ["alice", "", "carol"]}`
	merged, err := MergeFiles([]byte(`{"version": 1, "currency": "EUR", "lacks_opening_names": true, "names": ["", "bob", "carol", "dave"]}`), []byte(saved))
	require.NoError(t, err)
	require.JSONEq(t, `{"version": 1, "decimals": 2, "currency": "EUR", "names": ["alice", "bob", "carol", "dave"]}`, string(merged))
	for existing, expected := range map[string]string{
		`{"version": 1, "names": ["bob"]}`:           `account 0 belongs to "bob"`,
		`{"version": 1, "names": ["", "alice"]}`:     `"alice" has account 0`,
		`{"version": 1, "decimals": 0, "names": []}`: "decimals",
	} {
		_, err := MergeFiles([]byte(existing), []byte(saved))
		require.ErrorContains(t, err, expected)
	}
}

func TestMergeRefusesALaterCustomerThatNoNetworkHasChecked(t *testing.T) {
	for accountCount, isRefused := range map[int]bool{0: true, 10: false} {
		mapping := &Mapping{}
		addCustomer := func(name string) []byte {
			_, err := mapping.AddCustomer(name)
			require.NoError(t, err)
			data, err := json.Marshal(mapping)
			require.NoError(t, err)
			return data
		}
		saved := addCustomer("alice")
		mapping.AccountCount = accountCount
		_, err := MergeFiles(addCustomer("bob"), saved)
		require.Equal(t, isRefused, err != nil, "with %d accounts: %v", accountCount, err)
	}
}
