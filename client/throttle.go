package client

import "time"

const (
	// After the delay of a 429, a node gets as many transfers as it held then, plus probeCount. The
	// second term doubles every heartbeatInterval, which exceeds a round trip, until the next 429.
	probeCount = 4
	// Old transfers can wait. So they get 1/backlogDecreaseDivisor less than the node held, and a slower rise.
	backlogDecreaseDivisor = 4
	backlogProbeInterval   = 250 * time.Millisecond
)

// throttle limits the sends to a node after its 429. The zero value allows every send.
type throttle struct {
	// resumeAt is the end of the delay that the 429 asked for. The node may then hold window transfers, and probes that
	// double in each probeInterval.
	resumeAt      time.Duration
	window        int
	probeInterval time.Duration
}

func (t throttle) allowsSend(unansweredCount int, now time.Duration) bool {
	return t.resumeAt == 0 || now >= t.resumeAt && unansweredCount < t.window+probeCount<<min((now-t.resumeAt)/t.probeInterval, 16)
}
