package generate

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
)

const (
	lengthSize   = 4
	maxBatchSize = 4 + chain.MaxBlockTransfers*chain.MaxTransferSize
)

// openTransferStream signs a chain's transfers on this machine, so that the host which stores the
// chain gets no account key. The stream has length(4) and chain.AppendTransfers for each block.
// closeStream ends the signing.
func openTransferStream(ctx context.Context, genesis *chain.Genesis, signer *keys.Signer, options Options) (stream io.Reader, closeStream func()) {
	reader, writer := io.Pipe()
	group, ctx := errgroup.WithContext(ctx)
	// Each element delivers one block's transfers. The capacity bounds the signing goroutines.
	batches := make(chan chan []chain.Transfer, 2*runtime.GOMAXPROCS(0))
	group.Go(func() error {
		defer close(batches)
		return signBatches(ctx, group, batches, signer, genesis.AccountCount, options)
	})
	group.Go(func() error {
		var transferCount int64
		buffer := make([]byte, lengthSize)
		for batch := range batches {
			transfers := <-batch
			buffer = chain.AppendTransfers(buffer[:lengthSize], transfers)
			binary.BigEndian.PutUint32(buffer, uint32(len(buffer)-lengthSize))
			if _, err := writer.Write(buffer); err != nil {
				return err
			}
			if transferCount += int64(len(transfers)); options.ReportProgress != nil {
				options.ReportProgress(transferCount)
			}
		}
		return writer.CloseWithError(context.Cause(ctx))
	})
	return reader, func() {
		_ = reader.Close()
		_ = group.Wait() // The stream's reader has seen any error that matters.
	}
}

// readBatch reads the transfers of one block.
func readBatch(stream io.Reader) ([]chain.Transfer, error) {
	var length uint32
	if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
		return nil, fmt.Errorf("read the signed transfers: %w", err)
	}
	if length > maxBatchSize {
		return nil, fmt.Errorf("a batch of transfers has %d bytes, expected at most %d", length, maxBatchSize)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(stream, encoded); err != nil {
		return nil, fmt.Errorf("read the signed transfers: %w", err)
	}
	reader := wire.NewReader(encoded)
	transfers := chain.ReadTransfers(&reader)
	return transfers, reader.Finish()
}

// signBatches draws the payments in order, and signs each block's on a goroutine of group.
func signBatches(ctx context.Context, group *errgroup.Group, batches chan<- chan []chain.Transfer, signer *keys.Signer, accountCount int, options Options) error {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	accounts := slices.AppendSeq(make([]uint32, 0, accountCount), accountset.NewPrefix(accountCount).Subtract(options.excludedAccounts).All())
	zipf := rand.NewZipf(random, zipfExponent, 1, uint64(len(accounts)-1))
	nextNonces := make([]uint64, accountCount)
	for remaining := options.TransferCount; remaining > 0; remaining -= int64(options.BlockTransfers) {
		transfers := make([]chain.Transfer, min(remaining, int64(options.BlockTransfers)))
		for index := range transfers {
			from := accounts[zipf.Uint64()]
			transfers[index].Payment = chain.Payment{From: from, To: accounts[zipf.Uint64()], Amount: 1 + random.Uint64N(maxAmount), Nonce: nextNonces[from]}
			nextNonces[from]++
		}
		signed := make(chan []chain.Transfer, 1)
		select {
		case batches <- signed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		group.Go(func() error {
			signer.SignAll(transfers)
			signed <- transfers
			return nil
		})
	}
	return context.Cause(ctx)
}
