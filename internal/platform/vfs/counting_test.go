package vfs

import (
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountWrites(t *testing.T) {
	var writtenBytes int
	files := CountWrites(OS{}, func(size int) { writtenBytes += size })
	require.NoError(t, WriteAtomically(files, filepath.Join(t.TempDir(), "file"), []byte("abc"), []byte("de")))
	require.Equal(t, 5, writtenBytes)
	require.True(t, reflect.ValueOf(files).Comparable())
}
