package index

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
)

func writeIndex(t *testing.T, files vfs.FileSystem, runs []*Run) {
	x, err := Open(files, testDirectory)
	require.NoError(t, err)
	for _, run := range runs {
		require.NoError(t, x.AddRun(run))
	}
	require.NoError(t, x.Close())
}

// A statement cannot show that the index has omitted a height, so each fault must cause an error or reduce the coverage.
func TestDamagedOrPartlyRestoredIndexOmitsNoHeight(t *testing.T) {
	random, original, other := rand.New(rand.NewPCG(5, 1)), vfs.NewMemory(), vfs.NewMemory()
	m := buildModel(random, 4)
	writeIndex(t, original, m.runs)
	writeIndex(t, other, []*Run{m.runs[3], m.runs[1], m.runs[0]}) // Another archive node of the same chain.
	entries, err := original.ListFiles(testDirectory)
	require.NoError(t, err)
	refusalCount, answerCount := 0, 0
	for _, entry := range entries {
		path := filepath.Join(testDirectory, entry.Name)
		intact, err := vfs.ReadFile(original, path)
		require.NoError(t, err)
		foreign, _ := vfs.ReadFile(other, path)
		replacements := [][]byte{nil, foreign}
		for range min(len(intact), 12) {
			flipped := slices.Clone(intact)
			flipped[random.IntN(len(intact))] ^= 1 << random.IntN(8)
			replacements = append(replacements, flipped, intact[:random.IntN(len(intact))])
		}
		for index, replacement := range replacements {
			files := original.CutPower(random, 1)
			if index == 0 {
				require.NoError(t, files.Remove(path))
			} else {
				require.NoError(t, vfs.WriteAtomically(files, path, replacement))
			}
			x, err := Open(files, testDirectory)
			if err != nil {
				refusalCount++
				continue
			}
			for _, covered := range x.ListRanges() {
				for account, heights := range m.accountHeights {
					if found, err := x.ListAccountHeights(account, covered, math.MaxInt); err == nil {
						expected := slices.DeleteFunc(slices.Clone(heights), func(height uint64) bool { return !interval.Contains([]interval.Range{covered}, height) })
						require.True(t, slices.Equal(expected, found), "account %d after fault %d of %s", account, index, entry.Name)
						answerCount++
					}
				}
			}
			_ = x.Close() // It may repeat the error of a read.
		}
	}
	require.Positive(t, min(refusalCount, answerCount))
}

func TestIndexOfAnotherFormatIsRefused(t *testing.T) {
	files := vfs.NewMemory()
	x, err := Open(files, testDirectory)
	require.NoError(t, err)
	require.NoError(t, x.database.Set(coverageKey, binary.BigEndian.AppendUint64(nil, (formatVersion+1)<<32), pebble.NoSync))
	require.NoError(t, x.database.Flush())
	require.NoError(t, x.Close())
	_, err = Open(files, testDirectory)
	require.ErrorContains(t, err, "it has format")
}

func TestTableWithAFlippedFormatIsRefused(t *testing.T) {
	random, original := rand.New(rand.NewPCG(5, 1)), vfs.NewMemory()
	writeIndex(t, original, buildModel(random, 1).runs)
	entries, err := original.ListFiles(testDirectory)
	require.NoError(t, err)
	path := filepath.Join(testDirectory, entries[slices.IndexFunc(entries, func(entry vfs.Entry) bool { return filepath.Ext(entry.Name) == ".sst" })].Name)
	for bit := range 8 {
		files := original.CutPower(random, 1)
		table, err := vfs.ReadFile(files, path)
		require.NoError(t, err)
		table[len(table)-12] ^= 1 << bit
		require.NoError(t, vfs.WriteAtomically(files, path, table))
		_, err = Open(files, testDirectory)
		require.Error(t, err, "bit %d", bit)
	}
}

// Pebble takes a damaged record for the end of its MANIFEST, and the first record lists tables but no sequence number.
func TestIndexWithADamagedManifestIsRefusedOrCanBeCompleted(t *testing.T) {
	random, original := rand.New(rand.NewPCG(5, 1)), vfs.NewMemory()
	m := buildModel(random, 4)
	writeIndex(t, original, m.runs[:2])
	writeIndex(t, original, m.runs[2:])
	entries, err := original.ListFiles(testDirectory)
	require.NoError(t, err)
	var path string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name, "MANIFEST") {
			path = max(path, filepath.Join(testDirectory, entry.Name))
		}
	}
	intact, err := vfs.ReadFile(original, path)
	require.NoError(t, err)
	completedCount := 0
	for offset := 0; offset < len(intact); offset += 16 {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1 << random.IntN(8)
		for _, replacement := range [][]byte{flipped, intact[:offset]} {
			files := original.CutPower(random, 1)
			require.NoError(t, vfs.WriteAtomically(files, path, replacement))
			x, err := Open(files, testDirectory)
			if err != nil {
				continue
			}
			for _, run := range m.runs {
				if !interval.Contains(x.ListRanges(), run.heights.First) {
					require.NoError(t, x.AddRun(run))
				}
			}
			require.NoError(t, x.database.Compact(t.Context(), coverageKey, bytes.Repeat([]byte{0xff}, 5), false))
			m.checkIndex(t, random, x)
			require.NoError(t, x.Close())
			completedCount++
		}
	}
	require.Positive(t, completedCount)
}
