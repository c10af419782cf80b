package peers_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/parttest"
)

// Strata of one or two validators once gave each site a fixed sample, in which its own block won for good.
func TestStratifiedDrawGivesEveryValidatorTheSameChance(t *testing.T) {
	const drawCount, sampleSize = 4000, 9
	for _, rosterSize := range []int{11, 13, 20} {
		v, counts := parttest.New(t, rosterSize), make([]int, rosterSize)
		for range drawCount {
			for _, slot := range v.Peers.DrawStratified(sampleSize) {
				counts[slot]++
			}
		}
		for slot, count := range counts {
			require.InEpsilon(t, drawCount*sampleSize/rosterSize, count, 0.08, "slot %d of %d", slot, rosterSize)
		}
	}
}
