package lineage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClassifyBlockFollowsEveryRecovery(t *testing.T) {
	// Epoch 3 continues epoch 1, so nothing of epoch 2 is left.
	starts := Starts{{Epoch: 1, Height: 10}, {Epoch: 2, Height: 15, ParentEpoch: 1}, {Epoch: 3, Height: 20, ParentEpoch: 1}}
	for _, test := range []struct {
		chainEpoch, blockEpoch uint32
		height                 uint64
		expected               Inclusion
	}{
		{3, 0, 9, Kept}, {3, 0, 10, Dropped}, {3, 1, 19, Kept}, {3, 1, 20, Dropped}, {3, 2, 15, Dropped},
		{2, 1, 19, Dropped}, {3, 3, 99, Kept}, {4, 0, 1, Unknown}, {1, 2, 15, Unknown},
	} {
		require.Equal(t, test.expected, starts.ClassifyBlock(test.chainEpoch, test.blockEpoch, test.height), "%+v", test)
	}
	require.True(t, starts.IsComplete(3))
	require.False(t, starts[1:].IsComplete(3))
}
