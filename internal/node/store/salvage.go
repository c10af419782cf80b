package store

import (
	"errors"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/node/store/vfs"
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
	data, err := readAroundErrors(damaged.file)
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
	return errors.Join(h.replaceSegment(damaged, runs...), h.quarantine.moveFiles(damaged.damage.Load(), path))
}

// readAroundErrors returns the contents of file, with zeros for the pages that cannot be read.
func readAroundErrors(file vfs.File) ([]byte, error) {
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	for offset := int64(0); offset < size; offset += vfs.PageSize {
		page := data[offset:min(offset+vfs.PageSize, size)]
		if _, err := file.ReadAt(page, offset); isUnreadable(err) {
			clear(page)
		} else if err != nil {
			return nil, err
		}
	}
	return data, nil
}

// copyIntactBlocks durably writes the blocks in data, the contents of damaged, that no other segment
// holds, with corrections applied. It returns the new segments, which are not listed yet, also with an error.
func (h *History) copyIntactBlocks(damaged *segment, data []byte, corrections Corrections) (runs []*segment, err error) {
	isHeldElsewhere := func(block chain.ExecutedBlock) bool {
		holder := h.findSegment(block.Height)
		return holder != nil && holder != damaged
	}
	var buffer []byte
	for parsed := range findValidFrames(data, position{damaged.startHeight, 0}) {
		if parsed.kind != dataFrame {
			continue
		}
		reader := wire.NewReader(parsed.payload)
		block := readExecuted(&reader)
		if reader.Finish() != nil || isHeldElsewhere(block) {
			continue
		}
		if outcomes, isCorrected := corrections[block.Height]; isCorrected {
			block.Outcomes = outcomes
		}
		buffer = appendExecuted(beginFrame(buffer), block)
		if len(runs) == 0 || !runs[len(runs)-1].canAppend(block.Height) {
			run, err := h.createSegment(block.Height, damaged.direction, int64(len(data)))
			if err != nil {
				return runs, err
			}
			runs = append(runs, run)
		}
		if err := runs[len(runs)-1].appendBlock(block, buffer); err != nil {
			return runs, err
		}
	}
	for _, run := range runs {
		run.isFinished.Store(true)
		if err := run.syncBlocks(); err != nil {
			return runs, err
		}
		if err := run.seal(h.files); err != nil {
			return runs, err
		}
	}
	return runs, h.files.SyncDirectory(h.directory)
}

// replaceSegment unlists and closes removed, and lists added in the same step.
func (h *History) replaceSegment(removed *segment, added ...*segment) error {
	h.writeMutex.Lock()
	removed.isFinished.Store(true)
	h.storeSegments(append(slices.DeleteFunc(slices.Clone(h.listSegments()), func(other *segment) bool { return other == removed }), added...))
	h.writeMutex.Unlock()
	return removed.file.Close() // Closing a removed file frees its blocks, which is slow.
}
