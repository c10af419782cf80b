package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 1 quarantines the log and the open history file of a node that has version-2 blocks.
func TestRecoverRestoresTheHistoryThatRelease1Quarantined(t *testing.T) {
	const lastHeight = 22 // No block carries the hash of the snapshot at height 20 yet.
	n := newTestNetwork(t, lastHeight)
	n.runNode(0, lastHeight)
	for subdirectory, prefix := range map[string]string{"/log": "/quarantine/0001-", "/history": "/quarantine/0002-"} {
		entries, err := n.files["n0"].ListFiles(testDirectory + subdirectory)
		require.NoError(t, err)
		for _, entry := range entries {
			require.NoError(t, n.files["n0"].Rename(testDirectory+subdirectory+"/"+entry.Name, testDirectory+prefix+entry.Name))
		}
	}
	firstKey := n.surveyNodes()[0].Key
	require.Equal(t, firstKey, n.surveyNodes()[0].Key, "the survey reported a key that the next Open replaces")
	require.EqualValues(t, lastHeight, n.recoverChain(false).SurvivingHeight)
	n.requireEpoch(1, lastHeight+1, "n0")
	blocks, err := n.ListRecentBlocks(t.Context(), "n0", 1)
	require.NoError(t, err)
	for index, expected := range n.blocks[1:] {
		require.Equal(t, expected.Bytes(), blocks[index])
	}
}
