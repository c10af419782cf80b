package wal

import (
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

const (
	// receiptsFileName is in Options.MarkDirectory.
	receiptsFileName = "receipts"
	// receiptFrameSize divides a sector, so a power loss leaves each frame either old or new.
	receiptFrameSize = 64
)

// ReceiptRecord is the node's encoding of what one peer has said about its votes.
type ReceiptRecord [receiptFrameSize - frame.HeaderSize]byte

// WriteReceipts overwrites the first len(records) stored records. They survive the process, and with
// mustSync a power loss. It requires Options.MarkDirectory.
func (l *Log) WriteReceipts(records []ReceiptRecord, mustSync bool) error {
	data := make([]byte, 0, len(records)*receiptFrameSize)
	var buffer []byte
	for _, record := range records {
		buffer = frame.Finish(append(frame.Begin(buffer), record[:]...), frame.Receipt, frame.Position{Offset: int64(len(data))}, 0)
		data = append(data, buffer...)
	}
	file, err := l.files.Open(filepath.Join(l.options.MarkDirectory, receiptsFileName), vfs.Create)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil && mustSync {
		err = errors.Join(file.Sync(), l.files.SyncDirectory(l.options.MarkDirectory))
	}
	return errors.Join(err, file.Close())
}

// ReadReceipts returns the intact records of WriteReceipts.
func (l *Log) ReadReceipts() (records []ReceiptRecord, err error) {
	path := filepath.Join(l.options.MarkDirectory, receiptsFileName)
	data, err := storage.ReadRedundantFile(l.files, path, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for offset := 0; offset < len(data); offset += receiptFrameSize {
		if parsed, err := frame.Parse(data[offset:], path, frame.Position{Offset: int64(offset)}); err == nil && len(parsed.Payload) == len(ReceiptRecord{}) {
			records = append(records, ReceiptRecord(parsed.Payload))
		}
	}
	return records, err
}
