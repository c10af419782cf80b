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
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/storage/snapshot"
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

	// clientAccounts neither send nor receive. They must not be all accounts.
	clientAccounts accountset.Set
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
	writer := &chainWriter{target: target, genesis: genesis, state: execution.NewState(genesis, accounts)}
	for transferCount := int64(0); transferCount < options.TransferCount; {
		transfers, err := readBatch(input)
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		if _, err := writer.appendBlock(transfers); err != nil {
			return err
		}
		transferCount += int64(len(transfers))
	}
	return writer.finishChain()
}

// chainWriter does the sequential part of a validator's work.
type chainWriter struct {
	target  *store.Store
	genesis *chain.Genesis
	state   *execution.State
	// manifest, snapshot and commitment describe the state at the last snapshot height.
	manifest   snapshot.Manifest
	snapshot   []byte
	commitment chain.Hash
}

func (w *chainWriter) appendBlock(transfers []chain.Transfer) (*chain.Block, error) {
	height, validators := w.state.Height+1, w.genesis.Validators
	header := chain.Header{Proposer: validators[height%uint64(len(validators))].ID}
	if _, ok := w.genesis.Parameters.GetCommittedSnapshot(height); ok {
		header.SnapshotHash = w.commitment
	}
	block, result := w.state.Build(nil, header, nil, transfers)
	w.state.Commit(result)
	if w.genesis.Parameters.IsSnapshotHeight(height) {
		w.snapshot, w.commitment = w.state.Encode(), w.state.ComputeCommitment(block.Rules)
		w.manifest = snapshot.NewManifest(height, block.ID, w.snapshot)
	}
	return block, w.target.History.Append(result.ExecutedBlock)
}

func (w *chainWriter) finishChain() error {
	for w.manifest.Height != w.state.Height {
		if _, err := w.appendBlock(nil); err != nil {
			return err
		}
	}
	tail := make([]*chain.Block, w.genesis.Parameters.SnapshotDelay())
	for index := range tail {
		var err error
		if tail[index], err = w.appendBlock(nil); err != nil {
			return err
		}
	}
	return storeHead(w.target, w.manifest, w.snapshot, tail)
}

// storeHead stores what a node starts from: a snapshot, and the accepted blocks after it.
func storeHead(target *store.Store, manifest snapshot.Manifest, snapshot []byte, tail []*chain.Block) error {
	if err := target.SaveSnapshot(manifest, snapshot); err != nil {
		return err
	}
	return target.Log.CommitAccepted(tail, 0)
}
