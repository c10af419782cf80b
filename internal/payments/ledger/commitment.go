package ledger

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
)

// ComputeCommitment returns a hash of the ledger's logical contents. Its input is a consensus rule,
// and shares no code with the file encoding, which a release may change. Every field has 8 bytes:
//
//	balance nextNonce          for each account, in index order
//	account state first last   for each nonce range, sorted by account, then by nonce
func (l *Ledger) ComputeCommitment() chain.Hash {
	hasher := sha256.New()
	writer := bufio.NewWriter(hasher)
	var record []byte
	writeRecord := func(fields ...uint64) {
		record = record[:0]
		for _, field := range fields {
			record = binary.BigEndian.AppendUint64(record, field)
		}
		_, _ = writer.Write(record) // A hash never fails.
	}
	for index := range l.accounts.length {
		account := l.accounts.getValue(index)
		writeRecord(account.balance, account.nextNonce)
	}
	for current := range l.ranges.ranges.iterateFrom(nonceRange{}) {
		writeRecord(uint64(current.account), uint64(current.state), current.first, current.last)
	}
	_ = writer.Flush()
	return chain.Hash(hasher.Sum(nil))
}
