package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// stageRequest precedes a stream of parts, each of them length(8) and data: the encoded state, the blocks
// of the new epoch, SegmentCount segments, and the ID list of each of Spans. All blocks descend.
type stageRequest struct {
	SourceName   string          `json:"source_name"`
	NeededBytes  int64           `json:"needed_bytes"`
	SegmentCount int             `json:"segment_count"`
	Spans        []ancestry.Span `json:"spans"`
	// CheckedHeights have proven outcomes.
	CheckedHeights []interval.Range `json:"checked_heights"`
}

var stageTask = host.InputTask[stageRequest, preload.Staged]{Name: "restore-stage", Run: func(ctx context.Context, local *host.Local, request stageRequest, input io.Reader) (preload.Staged, error) {
	return preload.Stage(ctx, local, request.SourceName, request.NeededBytes, func(staged *store.Store, genesis *chain.Genesis) error {
		return receiveChain(staged, genesis, request, input)
	})
}}

// sendChain stages the backup's blocks, the descending blocks added, and the snapshot that those commit to.
func (c *contents) sendChain(ctx context.Context, target host.Host, sourceName string, encodedState []byte, added []chain.ExecutedBlock) (preload.Staged, error) {
	// The index adds about a tenth to the blocks.
	request := stageRequest{SourceName: sourceName, NeededBytes: c.sumBlockBytes()*11/10 + int64(len(encodedState)), SegmentCount: len(c.Segments)}
	var keys []string
	for _, stored := range c.Segments {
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
				err = cmp.Or(writePart(writer, data), context.Cause(ctx))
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
func receiveChain(staged *store.Store, genesis *chain.Genesis, request stageRequest, input io.Reader) error {
	encodedState, err := readPart(input)
	if err != nil {
		return err
	}
	for index := range 1 + request.SegmentCount {
		encoded, err := readPart(input)
		if err != nil {
			return err
		}
		received, blocks, err := decodeSegment(encoded)
		if err == nil && index == 0 {
			tail := make([]*chain.Block, min(int(genesis.Parameters.SnapshotDelay()), len(blocks)))
			for offset := range tail {
				tail[len(tail)-1-offset] = blocks[offset].Block
			}
			err = preload.StoreHead(staged, encodedState, tail)
		}
		if err == nil {
			err = staged.History.BackfillFrom(received.BlockID, blocks)
		}
		if err != nil {
			return err
		}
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
