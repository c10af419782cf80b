package peers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/parttest"
)

// With a fifth of the peers slow, the 98th percentile of the round trip is theirs.
func TestSlowFifthOfThePeersBarelyLengthensTheTimeout(t *testing.T) {
	v := parttest.New(t, 20)
	for index := range 5000 {
		roundTrip := 50 * time.Millisecond
		if index%5 == 0 {
			roundTrip = 600 * time.Millisecond
		}
		v.Peers.NoteRoundTrip(roundTrip, false)
	}
	require.Less(t, v.Peers.GetAnswerTimeout(), 200*time.Millisecond)
}
