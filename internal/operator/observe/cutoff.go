package observe

import (
	"cmp"
	"sync"
	"time"
)

// answerCutoff decides when a collection of statuses stops waiting for silent hosts.
//
// On a large network this machine needs a while to connect to all hosts, so a fixed timeout is either
// too short for them or too long for a dead one. The wait therefore ends once the timeout has passed
// and the answers have stopped arriving. Hosts that timed out last time get only the latter.
// Times are measured from the start of the collection.
type answerCutoff struct {
	limits StatusLimits
	// setDeadline receives each new deadline. There is none before the first answer.
	setDeadline func(time.Duration)

	mutex sync.Mutex
	// awaited holds the hosts that get the full timeout, and connected those of them with a connection.
	awaited, connected map[string]bool
	lastAnswerAt       time.Duration
}

func (c *answerCutoff) recordConnection(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.awaited[address] {
		c.connected[address] = true
		c.updateDeadline()
	}
}

// recordResult notes that the call to address has returned err.
func (c *answerCutoff) recordResult(now time.Duration, address string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.awaited, address)
	delete(c.connected, address)
	if err == nil {
		c.lastAnswerAt = max(c.lastAnswerAt, now)
	}
	c.updateDeadline()
}

func (c *answerCutoff) updateDeadline() {
	quietAt := c.lastAnswerAt + c.limits.HostTimeout/4
	switch {
	case c.lastAnswerAt == 0:
	case len(c.connected) > 0:
		c.setDeadline(max(quietAt, c.limits.HostTimeout))
	case len(c.awaited) > 0:
		c.setDeadline(max(quietAt, cmp.Or(c.limits.connectTimeout, c.limits.HostTimeout)))
	default:
		c.setDeadline(quietAt)
	}
}
