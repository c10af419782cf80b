package node

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// hookedFiles calls beforeWrite at the start of each write, which fails with its error.
type hookedFiles struct {
	vfs.FileSystem
	beforeWrite func(path string) error
}

type hookedFile struct {
	vfs.File
	beforeWrite func() error
}

func (h hookedFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := h.FileSystem.Open(path, mode)
	return hookedFile{file, func() error { return h.beforeWrite(path) }}, err
}

func (f hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.beforeWrite(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// publishOnSlowDisk gives a publisher a block every 100 ms of simulated time. It returns the number of
// blocks that are unpublished after the last, and the last disk fault that was reported.
func publishOnSlowDisk(t *testing.T, writeDuration time.Duration) (lagBlocks uint64, diskFault string) {
	const blockCount = 100
	synctest.Test(t, func(t *testing.T) {
		dataStore, err := store.Open("/data", store.Options{Files: hookedFiles{vfs.NewMemory(), func(string) error {
			time.Sleep(writeDuration)
			return nil
		}}})
		require.NoError(t, err)
		health := &healthMonitor{logger: slog.New(slog.DiscardHandler)}
		health.server = api.NewServer(api.Config{Logger: health.logger, Metrics: http.NotFoundHandler()})
		p := &publisher{
			queue: newWorkQueue[publication](), history: dataStore.History, publishChainView: func(statesync.ChainView) {}, published: new(publishedHead),
			health: health, server: health.server, metrics: newMetricSet(func() client.Status { return client.Status{} }),
			noteEvictions: func([]chain.RosterChange) {}, recordDigest: func(chain.ExecutedBlock) {},
		}
		block := chain.NewBlock(chain.Header{Rules: chain.Rules2, OutcomesHash: chain.ComputeHash(nil), Height: 1}, nil, nil)
		require.NoError(t, dataStore.History.Append(chain.ExecutedBlock{Block: block}))
		time.Sleep(time.Minute) // The new segment's maintenance ends. A wait for its mutex would freeze the simulated clock.
		accumulator := ancestry.New(ancestry.MaxSpanLength, ancestry.Head{Height: 1, BlockID: block.ID})
		require.NoError(t, dataStore.History.SetAccumulator(accumulator))

		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- p.run(ctx) }()
		for range blockCount {
			block = chain.NewBlock(chain.Header{Rules: chain.Rules2, OutcomesHash: chain.ComputeHash(nil), Height: block.Height + 1, Parent: block.ID}, nil, nil)
			accumulator = accumulator.Append(block)
			p.queue.push(publication{ancestry: accumulator, executed: []chain.ExecutedBlock{{Block: block}}, head: chainHead{Head: statesync.Head{Height: block.Height}}, queuedAt: time.Now()})
			time.Sleep(100 * time.Millisecond)
			diskFault = cmp.Or(health.describeDiskFault(), diskFault)
		}
		lagBlocks = block.Height - p.published.getHead().Height
		require.NoError(t, p.published.waitForHeight(ctx, block.Height))
		cancel()
		require.NoError(t, <-result)
		for height := range block.Height {
			_, err := dataStore.History.ReadBlock(height + 1)
			require.NoError(t, err)
		}
		require.NoError(t, dataStore.Close())
	})
	return lagBlocks, diskFault
}

func TestHistoryKeepsUpAlthoughAWriteTakesLongerThanABlock(t *testing.T) {
	lagBlocks, diskFault := publishOnSlowDisk(t, 150*time.Millisecond)
	require.LessOrEqual(t, lagBlocks, uint64(3))
	require.Empty(t, diskFault)
}

func TestWritesThatDelayAnswersAreADiskFault(t *testing.T) {
	_, diskFault := publishOnSlowDisk(t, 800*time.Millisecond)
	require.Contains(t, diskFault, "slow writes")
}

func TestKeyReplacementWaitsForDiskSpace(t *testing.T) {
	network := newTestNetwork(t, 4)
	node, backup := network.nodes[3], filepath.Join(network.directory, "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(node.config.DataDirectory)))
	network.startNodes(network.nodes...)
	network.nodes[0].startLoad()
	oldID := node.waitForHeight(node.node.GetStatus().AcceptedHeight + 5).ValidatorID
	network.stopNodes(node)

	var hasSpace atomic.Bool
	node.config.DataDirectory, node.config.MarkDirectory = backup, backup+".marks" // Only peers can expose this restore.
	node.files = hookedFiles{vfs.OS{}, func(path string) error {
		if filepath.Base(path) == "identity"+vfs.TemporarySuffix && !hasSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}
	node.start()
	node.waitForStatus("it reports the full disk", func(status client.Status) bool { return hasWarning(status, "is full") })
	hasSpace.Store(true)
	node.waitForStatus("it votes with a new key", func(status client.Status) bool { return status.Voting && status.ValidatorID != oldID })
}

func TestNodeStopsAfterAFailedSyncThatItsCallerIgnored(t *testing.T) {
	disk := vfs.NewMemory()
	require.NoError(t, store.Use("/data", store.Options{Files: disk}, func(dataStore *store.Store) error {
		disk.SetFault(failOperation(vfs.SyncOperation, syscall.EIO))
		require.Error(t, dataStore.SaveSnapshot(snapshot.NewManifest(1, chain.Hash{}, nil), nil))
		disk.SetFault(nil)
		require.ErrorIs(t, dataStore.CheckFiles(), storage.ErrSyncFailed)
		require.ErrorIs(t, (&diskWatcher{storage: dataStore}).run(t.Context()), storage.ErrSyncFailed)
		return nil
	}))
}
