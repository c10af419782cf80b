package store

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestInterruptedDeletionLeavesNoKeyWithoutItsVotes(t *testing.T) {
	blocks := buildChain(14)
	intact := buildTwoWayHistory(t, blocks)
	var id chain.ValidatorID
	useStore(t, newTestOptions(intact), func(store *Store) { id = store.GetIdentity() })
	for operationCount, err := 0, errCrashed; err != nil; operationCount++ {
		files := cloneDisk(intact)
		failOperationsAfter(files, operationCount)
		if err = deleteFiles(files, testDirectory); err == nil {
			require.Empty(t, append(listPaths(t, files, logDirectoryName, ""), listPaths(t, files, historyDirectoryName, "")...))
		}
		options := newTestOptions(files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), 0.5))
		options.RepairLog = true
		useStore(t, options, func(store *Store) {
			if store.GetIdentity() == id {
				require.Equal(t, Range{1, 13}, replayRange(t, store, blocks))
			}
		})
	}
}
