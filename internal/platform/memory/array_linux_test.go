package memory

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testElementCount = 2 * segmentBytes / 8

func fillArray(t *testing.T, directory string) (array *Array[int64], logOutput *bytes.Buffer) {
	array, logOutput = &Array[int64]{}, &bytes.Buffer{}
	SetBackingDirectory(directory, slog.New(slog.NewTextHandler(logOutput, nil)))
	t.Cleanup(func() { SetBackingDirectory("", nil) })
	for index := range testElementCount {
		array.Set(index, int64(index)+1)
	}
	return array, logOutput
}

func requireFilled(t *testing.T, array Array[int64]) {
	runtime.GC()
	for index := range testElementCount {
		if actual := array.Get(index); actual != int64(index)+1 {
			t.Fatalf("element %d is %d, expected %d", index, actual, index+1)
		}
	}
	require.Zero(t, array.Get(testElementCount))
}

func TestArrayIsMappedFromUnnamedFilesWhileACopyIsReachable(t *testing.T) {
	directory := t.TempDir()
	countMappings := func() int {
		mappings, _ := os.ReadFile("/proc/self/maps")
		return strings.Count(string(mappings), directory)
	}
	array, logOutput := fillArray(t, directory)
	require.Empty(t, logOutput.String())
	require.Equal(t, 2, countMappings())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	requireFilled(t, *array)
	require.Eventually(t, func() bool { runtime.GC(); return countMappings() == 0 }, time.Minute, time.Millisecond)
}

func TestArrayGrowsOnTheHeapIfNoFileCanBeCreated(t *testing.T) {
	array, logOutput := fillArray(t, filepath.Join(t.TempDir(), "missing"))
	require.Contains(t, logOutput.String(), "no such file or directory")
	requireFilled(t, *array)
}
