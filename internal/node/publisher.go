package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
)

// publication is what clients may hear of after one engine step.
type publication struct {
	executed []chain.ExecutedBlock
	decided  []engine.Decision
	refused  []engine.Refusal
	head     chainHead
	ancestry *ancestry.Accumulator
	view     statesync.ChainView
	queuedAt time.Time
}

func newPublication(output *engine.Output, state *execution.State) publication {
	return publication{slices.Clone(output.Executed), slices.Clone(output.Decided), slices.Clone(output.Refused), newChainHead(state), state.Ancestry, newChainView(state), time.Now()}
}

// publisher makes decisions visible to clients.
type publisher struct {
	queue            *workQueue[publication]
	history          *history.History
	publishChainView func(statesync.ChainView)
	published        *publishedHead
	health           *healthMonitor
	server           *api.Server
	metrics          *metricSet
	noteEvictions    func([]chain.RosterChange)
	recordDigest     func(chain.ExecutedBlock)
	// refreshHealth replaces the health verdict at once.
	refreshHealth func()
}

// run appends executed blocks to the history, and only then tells clients of them. So
// whatever a client has heard, it can look up.
func (p *publisher) run(ctx context.Context) error {
	for {
		publications := p.queue.waitForItems(ctx)
		if publications == nil {
			return nil
		}
		var blocks []chain.ExecutedBlock
		for _, next := range publications {
			blocks = append(blocks, next.executed...)
		}
		for _, block := range blocks {
			p.noteEvictions(block.Changes)
		}
		p.health.unpublishedSince.Store(&publications[0].queuedAt)
		err := p.appendHistory(ctx, blocks)
		p.health.unpublishedSince.Store(nil)
		if err != nil {
			return err
		}
		for _, next := range publications {
			p.history.AdvanceAccumulator(next.ancestry)
			p.publishChainView(next.view)
			p.health.reportHead(next.head)
			p.published.advance(next.head)
			// The blocks that end a stall precede the next periodic verdict. Clients would resend their unconfirmed answers.
			if report := p.health.getReport(); len(next.decided) > 0 && report.servesReads && !report.isConfirmed() {
				p.refreshHealth()
			}
			decisions := make([]api.Decision, len(next.decided))
			for i, decision := range next.decided {
				decisions[i] = api.Decision{Payment: decision.Payment, Use: decision.Use}
			}
			p.server.PublishDecisions(decisions)
			for _, refusal := range next.refused {
				p.server.PublishKeyRefusal(refusal.Payment, refusal.KeyNumber)
			}
			p.metrics.countExecuted(next.executed)
			p.metrics.countRejections(next.decided)
		}
		for _, block := range blocks {
			p.recordDigest(block)
		}
	}
}

func (p *publisher) appendHistory(ctx context.Context, blocks []chain.ExecutedBlock) error {
	for count := 0; len(blocks) > 0; blocks = blocks[count:] {
		block := blocks[0]
		err := p.health.historyWrite.run(ctx, func() (err error) {
			count, err = p.history.AppendPrefix(blocks)
			return err
		})
		if errors.Is(err, storage.ErrOutcomesDiffer) {
			p.health.reportFork(fmt.Errorf("block %d: %w", block.Height, err))
			continue
		}
		if errors.Is(err, storage.ErrForked) {
			err = &lineage.DivergenceError{Epoch: block.Epoch, Cause: err}
		}
		if err != nil {
			return fmt.Errorf("append block %d to the history: %w", block.Height, err)
		}
	}
	return nil
}
