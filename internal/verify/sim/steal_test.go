package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStolenSharesMatchTheReferenceMachinesAndChange(t *testing.T) {
	const machineCount, work = 2000, 5 * time.Second
	var shares []float64
	changeCount := 0
	for seed := range uint64(machineCount) {
		h := hypervisor{random: rand.New(rand.NewPCG(seed, 1))}
		stolenTime := h.drawStolenTime(0, work)
		shares = append(shares, float64(stolenTime)/float64(stolenTime+work))
		firstShare := h.stolenShare
		if h.drawStolenTime(time.Minute, time.Millisecond); h.stolenShare != firstShare {
			changeCount++
		}
	}
	slices.Sort(shares)
	for percentile, expected := range map[int]float64{50: 0.05, 95: 0.25, 99: 0.43} {
		require.InEpsilon(t, expected, shares[machineCount*percentile/100], 0.15, "percentile %d", percentile)
	}
	require.Greater(t, changeCount, machineCount*3/4)
}
