package statesync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/storage/history"
)

// At most parallelBatches batches wait in memory, each of up to importBatchSize blocks or importBatchTransfers
// transfers. That is 23 MB, and as much again in decoded form.
const (
	importBatchSize      = 16
	importBatchTransfers = 32768
	parallelBatches      = 8
)

// maxEarlyHeaders are about 29 KB, which arrive almost as soon as a single one.
const maxEarlyHeaders = 128

// batchStartInterval orders the first downloads, so that the lowest batches get the open streams and the others dial.
const batchStartInterval = 2 * time.Millisecond

// syncBlocks imports the blocks from head to target. It first fetches their headers, so that each
// batch can be checked, and imported, before the later ones have arrived.
func (s *Syncer) syncBlocks(ctx context.Context, replica Replica, peers survey, head Head, target uint64) error {
	s.progress.beginPhase(time.Now(), PhaseBlocks, 0)
	headers, err := s.fetchConfirmedHeaders(ctx, peers, head.Height+1, target)
	if err != nil {
		s.failedBlockDownloadCount++
		return err
	}
	if parent := headers[0].Parent; parent != head.BlockID {
		return fmt.Errorf("%w: at height %d, peers have block %s and this node has %s", ErrForked, head.Height, parent, head.BlockID)
	}
	return s.importBatches(ctx, replica, peers, splitBatches(headers))
}

// fetchConfirmedHeaders returns the headers from first to last, of which peers have confirmed the last. One of them
// sends a short range as its confirmation, which saves a round trip.
func (s *Syncer) fetchConfirmedHeaders(ctx context.Context, peers survey, first, last uint64) (headers []linkedHeader, err error) {
	holders, rotation := peers.orderSources(peers.listHolders(first, last), rand.Int())
	firstHeights := map[chain.ValidatorID]uint64{}
	if last-first < maxEarlyHeaders && !s.hasFailed {
		firstHeights[holders[rotation%len(holders)]] = first
	}
	// Like the survey, this waits for every peer only after a failure: the quorum may need this node in place of a silent one.
	if headers, err = s.client.compareHeaders(ctx, peers, last, firstHeights, s.hasFailed); err != nil || headers[0].Height == first {
		return headers, err
	}
	anchorID := headers[0].id
	err = downloadFromAny(ctx, s.client, holders, rotation, func(ctx context.Context, peer chain.ValidatorID) ([]linkedHeader, error) {
		return s.client.fetchHeaders(ctx, peer, first, last)
	}, func(_ chain.ValidatorID, reply []linkedHeader) error {
		if headers = reply; reply[len(reply)-1].id != anchorID {
			return fmt.Errorf("headers do not link to the confirmed block %s", anchorID)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("fetch headers %d to %d: %w", first, last, err)
	}
	return headers, nil
}

// splitBatches takes a header's UndecidedTransfers as the bound on its block's size, which no header states.
func splitBatches(headers []linkedHeader) (batches [][]linkedHeader) {
	var transferCount uint32
	for _, header := range headers {
		if transferCount += header.UndecidedTransfers; len(batches) == 0 || len(batches[len(batches)-1]) == importBatchSize || transferCount > importBatchTransfers {
			batches, transferCount = append(batches, nil), header.UndecidedTransfers
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], header)
	}
	return batches
}

// importBatches downloads parallelBatches batches at a time, and imports them in order.
func (s *Syncer) importBatches(ctx context.Context, replica Replica, peers survey, batches [][]linkedHeader) error {
	type result struct {
		blocks []*chain.Block
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()

	var downloads []chan result
	for index := range batches {
		for next := len(downloads); next < min(index+parallelBatches, len(batches)); next++ {
			download := make(chan result, 1)
			downloads = append(downloads, download)
			group.Go(func() {
				if index == 0 {
					clock.Sleep(ctx, time.Duration(next)*batchStartInterval)
				}
				headers := batches[next]
				holders, rotation := peers.orderSources(peers.listHolders(headers[0].Height, headers[len(headers)-1].Height), next)
				blocks, err := s.client.fetchBatch(ctx, holders, rotation, headers)
				download <- result{blocks, err}
			})
		}
		batch := <-downloads[index]
		if batch.err != nil {
			s.failedBlockDownloadCount++
			return fmt.Errorf("fetch blocks from height %d: %w", batches[index][0].Height, batch.err)
		}
		if err := replica.ImportBlocks(ctx, batch.blocks); err != nil {
			return fmt.Errorf("import blocks from height %d: %w", batch.blocks[0].Height, err)
		}
		s.failedBlockDownloadCount = 0
		s.progress.recordHeights(time.Now(), replica.GetHead().Height, 0)
	}
	return nil
}

// fetchBatch returns the block of each header. It first asks the holder at the index rotation.
func (c *Client) fetchBatch(ctx context.Context, holders []chain.ValidatorID, rotation int, headers []linkedHeader) (blocks []*chain.Block, err error) {
	for len(blocks) < len(headers) {
		request := rangeRequest{From: headers[len(blocks)].Height, To: headers[len(headers)-1].Height}
		err := downloadFromAny(ctx, c, holders, rotation, func(ctx context.Context, peer chain.ValidatorID) ([]chain.ExecutedBlock, error) {
			return c.fetchBlocks(ctx, peer, request)
		}, func(_ chain.ValidatorID, reply []chain.ExecutedBlock) error {
			for index, block := range reply {
				if expected := headers[len(blocks)+index]; block.ID != expected.id {
					return fmt.Errorf("got block %s at height %d, expected %s", block.ID, expected.Height, expected.id)
				}
			}
			for _, block := range reply {
				blocks = append(blocks, block.Block)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// fetchBlocks returns a prefix of the requested range that is not empty. The caller checks the IDs.
func (c *Client) fetchBlocks(ctx context.Context, peer chain.ValidatorID, request rangeRequest) ([]chain.ExecutedBlock, error) {
	reply, err := c.callBulk(ctx, peer, methodBlocks, request)
	if err != nil {
		return nil, err
	}
	blocks, err := history.DecodeBlocks(reply)
	if count := max(request.From, request.To) - min(request.From, request.To) + 1; err == nil && (len(blocks) == 0 || uint64(len(blocks)) > count) {
		err = fmt.Errorf("blocks reply has %d blocks, expected 1 to %d", len(blocks), count)
	}
	return blocks, err
}
