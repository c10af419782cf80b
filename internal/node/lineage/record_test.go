package lineage

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

func TestNoFlippedBitChangesTheRecord(t *testing.T) {
	directory := t.TempDir()
	openRecord := func() (*File, error) { return Open(vfs.OS{}, directory, "n0", chain.Hash{}) }
	file, err := openRecord()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file.path, []byte(`{"epoch": 1799509230}`), 0o600)) // It has no checksum yet.
	file, err = openRecord()
	require.NoError(t, err)
	require.NoError(t, file.RecordEpoch(0, nil))
	intact, err := os.ReadFile(file.path)
	require.NoError(t, err)
	for bit := range 8 * len(intact) {
		flipped := bytes.Clone(intact)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(file.path, flipped, 0o600))
		expected := Record{Epoch: 1799509230}
		reopened, err := openRecord()
		if storage.IsDamage(err) {
			expected = Record{}
		}
		require.Equal(t, expected, reopened.GetRecord(), "bit %d", bit)
	}
}
