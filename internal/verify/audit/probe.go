package audit

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// DefaultProbeRate is the number of probe transfers a second that the audit command sends.
	DefaultProbeRate = 2
	// MaxProbeRate bounds Options.ProbeRate.
	MaxProbeRate = 100

	// probeNonceOffset puts the probes' nonces far above those that other clients are using. They
	// count down from there, so that a client which reads next_nonce later starts above them.
	probeNonceOffset = 1 << 32
	// probeResendInterval is the time after which a probe without an answer also goes to another node.
	probeResendInterval = 250 * time.Millisecond
	// probeTimeout is the time after which a probe is recorded as pending. With MaxProbeRate it
	// bounds the number of probes in flight.
	probeTimeout = 2 * latencyLimit
)

// prober sends transfers of amount 0 from one account to itself. They move no money and have
// no conflict, and give P1, P3 and P4 evidence that is timed on the audit's own clock.
type prober struct {
	*auditor
	signer  *keys.Signer
	account uint32
}

func (a *auditor) newProber(ctx context.Context) (*prober, error) {
	seed, err := a.network.GetAccountSeed()
	if err != nil {
		return nil, err
	}
	account, err := a.network.GetProbeAccount(ctx)
	return &prober{a, keys.NewSigner(seed, a.genesis.Hash), account}, err
}

// sendProbes sends probes, open loop, until ctx ends.
func (p *prober) sendProbes(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	firstNonce, ok := p.chooseFirstNonce(ctx)
	interval := time.Duration(float64(time.Second) / p.options.ProbeRate)
	for index := uint64(0); ok; index++ {
		payment := chain.Payment{From: p.account, To: p.account, Nonce: firstNonce - index}
		group.Go(func() { p.sendProbe(ctx, index, payment) })
		ok = clock.Sleep(ctx, interval)
	}
}

// chooseFirstNonce waits for a node to serve the account. It returns false if ctx ends first, or if
// the account has too few nonces left. The random part keeps concurrent audits apart.
func (p *prober) chooseFirstNonce(ctx context.Context) (uint64, bool) {
	for {
		for _, node := range p.listServingNodes() {
			requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
			account, err := node.api.GetAccount(requestContext, p.account)
			cancel()
			if err == nil {
				return account.NextNonce + probeNonceOffset + rand.Uint64N(probeNonceOffset), account.NextNonce < math.MaxUint64-2*probeNonceOffset
			}
		}
		if !clock.Sleep(ctx, probeResendInterval) {
			return 0, false
		}
	}
}

// sendProbe submits one transfer to one more node at each probeResendInterval, and records the
// first final answer. A probe that is interrupted within latencyLimit is not recorded, and the
// Latency of a pending one is how long it waited.
func (p *prober) sendProbe(ctx context.Context, index uint64, payment chain.Payment) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	transfer := client.Transfer{Payment: client.Payment(payment), Signature: p.signer.Sign(payment).Signature}
	sent := time.Now()
	row := results.Row{
		Index: index, Status: results.Pending, ID: payment.FormatID(p.genesis.Hash), Payment: payment,
		SentUnixMilli: sent.UnixMilli(), Kind: results.KindFree,
	}
	var group sync.WaitGroup
	var isAnswered atomic.Bool
	attemptCounts := map[*auditedNode]int{}
	for range int(probeTimeout / probeResendInterval) {
		node := p.chooseProbeTarget(attemptCounts)
		if node == nil {
			break
		}
		attemptCounts[node]++
		group.Go(func() {
			result, err := node.api.Submit(ctx, transfer, probeTimeout)
			if err == nil && result.IsFinal() && !isAnswered.Swap(true) {
				row.Status, row.Height, row.Reason, row.Node = results.Status(result.Status), result.Height, result.Reason, node.Name
				row.Latency, row.AnsweredUnixMilli = time.Since(sent), time.Now().UnixMilli()
				cancel()
			}
		})
		if !clock.Sleep(ctx, probeResendInterval) {
			break
		}
	}
	group.Wait()
	if !isAnswered.Load() {
		row.Latency = time.Since(sent)
	}
	if isAnswered.Load() || row.Latency > latencyLimit {
		p.probes.appendValue(row)
	}
}

// chooseProbeTarget returns the node for a probe's next attempt, or nil if there is none. It prefers the
// nodes with the fewest attempts, since a status can be stale: a paused node's last one says that it
// serves, and a stall ends before the others report it. An answer from a node that does not serve
// is also evidence for P4.
func (p *prober) chooseProbeTarget(attemptCounts map[*auditedNode]int) (target *auditedNode) {
	nodes, targetCost := p.listNodes(), math.MaxInt
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, node := range nodes {
		// A node that probably cannot answer ranks behind the first retry at each of the others.
		cost, view := 2*attemptCounts[node], node.getView()
		switch health := view.status.Health; {
		case !view.isAnswering() || !client.IsServing(health) && health != client.HealthStalled && health != client.HealthLagging:
			cost += 3
		case !client.IsServing(health) && len(attemptCounts)%2 == 0:
			cost++ // Every other attempt, beginning with the first, prefers a serving node.
		}
		if cost < targetCost {
			target, targetCost = node, cost
		}
	}
	return target
}
