package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	// A client checks its validator every clientCheckInterval, and resends after clientSilence.
	clientCheckInterval, clientSilence = 100 * time.Millisecond, 250 * time.Millisecond
	doubleSpendShare                   = 0.03
)

// request is one transfer from its client's side.
type request struct {
	chain.Payment
	isConflict bool
	sentAt     time.Duration
	// holder has the transfer in the process holderEngine, and was last seen healthy at heardAt.
	holder       *node
	holderEngine *engine.Engine
	heardAt      time.Duration
	isAnswered   bool
	latency      time.Duration
}

type clients struct {
	// rate is in transfers a second. loadID tells a superseded load to stop.
	rate       float64
	loadID     int
	nextNonces [accountCount]uint64
	requests   []*request
	open       []*request
	byPayment  map[chain.Payment]*request
}

// setLoad sends transfers at random times from now on, a share of them double-spends.
func (c *Cluster) setLoad(rate float64) {
	c.clients.rate = rate
	c.clients.loadID++
	c.scheduleTransfer(c.clients.loadID)
}

func (c *Cluster) scheduleTransfer(loadID int) {
	if c.clients.rate == 0 {
		return
	}
	c.schedule(time.Duration(c.random.ExpFloat64()/c.clients.rate*float64(time.Second)), func() {
		if loadID == c.clients.loadID {
			c.sendTransfer()
			c.scheduleTransfer(loadID)
		}
	})
}

func (c *Cluster) sendTransfer() {
	payment := c.drawPayment(c.random.Uint32N(accountCount), 1)
	if !c.drawChance(doubleSpendShare) {
		c.openRequest(payment, false)
		return
	}
	rival := payment
	if c.drawChance(0.5) {
		rival.Amount++
	} else {
		payment.Amount = openingBalance * 2 / 3
		rival = c.drawPayment(payment.From, payment.Amount)
	}
	c.openRequest(payment, true)
	c.openRequest(rival, true)
}

func (c *Cluster) drawPayment(from uint32, amount uint64) chain.Payment {
	c.clients.nextNonces[from]++
	return chain.Payment{From: from, To: c.random.Uint32N(accountCount), Amount: amount, Nonce: c.clients.nextNonces[from] - 1}
}

func (c *Cluster) openRequest(payment chain.Payment, isConflict bool) {
	r := &request{Payment: payment, isConflict: isConflict, sentAt: c.now, heardAt: c.now}
	if c.clients.byPayment == nil {
		c.clients.byPayment = map[chain.Payment]*request{}
	}
	c.clients.requests, c.clients.open, c.clients.byPayment[payment] = append(c.clients.requests, r), append(c.clients.open, r), r
	// The client does not know yet that a validator has just been paused.
	c.submitRequest(r, func(n *node) bool {
		return n.engine != nil && n.status.Health == engine.Serving && c.now-n.statusAt < clientCheckInterval+clientSilence
	})
}

// submitRequest gives r to a random node for which isUsable holds, if a few draws find one.
func (c *Cluster) submitRequest(r *request, isUsable func(*node) bool) {
	const maxDraws = 16
	for range maxDraws {
		n := c.nodes[c.random.IntN(len(c.nodes))]
		if !isUsable(n) {
			continue
		}
		r.holder, r.holderEngine, r.heardAt = n, n.engine, c.now
		n.scheduleInput(0, func() {
			switch err := n.engine.Submit(n.readClock(), chain.Transfer{Payment: r.Payment}); {
			case errors.Is(err, engine.ErrNonceSettled):
				c.closeRequest(r) // The driver answers from its index.
			case err != nil:
				r.holder = nil
			}
		})
		return
	}
}

func (c *Cluster) answerTransfer(decision engine.Decision) {
	c.closeRequest(c.clients.byPayment[decision.Payment])
}

func (c *Cluster) closeRequest(r *request) {
	if !r.isAnswered {
		r.isAnswered, r.latency = true, c.now-r.sentAt
	}
}

func (n *node) isServing() bool { return n.isRunning() && n.status.Health == engine.Serving }

func (c *Cluster) failOverTransfers() {
	c.clients.open = slices.DeleteFunc(c.clients.open, func(r *request) bool { return r.isAnswered })
	for _, r := range c.clients.open {
		switch isHeld := r.holder != nil && r.holder.engine == r.holderEngine; {
		case isHeld && r.holder.isServing():
			r.heardAt = c.now
		case !isHeld || !r.holder.paused || c.now-r.heardAt >= clientSilence:
			c.submitRequest(r, (*node).isServing)
		}
	}
}

// findOpenRequest describes a transfer sent before sentBefore that has no answer, if there is one.
func (c *Cluster) findOpenRequest(sentBefore time.Duration) error {
	for _, r := range c.clients.open {
		if !r.isAnswered && r.sentAt < sentBefore {
			return fmt.Errorf("transfer %+v, sent at %s, has no answer", r.Payment, r.sentAt.Round(time.Millisecond))
		}
	}
	return nil
}

// finishLoad stops the load and waits for every answer.
func (c *Cluster) finishLoad(timeout time.Duration) {
	c.setLoad(0)
	c.runUntil(timeout, func() error { return c.findOpenRequest(c.now + 1) })
}

// listLatencies returns, sorted, the latencies of the answered transfers of one kind sent since a time.
func (c *Cluster) listLatencies(since time.Duration, isConflict bool) (latencies []time.Duration) {
	for _, r := range c.clients.requests {
		if r.isAnswered && r.sentAt >= since && r.isConflict == isConflict {
			latencies = append(latencies, r.latency)
		}
	}
	slices.Sort(latencies)
	return latencies
}
