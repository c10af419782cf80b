package node

import (
	"context"
	"fmt"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/payments/execution"
)

// chainHead is a durable height with its block ID and execution digest.
type chainHead struct {
	statesync.Head
	digest chain.Hash
}

func newChainHead(state *execution.State) chainHead {
	return chainHead{statesync.Head{Height: state.Height, BlockID: state.BlockID, Epoch: state.Epoch}, state.GetDigest(state.Height)}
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
