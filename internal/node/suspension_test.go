package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspensionKeepsTheLatestEarlierOnes(t *testing.T) {
	var last *suspension
	var all [][2]int64
	for index := range int64(2 * maxEarlierSuspensions) {
		last = newSuspension(time.UnixMilli(10*index), time.UnixMilli(10*index+5), last)
		require.Equal(t, all[max(0, len(all)-maxEarlierSuspensions):], last.earlier)
		all = append(all, [2]int64{10 * index, 10*index + 5})
	}
}
