package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
)

const (
	accountChangeInterval = 150 * time.Millisecond
	// openedAccountLimit is low enough for a run to reach it.
	openedAccountLimit = 12
	// Only the first rotatingAccountCount accounts and the opened ones replace their keys.
	rotatingAccountCount = 8
)

func configureAccounts(config *clusterConfig, random *rand.Rand, options SeedOptions) {
	configureChaos(config, random, options)
	if config.parameters.OpenedAccounts = openedAccountLimit; random.IntN(2) == 0 {
		config.parameters.SignatureBudget = lowSignatureBudget
	}
}

// runAccounts is runChaos while clients open accounts, replace keys, and sign with both the old and the new ones.
func runAccounts(cluster *Cluster, options SeedOptions) {
	cluster.clients.repeatsOpenings = true
	cluster.startAccountChanges()
	runChaos(cluster, options)
}

// startAccountChanges adds account changes to every later load, and sends half of that from and to the accounts that have them.
func (c *Cluster) startAccountChanges() {
	drawAny := c.clients.drawAccount
	c.clients.openingKeys = map[uint32]chain.PublicKey{}
	c.clients.changesAccounts, c.clients.drawAccount = true, func() uint32 {
		if c.drawChance(0.5) {
			return drawAny()
		}
		return c.drawRotatingAccount()
	}
	c.repeat(accountChangeInterval, func() {
		if c.clients.rate > 0 {
			c.sendAccountChange()
		}
	})
}

func (c *Cluster) drawRotatingAccount() uint32 {
	count := len(c.checker.reference.balances)
	c.clients.nextNonces = append(c.clients.nextNonces, make([]uint64, count-len(c.clients.nextNonces))...)
	index := c.random.IntN(rotatingAccountCount + count - c.genesis.AccountCount)
	if index >= rotatingAccountCount {
		index += c.genesis.AccountCount - rotatingAccountCount
		c.clients.openingKeys[uint32(index)] = c.checker.reference.keys[uint32(index)][0].key
	}
	return uint32(index)
}

func (c *Cluster) sendAccountChange() {
	var key [chain.PublicKeySize]byte
	binary.BigEndian.PutUint64(key[:], uint64(len(c.clients.requests)+1))
	change := c.clients.drawPayment(c.drawRotatingAccount(), 0)
	change.To, change.PublicKey = change.From, chain.NewPublicKey(key)
	switch keys := c.checker.reference.keys[change.From]; {
	case c.drawChance(0.4):
		change.To, change.Amount = chain.NewAccount, []uint64{0, 1000, 1000, 2 * openingBalance}[c.random.IntN(4)]
		if c.clients.repeatsOpenings && change.Nonce%2 == 0 {
			c.openRequest(change)
			change.Nonce = c.clients.drawPayment(change.From, 0).Nonce
		}
	case len(keys) > 0 && c.drawChance(0.2):
		change.PublicKey = keys[c.random.IntN(len(keys))].key
	}
	c.openRequest(change)
}

// chooseKey signs r with one of its sender's last two keys, which may be replaced or not yet in force.
func (c *Cluster) chooseKey(r *request) {
	reference := &c.checker.reference
	r.keyNumber = len(reference.listKeys(r.From)) - 1
	if r.keyNumber > 0 && c.drawChance(0.5) {
		r.keyNumber--
	}
	r.SenderKey = reference.listKeys(r.From)[r.keyNumber].key
	r.isNearKeyChange = r.keyNumber != reference.findKeyInForce(r.From, c.checker.acknowledgedHeight+1)
}

// noteKeyRefusal takes the claim of n, at height, that payment can no longer be executed with the keys up to keyNumber.
// A client that has signed with one of those signs it again.
func (c *Cluster) noteKeyRefusal(n *node, height uint64, payment chain.Payment, keyNumber int) {
	reference := &c.checker.reference
	if use, isUsed := reference.uses[payment.NonceKey()]; isUsed && use.Height <= height {
		c.checker.fail("wrong answer: at height %d, %s refused the key of %+v, whose nonce block %d had used", height, n.name, payment, use.Height)
	} else if reference.findKeyInForce(payment.From, height+1) <= keyNumber {
		c.checker.fail("wrong answer: at height %d, %s refused key %d of %+v, which the next block can hold", height, n.name, keyNumber, payment)
	}
	c.clients.keyRefusalCount++
	if r := c.clients.byPayment[payment]; r != nil && !r.isAnswered && r.keyNumber <= keyNumber {
		r.keyNumber, r.isNearKeyChange = len(reference.listKeys(r.From))-1, true
		r.SenderKey = reference.listKeys(r.From)[r.keyNumber].key
		if r.releaseHolder(); c.drawChance(0.5) {
			c.submitRequest(r)
		}
	}
}
