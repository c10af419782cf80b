package accountset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func drawAccounts(t *rapid.T) []uint32 {
	offsets := rapid.SliceOfDistinct(rapid.Uint32Range(0, 20), rapid.ID).Draw(t, "offsets")
	for index := range offsets {
		offsets[index] -= 10 // The accounts lie at both ends of the 32-bit range.
	}
	return slices.Sorted(slices.Values(offsets))
}

func TestSetAgreesWithASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accounts, removed := drawAccounts(t), drawAccounts(t)
		set, other := Collect(slices.Values(accounts)), Collect(slices.Values(removed))
		expected := slices.DeleteFunc(slices.Clone(accounts), func(account uint32) bool { return slices.Contains(removed, account) })
		require.Equal(t, Collect(slices.Values(expected)), set.Subtract(other))
		require.Equal(t, len(expected) < len(accounts), set.Overlaps(other))
		for _, account := range removed {
			require.Equal(t, slices.Contains(accounts, account), set.Contains(account))
		}
		end := rapid.IntRange(0, len(accounts)).Draw(t, "end")
		begin := rapid.IntRange(0, end).Draw(t, "begin")
		require.True(t, slices.Equal(accounts[begin:end], slices.Collect(set.Slice(begin, end).All())))
	})
}

func TestParse(t *testing.T) {
	set, err := Parse("20-29, 3,4-5,25")
	require.NoError(t, err)
	require.Equal(t, "3-5,20-29", set.String())
	for _, text := range []string{"5-4", "-1", "1-", "a", "1,,2", "4294967296"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "FIRST-LAST", text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("0-4294967295,7")
	f.Fuzz(func(t *testing.T, text string) {
		if set, err := Parse(text); err == nil {
			reparsed, err := Parse(set.String())
			require.NoError(t, err)
			require.Equal(t, set, reparsed)
		}
	})
}
