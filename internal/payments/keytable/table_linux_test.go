package keytable

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/memory"
)

const testOpeningCount, testChangeCount = 40_000, 5 * testOpeningCount

// buildChange returns the openings by account 0, and then replacements by each opened account in turn.
func buildChange(position int) chain.Payment {
	var key [chain.PublicKeySize]byte
	binary.BigEndian.PutUint64(key[:], uint64(position)+1)
	change := chain.Payment{To: chain.NewAccount, Nonce: uint64(position), PublicKey: chain.NewPublicKey(key)}
	if position >= testOpeningCount {
		change.From = uint32(1 + position%testOpeningCount)
		change.To = change.From
	}
	return change
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestAccountChangesTakeNoHeapAndAreAllFound(t *testing.T) {
	memory.SetBacking(&memory.Backing{Directory: t.TempDir(), CacheBytes: 256 << 10, Logger: slog.Default(), Fail: func(err error) { panic(err) }})
	defer memory.SetBacking(nil)
	genesis := &chain.Genesis{AccountCount: 1, Parameters: chain.DefaultParameters().Upgrade()}
	table, initialBytes := New(genesis), measureLiveHeap()
	var frozen *Table
	for position := range testChangeCount {
		view, change := table.GetCommitted().NewChild(), buildChange(position)
		require.Equal(t, chain.Accepted, view.CheckChange(&change, uint64(position)+1))
		view.AddChange(&change, uint64(position)+1)
		if table.Commit(&view); position == testChangeCount/2 {
			frozen = table.Freeze()
		}
	}
	require.Eventually(t, func() bool { return measureLiveHeap()-initialBytes < 2<<20 }, time.Minute, 10*time.Millisecond)

	var encoded bytes.Buffer
	require.NoError(t, frozen.WriteRecords(&encoded))
	decoded, err := Read(genesis, &encoded, frozen.GetSummary())
	require.NoError(t, err)
	for _, checked := range []*Table{table, frozen.Clone(), decoded} {
		recordCount := checked.GetSummary().RecordCount
		for position := range testChangeCount + 1 {
			change := buildChange(position)
			use, isFound := checked.FindNonceUse(chain.NonceKey{Account: change.From, Nonce: change.Nonce})
			if isFound != (position < recordCount) || isFound && use.Payment != change {
				t.Fatalf("change %d of %d is %+v (found: %t), expected %+v", position, recordCount, use.Payment, isFound, change)
			}
		}
		require.Len(t, checked.AppendKeys(nil, 1, MaxAccountReplacements), (recordCount+testOpeningCount-1)/testOpeningCount)
	}
}
