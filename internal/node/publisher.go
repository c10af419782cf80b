package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
)

// chainHead is a durable height with its block ID and execution digest.
type chainHead struct {
	statesync.Head
	digest chain.Hash
}

func newChainHead(state *execution.State) chainHead {
	return chainHead{statesync.Head{Height: state.Height, BlockID: state.BlockID, Epoch: state.Epoch}, state.GetDigest(state.Height)}
}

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

// runPublisher appends executed blocks to the history, and only then tells clients of them. So
// whatever a client has heard, it can look up.
func (d *driver) runPublisher(ctx context.Context) error {
	for {
		publications := d.publishQueue.waitForItems(ctx)
		if publications == nil {
			return nil
		}
		for _, next := range publications {
			if err := d.appendHistory(ctx, next.executed); err != nil {
				return err
			}
			d.archives.ApplyBlocks(next.executed, next.members)
			d.publishHead(next.head)
			d.published.advance(next.head)
			decisions := make([]api.Decision, len(next.decided))
			for i, decision := range next.decided {
				decisions[i] = api.Decision{Payment: decision.Payment, Use: decision.Use}
			}
			d.server.PublishDecisions(decisions)
			d.metrics.countExecuted(next.executed)
			d.metrics.countRejections(next.decided)
		}
	}
}

func (d *driver) appendHistory(ctx context.Context, blocks []chain.ExecutedBlock) error {
	for _, block := range blocks {
		err := d.historyWrite.run(ctx, func() error { return d.storage.History.Append(block) })
		if errors.Is(err, store.ErrOutcomesDiffer) {
			d.reportFork(fmt.Errorf("block %d: %w", block.Height, err))
			continue
		}
		if errors.Is(err, store.ErrForked) {
			err = fmt.Errorf("%w; %s", err, forkAdvice)
		}
		if err != nil {
			return fmt.Errorf("append block %d to the history: %w", block.Height, err)
		}
	}
	return nil
}

// publishedHead is the height up to which the history has every executed block. The ledger is
// ahead of it for a moment after each block, so a reader of both waits here in between.
type publishedHead struct {
	mutex sync.Mutex
	head  chainHead
	// advanced, if not nil, is closed by the next advance.
	advanced chan struct{}
}

func (p *publishedHead) advance(head chainHead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.head = head; p.advanced != nil {
		close(p.advanced)
		p.advanced = nil
	}
}

func (p *publishedHead) getHead() chainHead {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.head
}

func (p *publishedHead) waitForHeight(ctx context.Context, height uint64) error {
	for {
		p.mutex.Lock()
		if p.head.Height >= height {
			p.mutex.Unlock()
			return nil
		}
		if p.advanced == nil {
			p.advanced = make(chan struct{})
		}
		advanced := p.advanced
		p.mutex.Unlock()
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for height %d: %w", height, ctx.Err())
		case <-advanced:
		}
	}
}
