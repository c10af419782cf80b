package client

import (
	"sync"
	"time"
)

// intake holds new submissions until the Pool's next step. It has a mutex of its own: while a backlog
// drains, thousands of answers queue for the Pool's, and a caller of Submit would wait behind them each time.
type intake struct {
	// timer asks for a step once there is a submission.
	timer *time.Timer

	mutex       sync.Mutex
	submissions []*submission
	// room is how many more fitted in PoolOptions.MaxOutstanding at the last takeSubmissions. It is 0 after Close.
	room int
}

// add reports whether there was room for entry.
func (in *intake) add(entry *submission, now time.Duration) bool {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if len(in.submissions) >= in.room {
		return false
	}
	if in.submissions = append(in.submissions, entry); len(in.submissions) == 1 {
		in.timer.Reset(writeInterval - now%writeInterval)
	}
	return true
}

// takeSubmissions queues the intake's submissions. Its caller holds the Pool's mutex.
func (p *Pool) takeSubmissions() {
	in := &p.intake
	in.mutex.Lock()
	submissions := in.submissions
	if in.submissions, in.room = nil, p.options.MaxOutstanding-p.stats.Outstanding-len(submissions); p.ctx.Err() != nil {
		in.room = 0
	}
	in.mutex.Unlock()
	for _, entry := range submissions {
		entry.preferred = p.nodes[entry.preferredName]
		p.addSubmission(entry)
	}
}
