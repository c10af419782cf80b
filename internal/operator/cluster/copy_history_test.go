package cluster

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

// storeHistory gives the n0 of hosting the blocks at heights, of a chain that is determined by proposer.
func storeHistory(t *testing.T, hosting *testAgent, proposer chain.ValidatorID, heights interval.Range) (dataDirectory string) {
	dataDirectory = filepath.Join(hosting.options.RootDirectory, "nodes", "n0", "data")
	appendHistory(t, dataDirectory, proposer, heights)
	return dataDirectory
}

func appendHistory(t *testing.T, dataDirectory string, proposer chain.ValidatorID, heights interval.Range) {
	require.NoError(t, store.Use(dataDirectory, store.Options{Archive: true}, func(opened *store.Store) (err error) {
		for header := (chain.Header{Rules: chain.Rules1, Proposer: proposer, Height: 1}); header.Height <= heights.Last; header.Height++ {
			block := chain.NewBlock(header, nil, nil)
			if header.Parent = block.ID; heights.Contains(header.Height) {
				err = errors.Join(err, opened.History.Append(chain.ExecutedBlock{Block: block}))
			}
		}
		return err
	}))
}

func TestUpArchivesTheBlocksThatOnlyASupersededCopyHolds(t *testing.T) {
	t.Parallel()
	for name, isForked := range map[string]bool{"same chain": false, "other chain": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork(t)
			repaired, other, spare := startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{}), startAgent(t, network, host.Options{})
			for _, hosting := range []*testAgent{repaired, spare} {
				hosting.extraTasks = []host.AnyTask{observe.ReadHistoryHeadTask, observe.ReadHeaderTask, ReadGapTask, FillGapTask}
			}
			startOnAgents(t, network, 2, repaired, other)
			applyFault(t, network, host.Kill, "n0")
			swapAddresses(t, repaired, spare)
			runUp(t, network)
			// A mock that does not backfill reports the heights from 50 on.
			dataDirectory := storeHistory(t, spare, 1, interval.Range{First: 50, Last: 60})
			require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(dataDirectory, hosttest.NoBackfillFileName), nil))
			storeHistory(t, repaired, map[bool]chain.ValidatorID{false: 1, true: 2}[isForked], interval.Range{First: 1, Last: 55})
			previousPID := getStatuses(t, network)[0].PID

			runUp(t, network, repaired.address, other.address, spare.address)
			_, err := store.ReadAcceptedHeader(dataDirectory, 1)
			require.Equal(t, isForked, err != nil, "reading block 1: %v", err)
			require.Equal(t, isForked, getStatuses(t, network)[0].PID == previousPID)
			requireRunningNames(t, spare, "n0")
			requireRunningNames(t, repaired)
		})
	}
}
