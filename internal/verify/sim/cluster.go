// Package sim runs real engines on a simulated network, with simulated disks and clocks.
//
// Everything follows from one seed, so a failure replays exactly. A checker with a view of every
// disk tests the promises at each step. Signature checks and the bulk download of blocks and
// snapshots are modelled as delays, and processors are infinitely fast. A Cluster is not safe for
// concurrent use, but any number may run side by side.
package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
)

const (
	siteCount      = 3
	accountCount   = 64
	openingBalance = 1_000_000
)

// Cluster is a simulated network with its validators, clients and checker.
type Cluster struct {
	genesis  *chain.Genesis
	accounts chain.Accounts
	random   *rand.Rand

	now    time.Duration
	events eventQueue

	nodes     []*node
	nodesByID map[chain.ValidatorID]*node
	network   network
	clients   clients
	checker   checker
}

// NewCluster starts nodeCount validators, spread over three sites.
func NewCluster(seed uint64, nodeCount int, parameters chain.Parameters) (*Cluster, error) {
	c := &Cluster{
		random: rand.New(rand.NewPCG(seed, uint64(nodeCount))), nodesByID: map[chain.ValidatorID]*node{},
		accounts: make(chain.Accounts, accountCount*chain.AccountSize),
	}
	for index := range uint32(accountCount) {
		c.accounts.SetAccount(index, [32]byte{}, openingBalance)
	}
	var validators []chain.Validator
	for range nodeCount {
		validators = append(validators, c.createNode().getValidator())
	}
	var err error
	if c.genesis, err = chain.NewGenesis(parameters, c.accounts, validators); err != nil {
		return nil, err
	}
	c.checker = newChecker(c)
	for _, n := range c.nodes {
		c.schedule(c.drawDuration(0, 50*time.Millisecond), n.start)
	}
	c.repeat(clientCheckInterval, c.failOverTransfers)
	return c, nil
}

func (c *Cluster) createNode() *node {
	n := &node{cluster: c, name: fmt.Sprintf("n%d", len(c.nodes)), site: len(c.nodes) % siteCount}
	c.nodes = append(c.nodes, n)
	n.replaceKey()
	return n
}

// schedule runs action after delay.
func (c *Cluster) schedule(delay time.Duration, action func()) {
	c.events.push(c.now+delay, event{action: action})
}

// repeat runs action every interval, for good.
func (c *Cluster) repeat(interval time.Duration, action func()) {
	c.schedule(interval, func() {
		action()
		c.repeat(interval, action)
	})
}

// runFor advances the simulation by duration, or to the first violation.
func (c *Cluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.checker.violation == nil; {
		next, at, found := c.events.popUntil(end)
		if c.now = at; !found {
			return
		}
		if next.action != nil {
			next.action()
		} else {
			next.node.handleEvent(next)
		}
	}
}

// runUntil advances the simulation until checkCondition returns nil, and reports a stall after timeout.
func (c *Cluster) runUntil(timeout time.Duration, checkCondition func() error) {
	for deadline := c.now + timeout; c.checker.violation == nil; c.runFor(50 * time.Millisecond) {
		err := checkCondition()
		if err == nil {
			return
		}
		if c.now >= deadline {
			c.checker.fail("stall: after %s, %w", timeout, err)
		}
	}
}

func (c *Cluster) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.random.Int64N(int64(high-low)))
}

func (c *Cluster) drawChance(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

// drawNodes returns up to count different nodes that match, at random.
func (c *Cluster) drawNodes(count int, matches func(*node) bool) (drawn []*node) {
	for _, index := range c.random.Perm(len(c.nodes)) {
		if len(drawn) < count && matches(c.nodes[index]) {
			drawn = append(drawn, c.nodes[index])
		}
	}
	return drawn
}
