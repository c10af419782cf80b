// Package generate builds a long chain without running a network: real signed transfers, executed,
// with the digests and snapshot hashes that validators expect.
//
// Senders and receivers are Zipf(1.1) by account index, and each account uses consecutive nonces.
// The same genesis and Options always give the same blocks.
package generate

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// DefaultBlockTransfers is what a block holds at 5,000 transfers and 10 blocks a second.
	DefaultBlockTransfers = 500
	// MaxTransferCount bounds a chain at about 1 TB.
	MaxTransferCount = 10_000_000_000

	// pipelineDepth blocks wait between two threads, so that a snapshot or a sync stalls no other.
	pipelineDepth = 64

	zipfExponent = 1.1
	maxAmount    = 100
)

// Options describe a chain.
type Options struct {
	TransferCount  int64  `json:"transfer_count"`
	BlockTransfers int    `json:"block_transfers"`
	Seed           uint64 `json:"seed"`
	// ReportProgress, if set, receives the number of transfers signed so far after each block.
	ReportProgress func(transferCount int64) `json:"-"`

	// CustomerAccounts neither send nor receive. excludedAccounts adds the client accounts, and must not be all accounts.
	CustomerAccounts accountset.Set `json:"-"`
	excludedAccounts accountset.Set
}

// Validate checks the limits of o.
func (o Options) Validate() error {
	if o.TransferCount < 1 || o.TransferCount > MaxTransferCount {
		return fmt.Errorf("transfer count %d must be 1 to %d", o.TransferCount, int64(MaxTransferCount))
	}
	if o.BlockTransfers < 1 || o.BlockTransfers > chain.MaxBlockTransfers {
		return fmt.Errorf("%d transfers a block must be 1 to %d", o.BlockTransfers, chain.MaxBlockTransfers)
	}
	return nil
}

// WriteChain fills an empty archive Store with all history, the last snapshot, and a log of the
// blocks after it. Empty blocks follow the transfers until a block has committed to a snapshot that
// covers them all, so that new nodes can sync at once. It indexes and tiers the history meanwhile. The log is written last.
//
// input is a transfer stream of openTransferStream, with the same options.
func WriteChain(ctx context.Context, target *store.Store, genesis *chain.Genesis, accounts chain.Accounts, input io.Reader, options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	if limit := genesis.Parameters.BlockTransfers; options.BlockTransfers > limit {
		return fmt.Errorf("%d transfers a block exceed the network's limit of %d", options.BlockTransfers, limit)
	}
	builder, stored := preload.NewBuilder(genesis, execution.NewState(genesis, accounts)), target.History
	if err := stored.SetAccumulator(builder.GetState().Ancestry); err != nil {
		return err
	}
	// Decoding, execution, writing, indexing and uploading each take a thread.
	group, ctx := errgroup.WithContext(ctx)
	batches, blocks := make(chan []chain.Transfer, pipelineDepth), make(chan builtBlock, pipelineDepth)
	isWritten, isIndexed := make(chan struct{}), make(chan struct{})
	var encodedState []byte
	var tail []*chain.Block
	group.Go(func() error {
		defer close(batches)
		return readBatches(ctx, input, options.TransferCount, batches)
	})
	group.Go(func() (err error) {
		defer close(blocks)
		encodedState, tail, err = buildBlocks(ctx, builder, batches, blocks)
		return err
	})
	group.Go(func() error {
		defer close(isWritten)
		return appendBlocks(ctx, stored, blocks)
	})
	group.Go(func() error {
		defer close(isIndexed)
		return repeatUpdate(ctx, isWritten, stored.UpdateIndex)
	})
	group.Go(func() error {
		return repeatUpdate(ctx, isIndexed, func(ctx context.Context) (bool, error) { return updateStores(ctx, stored) })
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return preload.StoreHead(target, encodedState, tail)
}

// builtBlock is a block, and the ancestry of which it is the head.
type builtBlock struct {
	chain.ExecutedBlock
	ancestry *ancestry.Accumulator
}

func sendItem[T any](ctx context.Context, items chan<- T, item T) error {
	select {
	case items <- item:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func readBatches(ctx context.Context, input io.Reader, transferCount int64, batches chan<- []chain.Transfer) error {
	for transferCount > 0 {
		transfers, err := readBatch(input)
		if err = cmp.Or(context.Cause(ctx), err); err == nil {
			err = sendItem(ctx, batches, transfers)
		}
		if transferCount -= int64(len(transfers)); err != nil {
			return err
		}
	}
	return nil
}

// buildBlocks returns the results of Builder.FinishChain.
func buildBlocks(ctx context.Context, builder *preload.Builder, batches <-chan []chain.Transfer, blocks chan<- builtBlock) ([]byte, []*chain.Block, error) {
	sendBlock := func(block chain.ExecutedBlock) error {
		return sendItem(ctx, blocks, builtBlock{block, builder.GetState().Ancestry})
	}
	for transfers := range batches {
		block, err := builder.BuildBlock(chain.Header{}, nil, transfers)
		if err == nil {
			err = sendBlock(block)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return builder.FinishChain(sendBlock)
}

func appendBlocks(ctx context.Context, stored *history.History, blocks <-chan builtBlock) error {
	for block := range blocks {
		if err := cmp.Or(waitForUploads(ctx, stored), stored.Append(block.ExecutedBlock)); err != nil {
			return err
		}
		stored.AdvanceAccumulator(block.ancestry)
	}
	return nil
}
