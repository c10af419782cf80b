package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/quarantine"
)

// recordDecoder is chain.DecodeRecord or chain.DecodeRecordHeader.
type recordDecoder = func([]byte) (chain.Record, error)

// ReplayQuarantined calls visit for each intact record of the logs in quarantine. Any of their records may be missing.
func (l *Log) ReplayQuarantined(visit func(chain.Record)) error {
	return l.scanQuarantined(chain.DecodeRecord, visit)
}

// ReplacesDamagedLog reports whether this process has moved the log's predecessor to the quarantine.
func (l *Log) ReplacesDamagedLog() bool { return l.options.Quarantine.HasMovedLog() }

// ReadAcceptedBlocks returns each intact block that the log accepts, or a descendant of which it accepts, in any order.
// If there is none, it returns those of the logs in quarantine, which may be of several branches.
func (l *Log) ReadAcceptedBlocks() ([]*chain.Block, error) {
	if accepted, err := findAcceptedBlocks(l.scanCurrent, chain.DecodeRecord); err != nil || len(accepted) > 0 {
		return accepted, err
	}
	return findAcceptedBlocks(l.scanQuarantined, chain.DecodeRecord)
}

// ReadAcceptedHeaders is Log.ReadAcceptedBlocks for a log that may be damaged, and always includes the logs in
// quarantine. Blocks have only their header. It takes no lock and writes nothing.
func ReadAcceptedHeaders(dataDirectory string) ([]*chain.Block, error) {
	log := newLog(dataDirectory, Options{Files: vfs.OS{}})
	current, currentErr := findAcceptedBlocks(log.scanCurrent, chain.DecodeRecordHeader)
	quarantined, quarantinedErr := findAcceptedBlocks(log.scanQuarantined, chain.DecodeRecordHeader)
	return append(current, quarantined...), errors.Join(currentErr, quarantinedErr)
}

func findAcceptedBlocks(scan func(recordDecoder, func(chain.Record)) error, decode recordDecoder) (accepted []*chain.Block, err error) {
	var acceptedIDs []chain.Hash
	blocks := map[chain.Hash]*chain.Block{}
	err = scan(decode, func(record chain.Record) {
		if record.Block != nil {
			blocks[record.BlockID] = record.Block
		} else if record.Kind == chain.AcceptRecord {
			acceptedIDs = append(acceptedIDs, record.BlockID)
		}
	})
	for _, id := range acceptedIDs {
		for block := blocks[id]; block != nil; block = blocks[block.Parent] {
			accepted = append(accepted, block)
			delete(blocks, block.ID)
		}
	}
	return accepted, err
}

func (l *Log) scanCurrent(decode recordDecoder, visit func(chain.Record)) error {
	return l.scanIntactRecords(l.directory, decode, visit, func(name string) (number uint64, logEndName string, err error) {
		_, err = fmt.Sscanf(name, logNameFormat, &number, new(uint64))
		return number, logEndFileName, err
	})
}

func (l *Log) scanQuarantined(decode recordDecoder, visit func(chain.Record)) error {
	directory := filepath.Join(l.dataDirectory, storage.QuarantineDirectoryName)
	return l.scanIntactRecords(directory, decode, visit, func(name string) (number uint64, logEndName string, err error) {
		var incident int
		_, err = fmt.Sscanf(name, "%d-"+logNameFormat, &incident, &number, new(uint64))
		return number, quarantine.FormatName(incident, logEndFileName), err
	})
}

// scanIntactRecords skips damage, and each file of directory for which parseName fails.
func (l *Log) scanIntactRecords(directory string, decode recordDecoder, visit func(chain.Record), parseName func(string) (number uint64, logEndName string, err error)) error {
	entries, err := l.files.ListFiles(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		number, logEndName, err := parseName(entry.Name)
		if err != nil {
			continue
		}
		data, _, err := storage.ReadFileAroundErrors(l.files, filepath.Join(directory, entry.Name))
		if errors.Is(err, fs.ErrNotExist) { // A running node has pruned it.
			continue
		} else if err != nil {
			return err
		}
		// Without a readable logEnd, there is no repair.
		slots, _, _ := storage.ReadFileAroundErrors(l.files, filepath.Join(directory, logEndName))
		for _, stored := range decodeLogEnds(slots) {
			data, _ = stored.overlayTail(data, number)
		}
		for parsed := range frame.FindValid(data, frame.Position{FileNumber: number, Offset: 0}) {
			for payload := parsed.Payload; parsed.Kind == frame.Data && len(payload) > 0; {
				reader := wire.NewReader(payload)
				record, err := decode(reader.ReadBytes(reader.ReadCount(1)))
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
