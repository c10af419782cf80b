package peers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/parttest"
)

func TestFirstPenaltyInARaceOutlastsTheNextHeight(t *testing.T) {
	const silent, late = 2, 3
	for proposerCount, isResponsive := range map[int]bool{1: true, 3: false} {
		v := parttest.New(t, 9)
		v.Parameters.Proposers = proposerCount
		v.Peers.NoteMissingAck(silent)
		v.Peers.NoteMissingAck(late)
		v.Peers.NoteAck(late, v.Now-v.Peers.GetAckTimeout(true), true)
		require.True(t, v.Peers.IsResponsive(late))
		v.Now += 400 * time.Millisecond
		require.Equal(t, isResponsive, v.Peers.IsResponsive(silent))
	}
}
