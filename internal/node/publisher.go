package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
)

// publication is what clients may hear of after one engine step.
type publication struct {
	executed []chain.ExecutedBlock
	decided  []engine.Decision
	head     chainHead
	members  *roster.Roster
}

func newPublication(output *engine.Output, state *execution.State) publication {
	return publication{slices.Clone(output.Executed), slices.Clone(output.Decided), newChainHead(state), state.Roster}
}

// publisher makes decisions visible to clients.
type publisher struct {
	queue     *workQueue[publication]
	history   *store.History
	archives  *statesync.ArchiveRegistry
	published *publishedHead
	health    *healthMonitor
	server    *api.Server
	metrics   *metricSet
}

// run appends executed blocks to the history, and only then tells clients of them. So
// whatever a client has heard, it can look up.
func (p *publisher) run(ctx context.Context) error {
	for {
		publications := p.queue.waitForItems(ctx)
		if publications == nil {
			return nil
		}
		for _, next := range publications {
			if err := p.appendHistory(ctx, next.executed); err != nil {
				return err
			}
			p.archives.ApplyBlocks(next.executed, next.members)
			p.health.reportHead(next.head)
			p.published.advance(next.head)
			decisions := make([]api.Decision, len(next.decided))
			for i, decision := range next.decided {
				decisions[i] = api.Decision{Payment: decision.Payment, Use: decision.Use}
			}
			p.server.PublishDecisions(decisions)
			p.metrics.countExecuted(next.executed)
			p.metrics.countRejections(next.decided)
		}
	}
}

func (p *publisher) appendHistory(ctx context.Context, blocks []chain.ExecutedBlock) error {
	for _, block := range blocks {
		err := p.health.historyWrite.run(ctx, func() error { return p.history.Append(block) })
		if errors.Is(err, store.ErrOutcomesDiffer) {
			p.health.reportFork(fmt.Errorf("block %d: %w", block.Height, err))
			continue
		}
		if errors.Is(err, store.ErrForked) {
			err = &lineage.DivergenceError{Epoch: block.Epoch, Cause: err}
		}
		if err != nil {
			return fmt.Errorf("append block %d to the history: %w", block.Height, err)
		}
	}
	return nil
}
