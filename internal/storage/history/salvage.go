package history

import (
	"errors"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// salvageDamaged replaces each segment in which a read found damage by segments of its intact blocks.
func (h *History) salvageDamaged() (err error) {
	for _, segment := range h.listSegments() {
		if segment.damage.Load() != nil {
			err = errors.Join(err, h.salvageSegment(segment, nil))
		}
	}
	return err
}

// salvageSegment copies the intact blocks of damaged to new segments, one for each run of heights, and
// then quarantines it. Its name ends in damagedSuffix meanwhile, so Open finishes an interrupted call.
func (h *History) salvageSegment(damaged *segment, corrections Corrections) error {
	if damaged.getSuffix() == stubSuffix {
		return h.quarantineStub(damaged)
	}
	h.writeMutex.Lock()
	damaged.isFinished.Store(true)
	h.writeMutex.Unlock()
	if damaged.getSuffix() != damagedSuffix {
		// The log may be pruned before the salvage succeeds, so the source must be durable.
		if err := damaged.file.Sync(); err != nil {
			return err
		}
		if err := damaged.renameFile(h.files, damagedSuffix); err != nil {
			return err
		}
	}
	if err := h.files.SyncDirectory(h.directory); err != nil {
		return err
	}
	data, _, err := storage.ReadAroundErrors(damaged.file)
	if err != nil {
		return err
	}
	runs, err := h.copyIntactBlocks(damaged, data, corrections)
	if err != nil {
		for _, run := range runs { // A later attempt starts afresh, and may divide the blocks differently.
			err = errors.Join(err, run.file.Close(), h.files.Remove(run.getPath()))
		}
		return err
	}
	// The runs are durable now, so a failed move only makes the next Open repeat it.
	path := damaged.getPath()
	return errors.Join(h.replaceSegment(damaged, runs...), h.quarantine.MoveFiles(damaged.damage.Load(), path))
}

// copyIntactBlocks durably writes the blocks in data, the contents of damaged, that are not refuted and that
// no other segment holds, with corrections applied. It returns the new segments, which are not listed yet, also with an error.
func (h *History) copyIntactBlocks(damaged *segment, data []byte, corrections Corrections) (runs []*segment, err error) {
	segments := *h.localSegments.Load()
	withheldFrom, refutedFrom := damaged.withheldFrom.Load(), damaged.refutedFrom.Load()
	isHeldElsewhere := func(block chain.ExecutedBlock) bool {
		return slices.ContainsFunc(segments, func(holder *segment) bool {
			if holder == damaged || !holder.getRange().Contains(block.Height) {
				return false
			}
			_, id := holder.readUncheckedHeader(holder.getOrdinal(block.Height))
			return id == block.ID
		})
	}
	var blockRuns [][]chain.ExecutedBlock
	var previous *chain.Block
	for parsed := range frame.FindValid(data, frame.Position{FileNumber: damaged.startHeight, Offset: 0}) {
		if parsed.Kind != frame.Data {
			continue
		}
		reader := wire.NewReader(parsed.Payload)
		block := readExecuted(&reader)
		if reader.Finish() != nil || refutedFrom != 0 && block.Height >= refutedFrom || isHeldElsewhere(block) {
			continue
		}
		if outcomes, isCorrected := corrections[block.Height]; isCorrected {
			block.Outcomes = outcomes
		}
		if previous == nil || !damaged.direction.isLinked(previous, block.Block) {
			if previous != nil && damaged.getOrdinal(block.Height) == damaged.getOrdinal(previous.Height)+1 && h.accumulator.Load() != nil {
				withheldFrom = 1 // The file mixes two chains, so its proof is void.
			}
			if h.findSegmentByName(block.Height, damaged.direction) != nil {
				continue // The block remains in quarantine.
			}
			blockRuns = append(blockRuns, nil)
		}
		blockRuns[len(blockRuns)-1], previous = append(blockRuns[len(blockRuns)-1], block), block.Block
	}
	for _, blocks := range blockRuns {
		run, err := h.createSegment(blocks[0].Height, damaged.direction, 0)
		if err != nil {
			return runs, err
		}
		runs = append(runs, run)
		if err = h.writeRun(run, blocks); err == nil && len(runs) > maxOpenSegments {
			err = run.file.releaseDescriptor()
		}
		if err != nil {
			return runs, err
		}
		if heights := run.getRange(); withheldFrom != 0 && withheldFrom <= heights.Last {
			run.withheldFrom.Store(max(withheldFrom, heights.First))
		}
	}
	return runs, h.files.SyncDirectory(h.directory)
}

// writeRun writes consecutive blocks to the empty segment run, and seals it with an index sized for them.
func (h *History) writeRun(run *segment, blocks []chain.ExecutedBlock) error {
	var transferCount int64
	for _, block := range blocks {
		transferCount += int64(len(block.Transfers))
	}
	run.index = newNonceIndex(transferCount)
	var buffer []byte
	for _, block := range blocks {
		buffer = appendExecuted(frame.Begin(buffer), block)
		if err := run.appendBlock(block, buffer); err != nil {
			return err
		}
	}
	run.isFinished.Store(true)
	if err := run.syncBlocks(); err != nil {
		return err
	}
	return run.seal(h.files)
}

// replaceSegment unlists and closes removed, and lists added in the same step.
func (h *History) replaceSegment(removed *segment, added ...*segment) error {
	h.writeMutex.Lock()
	removed.isFinished.Store(true)
	h.storeSegments(append(slices.DeleteFunc(slices.Clone(h.listSegments()), func(other *segment) bool { return other == removed }), added...))
	h.writeMutex.Unlock()
	return removed.file.Close() // Closing a removed file frees its blocks, which is slow.
}
