package ledgerclient

import (
	"encoding/binary"
	"errors"
	"hash/crc64"
	"io/fs"
	"os"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/statefile"
)

// The next holder of a lease signs whatever its files list, so they must never list a payment that
// the previous holder did not add.
const (
	checksumExtension    = ".checksums"
	checksumSize         = 8
	replacementExtension = ".new"
)

var checksumTable = crc64.MakeTable(crc64.ECMA)

func encodeChecksums(payments []chain.Payment) (data []byte) {
	for record := range slices.Chunk(encodePayments(payments), pendingSize) {
		data = binary.BigEndian.AppendUint64(data, crc64.Checksum(record, checksumTable))
	}
	return data
}

// appendRecords appends all of data or nothing. If it cannot undo a partial write, it closes file.
func appendRecords(file *os.File, data []byte) error {
	count, err := file.Write(data)
	if err == nil || count == 0 {
		return err
	}
	if info, statErr := file.Stat(); statErr != nil || file.Truncate(info.Size()-int64(count)) != nil {
		return errors.Join(err, file.Close())
	}
	return err
}

// writeReplacement writes data beside the file at path, for commitReplacement.
func writeReplacement(path string, data []byte) error {
	return os.WriteFile(path+replacementExtension, data, 0o600)
}

// commitReplacement appends data to the replacement of the file at path, and renames it to path. *current becomes that file, open for appending.
func commitReplacement(current **os.File, path string, data []byte) error {
	file, err := os.OpenFile(path+replacementExtension, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if file, *current = *current, file; file != nil {
		_ = file.Close() // Its contents are obsolete.
	}
	return nil
}

func (l *Lease) closePendingFiles() (err error) {
	for _, file := range []*os.File{l.pendingFile, l.checksumFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// readRecords returns no data for a missing file, and ignores a torn last record, which was never sent.
func readRecords(path string, recordSize int) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data[:len(data)-len(data)%recordSize], err
}

// readPending returns the pending transfers, without the damaged ones.
func (l *Lease) readPending() ([]chain.Payment, error) {
	data, dataErr := readRecords(l.getPath(pendingExtension), pendingSize)
	checksums, checksumErr := readRecords(l.getPath(checksumExtension), checksumSize)
	payments := make([]chain.Payment, len(data)/pendingSize)
	reader := wire.NewReader(data)
	for index := range payments {
		payments[index] = chain.Payment{From: reader.ReadUint32(), To: reader.ReadUint32(), Amount: reader.ReadUint64(), Nonce: reader.ReadUint64()}
	}
	if err := errors.Join(dataErr, checksumErr); err != nil {
		return nil, err
	}
	recordCount, isListed := len(payments), map[string]bool{}
	for checksum := range slices.Chunk(checksums, checksumSize) {
		isListed[string(checksum)] = true
	}
	if l.record.HasChecksums {
		payments = slices.DeleteFunc(payments, func(payment chain.Payment) bool { return !isListed[string(encodeChecksums([]chain.Payment{payment}))] })
	} else if slices.ContainsFunc(payments, l.isOutsideLease) {
		payments = nil // Without checksums, a plausible record may be damaged too.
	}
	if len(payments) < recordCount {
		l.client.ReportProgress("warning: %s is damaged, so %d of its %d transfers are not sent again", l.getPath(pendingExtension), recordCount-len(payments), recordCount)
	}
	return payments, nil
}

func (l *Lease) isOutsideLease(payment chain.Payment) bool {
	return !l.record.Accounts.Contains(payment.From) || int64(payment.To) >= int64(l.client.Genesis.AccountCount) ||
		!l.record.IsSingle && !l.record.Accounts.Contains(payment.To)
}

// ListPending returns the transfers that this directory's leases list. The next holder of their accounts sends them again.
func (c *Client) ListPending() (payments []chain.Payment, err error) {
	for _, path := range c.listLeasePaths(leaseExtension) {
		record, err := statefile.ReadJSON[leaseRecord](path)
		var listed []chain.Payment
		if err == nil && record.GenesisHash == c.Genesis.Hash {
			listed, err = (&Lease{client: c, record: record}).readPending()
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A missing file's holder has just released it.
			return nil, err
		}
		payments = append(payments, listed...)
	}
	return payments, nil
}
