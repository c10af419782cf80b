package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

func TestArchiveIsRepairedBeforeTheOtherCopyIsRemoved(t *testing.T) {
	const damagedHeight = 7
	for _, removal := range []string{"restart --resync n0", "drain n0"} {
		t.Run(removal, func(t *testing.T) {
			n := newNetwork(t)
			n.runCommand("generate --transfers 100000 --nodes 6 --archive 2 --accounts 1000 --retention 4MiB --snapshot-interval 65 --depth 8")
			n.runCommand("up")
			dataDirectory := filepath.Join(n.directory, "nodes", "n1", "data")
			header, err := store.ReadAcceptedHeader(dataDirectory, damagedHeight)
			require.NoError(t, err)
			path := filepath.Join(dataDirectory, "history", "0000000000000001.ascending.sealed")
			var contents []byte
			n.waitUntil(func() (err error) {
				contents, err = os.ReadFile(path)
				return err
			})
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, len(header.Parent)), int64(bytes.Index(contents, header.Parent[:])))
			require.NoError(t, err)
			require.NoError(t, file.Close())

			n.runCommand("%s", removal)
			intact, err := history.ListIntactRanges(n.ctx, dataDirectory)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(intact, func(heights interval.Range) bool { return heights.Contains(damagedHeight) }), "n1 stores %v", intact)
		})
	}
}
