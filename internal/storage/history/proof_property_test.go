package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

const modelChainHeight = 96

// historyModel is one node's disk under a random sequence of operations.
type historyModel struct {
	t      *testing.T
	random *rand.Rand
	// chains share prefixes of random lengths. The node's head is that of own at height.
	chains [][]chain.ExecutedBlock
	own    []chain.ExecutedBlock
	height uint64
	files  *vfs.Memory
	*store.Store
}

func TestEveryServedBlockIsAnAncestorOfTheHead(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &historyModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), files: vfs.NewMemory()}
			m.own = buildSwitchedChain(modelChainHeight, m.random.Uint64N(2)*m.random.Uint64N(modelChainHeight))
			for m.chains = append(m.chains, m.own); len(m.chains) < 4; {
				m.chains = append(m.chains, buildFork(m.drawChain(), m.random.Uint64N(modelChainHeight)))
			}
			m.openStore()
			defer func() { require.NoError(t, m.Close()) }()
			for range 30 {
				m.runOperation()
				m.checkServedBlocks()
			}
			m.checkBackfillCompletes()
		})
	}
}

func (m *historyModel) drawChain() []chain.ExecutedBlock {
	return m.chains[m.random.IntN(len(m.chains))]
}

func (m *historyModel) openStore() {
	var err error
	m.Store, err = store.Open(storetest.TestDirectory, store.Options{Files: m.files, RetentionBytes: 64 << 10, RequiresCopies: true})
	require.NoError(m.t, err)
	m.SetSchedule(chain.Parameters{Depth: 1, SnapshotInterval: testSpanLength})
	setHead(m.t, m.History, m.own[:m.height+1])
}

// runOperation runs one operation. A third of them end in a power loss at a random file operation.
func (m *historyModel) runOperation() {
	operations := []func() error{m.acceptBlocks, m.acceptBlocks, m.loadSnapshot, m.backfillBlocks, m.pruneBlocks, func() error { return supplyIDLists(m.History, m.own) }}
	operation := operations[m.random.IntN(len(operations))]
	if m.random.IntN(3) > 0 {
		require.NoError(m.t, operation())
		return
	}
	storetest.FailOperationsAfter(m.files, m.random.IntN(30))
	_, _ = operation(), m.Close()
	m.files = m.files.CutPower(rand.New(rand.NewPCG(m.random.Uint64(), 0)), 0.5)
	if paths := storetest.ListPaths(m.t, m.files, storage.HistoryDirectoryName, ".sealed"); m.random.IntN(4) == 0 && len(paths) > 0 {
		path := paths[m.random.IntN(len(paths))]
		storetest.FlipBit(m.t, m.files, path, m.random.Int64N(int64(len(storetest.ReadFile(m.t, m.files, path)))))
	}
	for range m.random.IntN(3) {
		first := 1 + m.random.IntN(modelChainHeight)
		copySegment(m.t, m.files, m.drawChain()[first:min(first+m.random.IntN(20), modelChainHeight)+1], m.random.IntN(2) == 0)
	}
	m.openStore()
}

// acceptBlocks stops at a block whose sibling is stored, where a node would report that it has diverged.
func (m *historyModel) acceptBlocks() error {
	for last := min(m.height+m.random.Uint64N(16), modelChainHeight); m.height < last; {
		count, err := m.History.AppendPrefix(m.own[m.height+1 : last+1])
		if errors.Is(err, storage.ErrForked) {
			return nil
		} else if err != nil {
			return err
		}
		m.height += uint64(count)
		m.History.AdvanceAccumulator(storetest.BuildAccumulator(testSpanLength, m.own[:m.height+1]))
	}
	return nil
}

// loadSnapshot moves the head to any chain, a little above or below its height.
func (m *historyModel) loadSnapshot() error {
	m.own, m.height = m.drawChain(), min(max(m.height+m.random.Uint64N(20), 5)-5, modelChainHeight)
	return m.History.SetAccumulator(storetest.BuildAccumulator(testSpanLength, m.own[:m.height+1]))
}

func (m *historyModel) backfillBlocks() error {
	last := m.random.Uint64N(m.height + 1)
	return m.History.BackfillFrom(m.own[last].ID, storetest.ReverseBlocks(m.own[last+1-m.random.Uint64N(min(last, 8)+1):last+1]))
}

func (m *historyModel) pruneBlocks() error {
	if height := m.height - m.height%testSpanLength; height > m.Snapshots.GetNewestHeight() {
		if err := storetest.SaveBlockSnapshot(m.Store, m.own[height]); err != nil {
			return err
		}
	}
	withheld := m.History.ListWithheldRanges()
	err := m.History.Prune(nil, []interval.Range{interval.All})
	require.Empty(m.t, interval.Subtract(withheld, m.History.ListWithheldRanges()), "withheld blocks were pruned")
	return err
}

func (m *historyModel) checkServedBlocks() {
	for range m.History.Scrub(1 << 30) {
	}
	require.NoError(m.t, m.History.Sync())
	require.LessOrEqual(m.t, m.History.GetNewestRange().Last, m.height)
	storetest.CheckHistory(m.t, m.History, m.own[1:])
	for _, block := range m.own[1:] {
		if id := m.History.FindAncestorID(block.Height); !id.IsZero() && id != block.ID {
			m.t.Fatalf("the ID at height %d is %s, expected %s", block.Height, id, block.ID)
		}
	}
}

// checkBackfillCompletes checks that no stored file keeps a valid block hidden.
func (m *historyModel) checkBackfillCompletes() {
	for height := m.height; height > 0; height-- {
		if !m.History.HoldsHeight(height) {
			require.NoError(m.t, m.History.BackfillFrom(m.own[height].ID, m.own[height:height+1]))
		}
	}
	require.NoError(m.t, m.Close())
	m.openStore()
	m.checkServedBlocks()
	require.Empty(m.t, interval.Subtract([]interval.Range{{First: 1, Last: m.height}}, m.History.ListRanges()))
}
