package wal

import (
	"fmt"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/quarantine"
)

// ReplayQuarantined calls visit for each intact record of the logs in quarantine. Any of their records may be missing.
func (l *Log) ReplayQuarantined(visit func(chain.Record)) error {
	directory := filepath.Join(l.dataDirectory, storage.QuarantineDirectoryName)
	entries, err := l.files.ListFiles(directory)
	for _, entry := range entries {
		var incident int
		var number, baseHeight uint64
		if _, err := fmt.Sscanf(entry.Name, "%d-"+logNameFormat, &incident, &number, &baseHeight); err != nil {
			continue
		}
		data, _, err := storage.ReadFileAroundErrors(l.files, filepath.Join(directory, entry.Name))
		if err != nil {
			return err
		}
		// Without a readable logEnd, there is no repair.
		slots, _, _ := storage.ReadFileAroundErrors(l.files, filepath.Join(directory, quarantine.FormatName(incident, logEndFileName)))
		for _, stored := range decodeLogEnds(slots) {
			data, _ = stored.overlayTail(data, number)
		}
		for parsed := range frame.FindValid(data, frame.Position{FileNumber: number, Offset: 0}) {
			for payload := parsed.Payload; parsed.Kind == frame.Data && len(payload) > 0; {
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
