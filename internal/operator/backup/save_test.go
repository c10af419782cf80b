package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/objectstore"
)

func TestIDListThatNoNodeHasComesFromTheLastBackup(t *testing.T) {
	bucket, err := objectstore.Open(t.Context(), vfs.OS{}, t.TempDir(), false)
	require.NoError(t, err)
	ids, otherIDs := ancestry.IDList{{1}, {2}}, ancestry.IDList{{1}, {3}}
	key, err := bucket.Write(t.Context(), "ids/", ids.AppendEncoded(nil))
	require.NoError(t, err)
	s := &saver{contents: contents{bucket: bucket, idLists: idLists{}}, sources: &sources{}, earlierIDLists: map[uint64]string{1: key}}
	require.Equal(t, ids, s.fetchIDList(t.Context(), ancestry.Span{First: 1, Last: 2, Hash: ids.ComputeHash()}))
	require.Nil(t, s.fetchIDList(t.Context(), ancestry.Span{First: 1, Last: 2, Hash: otherIDs.ComputeHash()}))
}
