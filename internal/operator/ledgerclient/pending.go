package ledgerclient

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// A lease's pending file lists the nonces that its holder may have left undecided, for settleAbandoned.
// It has no receivers or amounts, so nobody can send those payments again. Its records are big-endian:
//
//	account(4) ignored(12) nonce(8)
//
// It is not synced. If the machine loses it, the next command sees those transfers as another client's.
const (
	pendingExtension     = ".pending"
	replacementExtension = ".pending.new"
	pendingSize          = 24
	pendingNonceOffset   = 16
)

func encodeNonces(payments []chain.Payment) []byte {
	data := make([]byte, len(payments)*pendingSize)
	for index, payment := range payments {
		record := data[index*pendingSize:]
		binary.BigEndian.PutUint32(record, payment.From)
		binary.BigEndian.PutUint64(record[pendingNonceOffset:], payment.Nonce)
	}
	return data
}

// readPending ignores a torn last record, whose transfer was never sent, and the accounts outside the lease, which only damage yields.
func (l *Lease) readPending() (nonces []chain.NonceKey, err error) {
	data, err := os.ReadFile(l.getPath(pendingExtension))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for record := range slices.Chunk(data[:len(data)-len(data)%pendingSize], pendingSize) {
		if account := binary.BigEndian.Uint32(record); l.record.Accounts.Contains(account) {
			nonces = append(nonces, chain.NonceKey{Account: account, Nonce: binary.BigEndian.Uint64(record[pendingNonceOffset:])})
		}
	}
	return nonces, err
}

// AddPending lists the nonces of all payments, or of none. It must precede their first send, so that it also covers a killed command.
func (l *Lease) AddPending(payments []chain.Payment) error {
	if l.pendingFile == nil {
		return l.SetPending(payments)
	}
	if _, err := l.pendingFile.Write(encodeNonces(payments)); err != nil {
		if l.pendingFile.Truncate(int64(l.pendingCount*pendingSize)) != nil {
			err = errors.Join(err, l.pendingFile.Close()) // Further records would be misaligned.
		}
		return err
	}
	l.pendingCount += len(payments)
	return nil
}

// GetPendingCount returns the number of listed nonces.
func (l *Lease) GetPendingCount() int { return l.pendingCount }

// SetPending lists only the nonces of payments. The positions of the other answers must be saved.
func (l *Lease) SetPending(payments []chain.Payment) error {
	if err := l.PreparePending(payments); err != nil {
		return err
	}
	return l.CommitPending(len(payments), nil)
}

// PreparePending is the slow part of SetPending, and has no effect before CommitPending. Once the lease
// has had a pending transfer, it may run concurrently with AddPending.
func (l *Lease) PreparePending(payments []chain.Payment) error {
	return os.WriteFile(l.getPath(replacementExtension), encodeNonces(payments), 0o600)
}

// CommitPending lists only the preparedCount nonces of PreparePending, and those of added.
func (l *Lease) CommitPending(preparedCount int, added []chain.Payment) error {
	file, err := os.OpenFile(l.getPath(replacementExtension), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(encodeNonces(added)); err == nil {
		err = os.Rename(file.Name(), l.getPath(pendingExtension))
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	_ = l.closePendingFile() // Its contents are obsolete.
	l.pendingFile, l.pendingCount = file, preparedCount+len(added)
	return nil
}

func (l *Lease) closePendingFile() error {
	if l.pendingFile == nil {
		return nil
	}
	return l.pendingFile.Close()
}
