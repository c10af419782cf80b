package vfs

import (
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadDirectReturnsAnyRange(t *testing.T) {
	random, path := rand.New(rand.NewPCG(1, 1)), filepath.Join(t.TempDir(), "file")
	contents := make([]byte, 3*directReadBytes+77)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	require.NoError(t, WriteAtomically(OS{}, path, contents))
	file, err := OS{}.Open(path, ReadDirect)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	for range 100 {
		offset, data := random.IntN(len(contents)+PageSize), make([]byte, 1+random.IntN(1<<random.IntN(21)))
		count, err := file.ReadAt(data, int64(offset))
		require.Equal(t, contents[min(offset, len(contents)):min(offset+len(data), len(contents))], data[:count])
		require.Equal(t, map[bool]error{true: io.EOF}[count < len(data)], err)
	}
}
