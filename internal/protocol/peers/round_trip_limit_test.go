package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestOnlyMoreThanAFifthOfTheValidatorsCanRaiseTheRoundTripLimit(t *testing.T) {
	const peerCount, longRoundTrip = 9, 600 * time.Millisecond
	for distantCount, expected := range map[chain.ValidatorID]time.Duration{2: minRoundTripLimit, 3: longRoundTrip} {
		var limit roundTripLimit
		for peer := range chain.ValidatorID(peerCount) {
			if limit.clampRoundTrip(0, peer, time.Millisecond); peer < distantCount {
				limit.clampRoundTrip(0, peer, longRoundTrip)
			}
		}
		require.Equal(t, expected, limit.clampRoundTrip(time.Second, 0, longRoundTrip))
	}
}
