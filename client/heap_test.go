package client

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeapsYieldTheirLeastKeyAfterMovesAndRemovals(t *testing.T) {
	random, entries := rand.New(rand.NewPCG(1, 2)), make([]submission, 200)
	heaps, expected := [2]submissionHeap{}, [2]map[*submission]time.Duration{{}, {}}
	for range 5000 {
		entry, target, key := &entries[random.IntN(len(entries))], random.IntN(3), time.Duration(random.IntN(1000))
		if first := heaps[0].peekUpTo(key); first != nil && random.IntN(4) == 0 {
			entry = first
		}
		delete(expected[0], entry)
		delete(expected[1], entry)
		if target == len(heaps) {
			entry.leaveHeap()
		} else {
			heaps[target].insert(entry, key)
			expected[target][entry] = key
		}
		for index, keys := range expected {
			if require.Len(t, heaps[index], len(keys)); len(keys) > 0 {
				least := slices.Min(slices.Collect(maps.Values(keys)))
				require.Nil(t, heaps[index].peekUpTo(least-1))
				require.Equal(t, least, keys[heaps[index].peekUpTo(least)])
			}
		}
	}
}
