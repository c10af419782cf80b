package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
)

func TestDatagramLimitFollowsLosses(t *testing.T) {
	const peer, fullSize, halfSize = 1, message.TransfersPerDatagram, message.TransfersPerDatagram / 2
	newPacket := func(size int) packet { return packet{to: peer, stamp: 9, entries: make([]*mempool.Entry, size)} }
	type event func(datagramLimits)
	losePacket := func(size int) event { return func(d datagramLimits) { d.noteTimeout(0, newPacket(size)) } }
	deliverPacket := func(at time.Duration, size int) event {
		return func(d datagramLimits) { d.noteDelivery(at, newPacket(size)) }
	}
	loseFull, deliverHalf := losePacket(fullSize), deliverPacket(0, halfSize)
	for name, test := range map[string]struct {
		events        []event
		expectedLimit int
	}{
		"one loss":                   {[]event{loseFull}, fullSize},
		"two losses":                 {[]event{loseFull, loseFull}, halfSize},
		"a lost window":              {[]event{loseFull, loseFull, loseFull, loseFull}, halfSize},
		"losses at the reduced size": {[]event{loseFull, loseFull, losePacket(halfSize), losePacket(halfSize)}, minSizeLimit},
		"small losses":               {[]event{losePacket(minSizeLimit), losePacket(minSizeLimit)}, fullSize},
		"a full datagram passes":     {[]event{loseFull, deliverPacket(0, fullSize), loseFull}, fullSize},
		"a smaller datagram passes":  {[]event{loseFull, deliverHalf, loseFull}, halfSize},
		"a late acknowledgement":     {[]event{loseFull, loseFull, func(d datagramLimits) { d.noteLateAck(9) }}, fullSize},
		"the peer returns":           {[]event{loseFull, loseFull, deliverHalf}, fullSize},
		"the retry fails":            {[]event{loseFull, loseFull, deliverHalf, loseFull, loseFull, deliverHalf}, halfSize},
		"the next retry":             {[]event{loseFull, loseFull, deliverHalf, loseFull, loseFull, deliverPacket(sizeRetryInterval, halfSize)}, fullSize},
	} {
		limits := datagramLimits{}
		for _, applyEvent := range test.events {
			applyEvent(limits)
		}
		require.Equal(t, test.expectedLimit, limits.getLimit(peer), name)
		require.Equal(t, fullSize, limits.getLimit(peer+1), name)
	}
}
