package replay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"rowena.example/snownet/client"
)

const (
	// maxRunningRechecks bounds one generator's goroutines and connections. Further rechecks are skipped.
	maxRunningRechecks = 4096
	lookupTimeout      = 5 * time.Second
)

// RecheckCounts counts the second answers of Options.Recheck: one for each look-up, and one for each resend.
type RecheckCounts struct {
	Equal     uint64 `json:"equal"`
	Different uint64 `json:"different"`
	// Unanswered counts those that were skipped, failed, were pruned, or outlasted the run.
	Unanswered uint64 `json:"unanswered"`
	// FirstDifference describes the first of Different.
	FirstDifference string `json:"first_difference,omitempty"`
}

func (c *RecheckCounts) add(other RecheckCounts) {
	c.Equal, c.Different, c.Unanswered = c.Equal+other.Equal, c.Different+other.Different, c.Unanswered+other.Unanswered
	if c.FirstDifference == "" {
		c.FirstDifference = other.FirstDifference
	}
}

// rechecker looks up a share of the answered transfers at a random node, sends them again, and compares the answers.
type rechecker struct {
	pool       *client.Pool
	httpClient *http.Client
	ctx        context.Context
	workers    sync.WaitGroup

	mutex        sync.Mutex
	share        float64
	endpoints    []client.Endpoint
	runningCount int
	// counts covers the time since the last takeCounts.
	counts RecheckCounts
}

func (r *rechecker) configure(share float64, endpoints []client.Endpoint) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.share, r.endpoints = share, endpoints
}

// observeAnswer may start a recheck. It does not block.
func (r *rechecker) observeAnswer(transfer client.Transfer, first client.Answer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.share == 0 || first.Err != nil || !first.IsFinal() || rand.Float64() >= r.share {
		return
	} else if r.runningCount == maxRunningRechecks {
		r.counts.Unanswered += 2
		return
	}
	r.runningCount++
	node := r.endpoints[rand.N(len(r.endpoints))]
	r.workers.Go(func() { r.runRecheck(transfer, first, node) })
}

func (r *rechecker) runRecheck(transfer client.Transfer, first client.Answer, node client.Endpoint) {
	lookupCtx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	found, err := client.New(node.URL).WithHTTPClient(r.httpClient).WithTracker(r.pool.GetTracker()).WithMinHeight(first.AcceptedHeight).GetTransfer(lookupCtx, first.ID)
	cancel()
	transfer.AgeMs = 0
	resent, _ := r.pool.SubmitAndWait(r.ctx, transfer) // After an error, resent is not final.

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningCount--
	r.counts.add(compareAnswers(first, client.Answer{Result: found, Node: node.Name, Err: err}))
	r.counts.add(compareAnswers(first, resent))
}

func compareAnswers(first, second client.Answer) RecheckCounts {
	switch {
	case second.Err != nil || !second.IsFinal():
		return RecheckCounts{Unanswered: 1}
	case second.Status == first.Status && second.Height == first.Height && second.Reason == first.Reason && second.WinnerID == first.WinnerID:
		return RecheckCounts{Equal: 1}
	}
	describe := func(answer client.Answer) string {
		return fmt.Sprintf("%s (reason %q, winner %q) at height %d on %s", answer.Status, answer.Reason, answer.WinnerID, answer.Height, answer.Node)
	}
	return RecheckCounts{Different: 1, FirstDifference: fmt.Sprintf("transfer %s was %s, and then %s", first.ID, describe(first), describe(second))}
}

func (r *rechecker) takeCounts() (counts RecheckCounts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts, r.counts = r.counts, RecheckCounts{}
	return counts
}
