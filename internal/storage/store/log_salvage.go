package store

import (
	"fmt"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// ReplayQuarantined calls visit for each intact record of the logs in quarantine. Any of their records may be missing.
func (s *Store) ReplayQuarantined(visit func(chain.Record)) error {
	directory := filepath.Join(s.directory, quarantineDirectoryName)
	entries, err := s.options.Files.ListFiles(directory)
	for _, entry := range entries {
		var incident int
		var number, baseHeight uint64
		if _, err := fmt.Sscanf(entry.Name, "%d-"+logNameFormat, &incident, &number, &baseHeight); err != nil {
			continue
		}
		data, _, err := readFileAroundErrors(s.options.Files, filepath.Join(directory, entry.Name))
		if err != nil {
			return err
		}
		// Without a readable logEnd, there is no repair.
		slots, _, _ := readFileAroundErrors(s.options.Files, filepath.Join(directory, formatQuarantinedName(incident, logEndFileName)))
		for _, stored := range decodeLogEnds(slots) {
			data, _ = stored.overlayTail(data, number)
		}
		for parsed := range findValidFrames(data, position{number, 0}) {
			for payload := parsed.payload; parsed.kind == dataFrame && len(payload) > 0; {
				reader := wire.NewReader(payload)
				record, err := chain.DecodeRecord(reader.ReadBytes(reader.ReadCount(1)))
				if err != nil {
					break
				}
				visit(record)
				payload = reader.ReadRest()
			}
		}
	}
	return err
}

// QuarantineFrom moves each segment that holds a block at or above height to quarantine, the newest first.
func (h *History) QuarantineFrom(height uint64) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	for _, segment := range slices.Backward(h.listSegments()) {
		if segment.getRange().Last < height {
			break
		}
		path := segment.getPath()
		if err := h.quarantine.moveFiles(&DamageError{path, 0, fmt.Sprintf("a recovery dropped the blocks from height %d on", height)}, path); err != nil {
			return err
		}
		if err := h.replaceSegment(segment); err != nil {
			return err
		}
	}
	return nil
}
