package store

import (
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/platform/vfs"
)

const (
	// receiptsFileName is in Options.MarkDirectory.
	receiptsFileName = "receipts"
	// receiptFrameSize divides a sector, so a power loss leaves each frame either old or new.
	receiptFrameSize = 64
)

// ReceiptRecord is the node's encoding of what one peer has said about its votes.
type ReceiptRecord [receiptFrameSize - frameHeaderSize]byte

// WriteReceipts overwrites the first len(records) stored records. They survive the process, and with
// mustSync a power loss. It requires Options.MarkDirectory.
func (s *Store) WriteReceipts(records []ReceiptRecord, mustSync bool) error {
	data := make([]byte, 0, len(records)*receiptFrameSize)
	var buffer []byte
	for _, record := range records {
		buffer = finishFrame(append(beginFrame(buffer), record[:]...), receiptFrame, position{offset: int64(len(data))}, 0)
		data = append(data, buffer...)
	}
	file, err := s.options.Files.Open(filepath.Join(s.options.MarkDirectory, receiptsFileName), vfs.Create)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil && mustSync {
		err = errors.Join(file.Sync(), s.options.Files.SyncDirectory(s.options.MarkDirectory))
	}
	return errors.Join(err, file.Close())
}

// ReadReceipts returns the intact records of WriteReceipts.
func (s *Store) ReadReceipts() (records []ReceiptRecord, err error) {
	path := filepath.Join(s.options.MarkDirectory, receiptsFileName)
	data, err := readRedundantFile(s.options.Files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for offset := 0; offset < len(data); offset += receiptFrameSize {
		if parsed, err := parseFrame(data[offset:], path, position{offset: int64(offset)}); err == nil && len(parsed.payload) == len(ReceiptRecord{}) {
			records = append(records, ReceiptRecord(parsed.payload))
		}
	}
	return records, err
}
