package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestInterruptedDeletionLeavesNoKeyWithoutItsVotes(t *testing.T) {
	blocks := storetest.BuildChain(14)
	intact := storetest.BuildTwoWayHistory(t, blocks)
	var id chain.ValidatorID
	storetest.UseStore(t, storetest.NewTestOptions(intact), func(dataStore *store.Store) { id = dataStore.GetIdentity() })
	for operationCount, err := 0, storetest.ErrCrashed; err != nil; operationCount++ {
		files := storetest.CloneDisk(intact)
		storetest.FailOperationsAfter(files, operationCount)
		if err = store.DeleteFiles(files, storetest.TestDirectory); err == nil {
			require.Empty(t, append(storetest.ListPaths(t, files, storage.LogDirectoryName, ""), storetest.ListPaths(t, files, storage.HistoryDirectoryName, "")...))
		}
		options := storetest.NewTestOptions(files.CutPower(rand.New(rand.NewPCG(uint64(operationCount), 0)), 0.5))
		options.RepairLog = true
		storetest.UseStore(t, options, func(dataStore *store.Store) {
			if dataStore.GetIdentity() == id {
				require.Equal(t, interval.Range{First: 1, Last: 13}, storetest.ReplayRange(t, dataStore, blocks))
			}
		})
	}
}
