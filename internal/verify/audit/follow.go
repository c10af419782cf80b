package audit

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	// compareInterval is the time between two comparisons of the nodes' latest answers.
	compareInterval = 200 * time.Millisecond
	// A node is polled every minPollInterval, or less often to keep to pollRate polls a second in all.
	minPollInterval = 250 * time.Millisecond
	pollRate        = 200
	// retryRate reads a second are shared by the nodes that serve none, to catch each one's first.
	retryRate = 500
)

// followNetwork polls every node, sends probe transfers and extends the reference chain until
// Options.Stop is closed or ctx ends.
func (a *auditor) followNetwork(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if a.options.ProbeRate > 0 {
		prober, err := a.newProber(ctx)
		if err != nil {
			return err
		}
		group.Go(func() { prober.sendProbes(pollContext) })
	}
	a.followUnixMs = time.Now().UnixMilli()
	a.findings.reportProgress("following %d nodes", len(a.listNodes()))
	pollers := map[*auditedNode]context.CancelFunc{}
	for {
		nodes, err := a.refreshNodes()
		if err != nil {
			return err
		}
		for _, node := range nodes {
			if pollers[node] == nil {
				nodeContext, stopPoller := context.WithCancel(pollContext)
				pollers[node] = stopPoller
				group.Go(func() { a.pollNode(nodeContext, node) })
			}
		}
		for node, stopPoller := range pollers {
			if node.departed {
				stopPoller()
				delete(pollers, node)
			}
		}
		a.compareNodes(ctx)
		_, _ = a.network.ReadEvents() // This keeps the events that the log will drop. The last checks report an error.
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-a.options.Stop:
			return nil
		case <-time.After(compareInterval):
		}
	}
}

// pollNode polls one node until ctx ends.
func (a *auditor) pollNode(ctx context.Context, node *auditedNode) {
	for ctx.Err() == nil {
		interval := max(minPollInterval, time.Duration(len(*a.nodes.Load()))*time.Second/pollRate)
		interval = interval/2 + rand.N(interval) // The jitter spreads the nodes' polls over time.
		nextPoll := time.Now().Add(interval)
		a.pollStatus(ctx, node)
		if !a.pollAccount(ctx, node) {
			a.retryRead(ctx, node, nextPoll)
		}
		clock.Sleep(ctx, time.Until(nextPoll))
	}
}

// retryRead repeats a read until the node serves it, or until deadline.
func (a *auditor) retryRead(ctx context.Context, node *auditedNode, deadline time.Time) {
	a.retryingCount.Add(1)
	defer a.retryingCount.Add(-1)
	for time.Now().Before(deadline) && clock.Sleep(ctx, time.Duration(a.retryingCount.Load())*time.Second/retryRate) {
		if a.pollAccount(ctx, node) {
			return
		}
	}
}
