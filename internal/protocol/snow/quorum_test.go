package snow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVetoSharesWithEveryQuorumAMemberThatHasForgottenNothing(t *testing.T) {
	for _, theta := range []float64{0.55, 0.6, 0.8} {
		for size := MinRosterSizeWithSlack; size <= 3000; size++ {
			quorumSize, vetoSize := GetQuorumSize(theta, size), GetVetoSize(theta, size)
			require.Greater(t, quorumSize+vetoSize-size, max(1, size/10), "theta %g, size %d", theta, size)
			require.Contains(t, []int{quorumSize - 1, quorumSize}, vetoSize, "theta %g, size %d", theta, size)
		}
	}
}
