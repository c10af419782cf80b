package client

import "time"

// throttle limits the sends to a node after its 429. The zero value allows every send.
type throttle struct {
	// resumeAt is the end of the delay that the 429 asked for, and window what the node held then.
	resumeAt time.Duration
	window   int
}

func (t throttle) allowsSend(unansweredCount int, now time.Duration) bool {
	return t.resumeAt == 0 || now >= t.resumeAt && unansweredCount < t.window+probeCount<<min((now-t.resumeAt)/heartbeatInterval, 16)
}
