package sim

import (
	"math/rand/v2"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/payments/verdict"
)

// release is the binary that a node runs.
type release struct {
	name string
	// pay replaces the ledger's rule from version 2 on, if it is not nil.
	pay func(*ledger.Overlay, chain.Payment) chain.Outcome
	// acceptsForgeries and rejectsSomeSignatures are the two kinds of a wrong signature check.
	acceptsForgeries, rejectsSomeSignatures bool
	// skipsAtRandom limits acceptsForgeries to three checks in four.
	skipsAtRandom bool
}

// A wrong rule applies to one nonce in faultPeriod, so the releases agree on some blocks.
const faultPeriod = 5

// faultyReleases differ from the correct release in outcomes, only in balances, or in signatures.
var faultyReleases = []*release{
	{name: "overdraft", pay: payWithOverdraft},
	{name: "wrong-receiver", pay: payToWrongAccount},
	{name: "refusing", pay: refuseSomePayments},
	{name: "no-signature-check", acceptsForgeries: true},
	{name: "strict-signature-check", rejectsSomeSignatures: true},
	{name: "overdraft-and-no-signature-check", pay: payWithOverdraft, acceptsForgeries: true},
}

var correctRelease = &release{name: "correct"}

var payCorrectly = ledger.DefaultRuleTable()[chain.Rules2].Pay

func payWithOverdraft(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
	accounts.MoveFunds(payment.From, payment.To, min(payment.Amount, accounts.GetBalance(payment.From)))
	return chain.Accepted
}

func payToWrongAccount(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
	if payment.Nonce%faultPeriod == 0 {
		payment.To ^= 1
	}
	return payCorrectly(accounts, payment)
}

func refuseSomePayments(accounts *ledger.Overlay, payment chain.Payment) chain.Outcome {
	if payment.Nonce%faultPeriod == 0 {
		return chain.InsufficientFunds
	}
	return payCorrectly(accounts, payment)
}

func (r *release) buildRuleTable() ledger.RuleTable {
	table := ledger.DefaultRuleTable()
	for version, rules := range table {
		if r.pay != nil && version >= chain.Rules2 {
			rules.Pay = r.pay
			table[version] = rules
		}
	}
	return table
}

func (n *node) getKey() verdict.Key {
	return verdict.DeriveKey(append([]byte(n.release.name), n.buildNumber))
}

func (n *node) newAuthority() *verdict.Authority {
	return &verdict.Authority{Key: n.getKey(), Binary: n.getKey().GetBuild(), Machine: uint64(n.machine.id), GenesisHash: n.cluster.genesis.Hash, PublicKeys: n.cluster.accounts}
}

// acceptsSignature is the node's signature check, with the faults that are not deterministic.
func (n *node) acceptsSignature(transfer *chain.Transfer) bool {
	if n.release.skipsAtRandom && isForged(transfer) {
		n.verifier.checkCount++
		return rand.NewPCG(uint64(n.disk.id), n.verifier.checkCount).Uint64()%4 != 0
	}
	return n.release.acceptsSignature(transfer)
}

// acceptsSignature is the release's signature check.
func (r *release) acceptsSignature(transfer *chain.Transfer) bool {
	if isForged(transfer) {
		return r.acceptsForgeries
	}
	return !r.rejectsSomeSignatures || transfer.Nonce%faultPeriod != 0
}

func (r *release) acceptsSignatures(transfers []chain.Transfer) bool {
	return !slices.ContainsFunc(transfers, func(transfer chain.Transfer) bool { return !r.acceptsSignature(&transfer) })
}

// switchRelease restarts the node on next. A stopped node stays stopped.
func (n *node) switchRelease(next *release) {
	n.cluster.noteFault("release "+next.name+" on", n)
	wasStarted := n.engine != nil
	n.crash()
	if n.release = next; next != correctRelease {
		n.cluster.checker.hasSeenFaultyRelease, n.hasRunFaultyRelease = true, true
	}
	if wasStarted {
		n.start()
	}
}

// sendForgery gives a node that accepts forgeries a transfer with an invalid signature. It takes the
// nonce of a valid transfer that is in flight or about to be sent, and sometimes its whole payment.
func (c *Cluster) sendForgery() {
	for _, n := range c.drawNodes(1, func(n *node) bool { return n.release.acceptsForgeries && n.isServing() }) {
		from := c.clients.drawAccount()
		payment := chain.Payment{From: from, To: c.clients.drawAccount(), Amount: 3, Nonce: c.clients.nextNonces[from]}
		if c.clients.rate > 0 && c.drawChance(0.5) {
			payment = c.openRequest(c.clients.drawPayment(from, 1)).Payment
		}
		n.scheduleTask(0, func() {
			_ = n.engine.Submit(n.readClock(), forgePayment(payment), 0) // Nobody waits for its answer.
			n.step()
		})
	}
}
