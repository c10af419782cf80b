package ledger

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"

	"rowena.example/snownet/internal/chain"
)

// ComputeFormat0Commitment returns the hash of the whole ledger that a state under chain.Format0 has. Its input is a
// consensus rule. Every field has 8 bytes:
//
//	balance nextNonce          for each account, in index order
//	account state first last   for each nonce range, sorted by account, then by nonce
func (l *Ledger) ComputeFormat0Commitment() chain.Hash {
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
	for _, account := range l.accounts {
		writeRecord(account.balance, account.nextNonce)
	}
	for current := range l.ranges.freezeRanges()().iterateFrom(nonceRange{}) {
		writeRecord(uint64(current.account), uint64(current.state), current.first, current.last)
	}
	_ = writer.Flush()
	return chain.Hash(hasher.Sum(nil))
}
