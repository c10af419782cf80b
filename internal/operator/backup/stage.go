package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// stageRequest precedes a stream of parts, each of them length(8) and data: the encoded state, the blocks
// of the new epoch, SegmentCount segments in ascending order, and the ID list of each of Spans. The blocks of a part descend.
type stageRequest struct {
	SourceName   string          `json:"source_name"`
	NeededBytes  int64           `json:"needed_bytes"`
	SegmentCount int             `json:"segment_count"`
	Spans        []ancestry.Span `json:"spans"`
	// CheckedHeights have proven outcomes.
	CheckedHeights []interval.Range `json:"checked_heights"`
}

var stageTask = host.InputTask[stageRequest, preload.Staged]{Name: "restore-stage", Run: func(ctx context.Context, local *host.Local, request stageRequest, input io.Reader) (preload.Staged, error) {
	config, err := local.ReadNodeConfig(request.SourceName)
	if err != nil {
		return preload.Staged{}, err
	}
	writer := &historyWriter{}
	if (history.StoreConfig{URLs: config.HistoryStores, IsDurable: config.DurableStore}).DropsSegments() {
		retentionBytes := cmp.Or(config.RetentionBytes, store.DefaultRetentionBytes)
		writer.tieringIntervalBytes = min(retentionBytes, store.DefaultRetentionBytes)
		request.NeededBytes = min(request.NeededBytes, request.NeededBytes/chain.TransferSize*history.TieredBytesPerTransfer+retentionBytes+writer.tieringIntervalBytes)
	}
	return preload.Stage(ctx, local, request.SourceName, request.NeededBytes, func(staged *store.Store, genesis *chain.Genesis) error {
		writer.History = staged.History
		if err := receiveChain(ctx, staged, writer, genesis, request, input); err != nil {
			return errors.Join(err, writer.tieringErr)
		}
		return nil
	})
}}

// historyWriter tiers a staged history while it grows, so that it needs no more disk than it does in a running node.
type historyWriter struct {
	*history.History
	// tieringIntervalBytes is the size of the blocks between two calls of tierHistory, or 0 if no segment can be dropped.
	tieringIntervalBytes, untieredBytes int64
	// tieringErr is why the last call of tierHistory left blocks on the disk. That matters only if the disk fills.
	tieringErr error
}

// appendPart stores the descending blocks in encoded, which follow those of the earlier calls.
func (w *historyWriter) appendPart(ctx context.Context, encoded []byte) error {
	_, blocks, err := decodeSegment(encoded)
	for _, block := range slices.Backward(blocks) {
		if err == nil {
			err = w.Append(block)
		}
	}
	if w.untieredBytes += int64(len(encoded)); err == nil && w.tieringIntervalBytes > 0 && w.untieredBytes >= w.tieringIntervalBytes {
		w.untieredBytes, w.tieringErr = 0, w.tierHistory(ctx)
	}
	return err
}

// tierHistory uploads, indexes and drops all that is due.
func (w *historyWriter) tierHistory(ctx context.Context) (err error) {
	for _, update := range []func(context.Context) (bool, error){w.UpdateStores, w.UpdateIndex, w.UpdateStores} {
		var updateErr error
		for hasMore := true; hasMore && updateErr == nil; {
			hasMore, updateErr = update(ctx)
		}
		err = cmp.Or(err, updateErr)
	}
	for _, status := range w.ListStoreStatuses() {
		if status.Err != nil {
			err = errors.Join(err, fmt.Errorf("the history store %s: %w", status.URL, status.Err))
		}
	}
	return err
}

// sendChain stages the backup's blocks, the descending blocks added, and the snapshot that those commit to.
func (c *contents) sendChain(ctx context.Context, network *apply.Executor, target host.Host, sourceName string, encodedState []byte, added []chain.ExecutedBlock) (preload.Staged, error) {
	// The index adds about a tenth to the blocks.
	request := stageRequest{SourceName: sourceName, NeededBytes: c.sumBlockBytes()*11/10 + int64(len(encodedState)), SegmentCount: len(c.Segments)}
	var keys []string
	for _, stored := range slices.Backward(c.Segments) {
		if keys = append(keys, stored.Key); !stored.IsUnchecked {
			request.CheckedHeights = interval.Merge(request.CheckedHeights, []interval.Range{stored.getHeights()})
		}
	}
	for firstHeight, key := range c.IDLists {
		keys, request.Spans = append(keys, key), append(request.Spans, c.ancestry.GetSpan(firstHeight))
	}
	reader, writer := io.Pipe()
	var sender sync.WaitGroup
	sender.Go(func() {
		err := errors.Join(writePart(writer, encodedState), writePart(writer, history.EncodeBlocks(added)))
		for index := 0; index < len(keys) && err == nil; index++ {
			var data []byte
			if data, err = c.bucket.Read(ctx, keys[index]); err == nil {
				err = cmp.Or(writePart(writer, data), context.Cause(ctx), network.CheckNotCanceled(ctx))
			}
		}
		writer.CloseWithError(err)
	})
	defer sender.Wait()
	staged, err := stageTask.Call(ctx, target, request, reader)
	return staged, errors.Join(err, reader.Close())
}

func writePart(output io.Writer, data []byte) error {
	_, err := io.Copy(output, io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint64(nil, uint64(len(data)))), bytes.NewReader(data)))
	return err
}

func readPart(input io.Reader) ([]byte, error) {
	var length int64
	if err := binary.Read(input, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length < 0 || length > snapshot.MaxBytes {
		return nil, fmt.Errorf("a part of the chain has %d bytes, expected at most %d", length, int64(snapshot.MaxBytes))
	}
	part := make([]byte, length)
	_, err := io.ReadFull(input, part)
	return part, err
}

// receiveChain stores what sendChain sends, which has checked the ancestry of each segment.
func receiveChain(ctx context.Context, staged *store.Store, writer *historyWriter, genesis *chain.Genesis, request stageRequest, input io.Reader) error {
	added, err := receiveHead(staged, genesis, input)
	for index := 0; index < request.SegmentCount && err == nil; index++ {
		var encoded []byte
		if encoded, err = readPart(input); err == nil {
			err = writer.appendPart(ctx, encoded)
		}
	}
	if err == nil {
		err = writer.appendPart(ctx, added)
	}
	if err != nil {
		return err
	}
	for _, span := range request.Spans {
		encoded, err := readPart(input)
		if err != nil {
			return err
		}
		ids, err := span.DecodeIDList(encoded)
		if err == nil {
			err = staged.History.StoreIDList(span, ids)
		}
		if err != nil {
			return err
		}
	}
	return staged.History.ConfirmOutcomes(request.CheckedHeights, nil)
}

// receiveHead stores the snapshot and the log, and returns the encoded blocks of the new epoch.
func receiveHead(staged *store.Store, genesis *chain.Genesis, input io.Reader) (added []byte, err error) {
	encodedState, err := readPart(input)
	if err != nil {
		return nil, err
	} else if added, err = readPart(input); err != nil {
		return nil, err
	}
	_, blocks, blocksErr := decodeSegment(added)
	state, stateErr := execution.DecodeState(genesis, encodedState)
	if err := errors.Join(blocksErr, stateErr); err != nil {
		return nil, err
	}
	tail := make([]*chain.Block, min(int(genesis.Parameters.SnapshotDelay()), len(blocks)))
	for offset := range tail {
		tail[len(tail)-1-offset] = blocks[offset].Block
	}
	return added, errors.Join(preload.StoreHead(staged, encodedState, tail), staged.History.SetAccumulator(state.Ancestry))
}
