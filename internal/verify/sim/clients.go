package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	doubleSpendShare = 0.03
	zipfExponent     = 1.1
)

var errInvalidSignature = errors.New("the signature is invalid")

// request is one transfer from its client's side.
type request struct {
	chain.Transfer
	// rival is the other side of a double-spend.
	rival  *request
	sentAt time.Duration
	// holder got the transfer at lastSentAt, in the process holderEngine.
	holder       *node
	holderEngine *engine.Engine
	lastSentAt   time.Duration
	entryNodes   []*node
	resendCount  int
	isAnswered   bool
	latency      time.Duration
	// keyNumber is that of SenderKey. isNearKeyChange says that this key was not in force when the transfer was sent, or has been refused.
	keyNumber       int
	isNearKeyChange bool
}

type clients struct {
	// rate is in transfers a second. loadID tells a superseded load to stop.
	rate        float64
	loadID      int
	drawAccount func() uint32
	// openingKeys has the first key of each opened account that drawAccount has returned.
	openingKeys map[uint32]chain.PublicKey
	nextNonces  []uint64
	// usesReferences gives two in three payments a reference. The two payments of one nonce then differ in nothing else.
	usesReferences bool
	// repeatsOpenings makes half of the openings compete for their key with one that has another nonce.
	repeatsOpenings bool
	// changesAccounts is set by startAccountChanges.
	changesAccounts bool
	keyRefusalCount int
	// sharesPairs sends new transfers through pools, one in each site.
	sharesPairs bool
	pools       [siteCount]nodePair
	// requests is in the order of sending, and open has those that may lack an answer.
	requests, open []*request
	byPayment      map[chain.Payment]*request

	failover                      failoverState
	throttledCount, failoverCount int
}

func newClients(hasZipfAccounts bool, random *rand.Rand) clients {
	accountCount, drawAccount := fewAccountCount, func() uint32 { return random.Uint32N(fewAccountCount) }
	if hasZipfAccounts {
		zipf := rand.NewZipf(random, zipfExponent, 1, manyAccountCount-1)
		accountCount, drawAccount = manyAccountCount, func() uint32 { return uint32(zipf.Uint64()) }
	}
	return clients{drawAccount: drawAccount, nextNonces: make([]uint64, accountCount), byPayment: map[chain.Payment]*request{}}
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
	payment := c.clients.drawPayment(c.clients.drawAccount(), 1)
	if !c.drawChance(doubleSpendShare) {
		c.openRequest(payment)
		return
	}
	rival := payment
	switch reusesNonce := c.drawChance(0.5); {
	case reusesNonce && c.clients.usesReferences:
		rival.Reference++
	case reusesNonce:
		rival.Amount++
	default:
		payment.Amount = openingBalance * 2 / 3
		rival = c.clients.drawPayment(payment.From, payment.Amount)
	}
	first, second := c.openRequest(payment), c.openRequest(rival)
	first.rival, second.rival = second, first
}

func (c *clients) drawPayment(from uint32, amount uint64) chain.Payment {
	c.nextNonces[from]++
	payment := chain.Payment{From: from, To: c.drawAccount(), Amount: amount, Nonce: c.nextNonces[from] - 1}
	if payment.To != from {
		payment.PublicKey = c.openingKeys[payment.To]
	}
	if c.usesReferences {
		payment.Reference = uint64(len(c.requests) % 3)
	}
	return payment
}

func (c *Cluster) openRequest(payment chain.Payment) *request {
	r := c.createRequest(payment)
	c.submitRequest(r)
	return r
}

func (c *Cluster) createRequest(payment chain.Payment) *request {
	r := &request{Transfer: signPayment(payment, len(c.clients.requests)), sentAt: c.now}
	if c.clients.changesAccounts {
		c.chooseKey(r)
	}
	c.clients.requests, c.clients.open, c.clients.byPayment[payment] = append(c.clients.requests, r), append(c.clients.open, r), r
	return r
}

// admitSubmissions is the node's API. It reads the transfers that have arrived, for up to one time slice.
func (n *node) admitSubmissions() {
	c, m := n.cluster, n.machine
	if len(n.submissions) == 0 {
		return
	}
	m.chargeCost(messageCost, 1)
	batch := n.submissions[:min(len(n.submissions), submissionsPerTurn)]
	m.chargeCost(submissionCost, len(batch))
	for _, r := range batch {
		err := errInvalidSignature
		if n.release.acceptsSignature(&r.Transfer) {
			err = n.engine.Submit(n.readClock(), r.Transfer, max(0, n.machine.getTime()-r.sentAt))
		}
		switch {
		case errors.Is(err, engine.ErrNonceSettled): // The driver answers from its index.
			sentAt, height := m.getTime(), n.engine.GetState().Height
			m.runSerially(func() {
				c.checker.checkSettled(n, height, r.Payment)
				c.noteAnswer(n, r, sentAt)
			})
		case errors.Is(err, engine.ErrKeyReplaced):
			height, keyNumber := n.engine.GetState().Height, r.keyNumber
			m.runSerially(func() { c.noteKeyRefusal(n, height, r.Payment, keyNumber) })
		case err != nil:
			m.runSerially(func() { c.noteRefusal(n, r) })
		}
	}
	n.submissions = n.submissions[len(batch):]
	n.step()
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

// listRequests returns the requests that were sent from start to end, exclusive.
func (c *clients) listRequests(start, end time.Duration) []*request {
	findIndex := func(at time.Duration) int {
		index, _ := slices.BinarySearchFunc(c.requests, at, func(r *request, at time.Duration) int { return int(r.sentAt - at) })
		return index
	}
	return c.requests[findIndex(start):findIndex(end)]
}

// listLatencies returns the latencies of the answered conflict-free requests, those of the conflict
// groups whose members all have their answer, and the number of requests without an answer.
func listLatencies(requests []*request) (conflictFree, conflictGroups []time.Duration, pendingCount int) {
	for index, r := range requests {
		switch {
		case !r.isAnswered:
			pendingCount++
		case r.rival == nil:
			conflictFree = append(conflictFree, r.latency)
		case r.rival.isAnswered && index > 0 && requests[index-1] == r.rival:
			conflictGroups = append(conflictGroups, max(r.latency, r.rival.latency))
		}
	}
	return conflictFree, conflictGroups, pendingCount
}
