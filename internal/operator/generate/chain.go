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

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// DefaultBlockTransfers is what a block holds at 5,000 transfers and 10 blocks a second.
	DefaultBlockTransfers = 500
	// MaxTransferCount bounds a chain at about 1 TB.
	MaxTransferCount = 10_000_000_000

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
// covers them all, so that new nodes can sync at once. The log is written last.
//
// input is a transfer stream of openTransferStream, with the same options.
func WriteChain(ctx context.Context, target *store.Store, genesis *chain.Genesis, accounts chain.Accounts, input io.Reader, options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	if limit := genesis.Parameters.BlockTransfers; options.BlockTransfers > limit {
		return fmt.Errorf("%d transfers a block exceed the network's limit of %d", options.BlockTransfers, limit)
	}
	builder := preload.NewBuilder(genesis, execution.NewState(genesis, accounts))
	for transferCount := int64(0); transferCount < options.TransferCount; {
		transfers, err := readBatch(input)
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		block, err := builder.BuildBlock(chain.Header{}, nil, transfers)
		if err != nil {
			return err
		}
		if err := target.History.Append(block); err != nil {
			return err
		}
		transferCount += int64(len(transfers))
	}
	encodedState, tail, err := builder.FinishChain(target.History.Append)
	if err != nil {
		return err
	}
	return preload.StoreHead(target, encodedState, tail)
}
