package p2p

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGracePeriodIsShortOnlyWhileHandshakesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8
		table, stalled := newHandshakeTable(capacity), &stream{tcp: new(batchingConn)}
		stalled.tcp.hasReceived.Store(true)
		table.pending = []pendingHandshake{{stream: stalled, acceptedAt: time.Now().Add(-silentGrace)}}
		for index := range 100 * capacity {
			table.removeStream(nil, index%2 == 0)
		}
		require.Equal(t, -1, table.findEvictable(), "a burst of real peers keeps handshakeGrace")

		for range 100 * capacity {
			table.removeStream(nil, false)
		}
		table.removeStream(nil, true)
		require.Equal(t, 0, table.findEvictable())

		for range capacity {
			table.removeStream(nil, true)
		}
		require.Equal(t, -1, table.findEvictable())
	})
}
