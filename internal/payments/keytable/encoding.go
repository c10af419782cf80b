package keytable

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

// recordSize is that of sender(4) account(4) amount(8) nonce(8) reference(8) height(8) key(32). Summary.Hash covers these bytes.
const recordSize = 2*4 + 4*8 + chain.PublicKeySize

func (r *record) appendEncoded(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, r.sender), r.account)
	for _, field := range [...]uint64{r.amount, r.nonce, r.reference, r.height} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return append(buffer, r.key[:]...)
}

func (r *record) extendHash(previous chain.Hash) chain.Hash {
	var input [len(previous) + recordSize]byte
	return chain.ComputeHash(r.appendEncoded(append(input[:0], previous[:]...)))
}

// AppendEncoded appends recordCount(4) openedCount(4) hash(32), or nothing for an empty log.
func (s Summary) AppendEncoded(buffer []byte) []byte {
	if s.RecordCount == 0 {
		return buffer
	}
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(s.RecordCount)), uint32(s.OpenedCount)), s.Hash[:]...)
}

// ReadSummary reads what AppendEncoded wrote at the end of reader's input.
func ReadSummary(reader *wire.Reader) Summary {
	if reader.Len() == 0 {
		return Summary{}
	}
	summary := Summary{int(reader.ReadUint32()), int(reader.ReadUint32()), reader.ReadHash()}
	if summary.RecordCount == 0 {
		reader.Fail("the summary of the key table has no record, expected it to be omitted")
	}
	return summary
}

// GetEncodedSize returns the number of bytes that WriteRecords writes.
func (t *Table) GetEncodedSize() int64 { return int64(t.committed.totals.RecordCount) * recordSize }

// WriteRecords writes the log.
func (t *Table) WriteRecords(output io.Writer) error {
	writer := bufio.NewWriterSize(output, 64<<10)
	for position := range t.committed.totals.RecordCount {
		stored := t.records.Get(position)
		_, _ = writer.Write(stored.appendEncoded(writer.AvailableBuffer())) // Flush repeats an error.
	}
	return writer.Flush()
}

// Read reverses WriteRecords for the log that expected describes.
func Read(genesis *chain.Genesis, input io.Reader, expected Summary) (*Table, error) {
	table := New(genesis)
	return table, scanRecords(genesis, input, expected, func(added record) {
		view := table.committed
		view.linkRecord(&added)
		table.appendRecords([]record{added}, view.totals)
	})
}

// Check is Read without the memory of the records. Its result can only be summarized.
func Check(genesis *chain.Genesis, input io.Reader, expected Summary) (*Table, error) {
	table := New(genesis)
	table.committed.totals.Summary = expected
	return table, scanRecords(genesis, input, expected, func(record) {})
}

func scanRecords(genesis *chain.Genesis, input io.Reader, expected Summary, visit func(record)) error {
	input = bufio.NewReader(io.LimitReader(input, int64(expected.RecordCount)*recordSize))
	var encoded [recordSize]byte
	var scanned totals
	for position := range expected.RecordCount {
		if _, err := io.ReadFull(input, encoded[:]); err != nil {
			return fmt.Errorf("invalid key table: record %d: %w", position, err)
		}
		reader := wire.NewReader(encoded[:])
		added := record{
			sender: reader.ReadUint32(), account: reader.ReadUint32(), amount: reader.ReadUint64(), nonce: reader.ReadUint64(),
			reference: reader.ReadUint64(), height: reader.ReadUint64(), key: reader.ReadHash(),
		}
		if count := genesis.AccountCount + scanned.OpenedCount; int(added.sender) >= count || added.isOpening() && int(added.account) != count {
			return fmt.Errorf("invalid key table: record %d names accounts %d and %d, but there are %d accounts", position, added.sender, added.account, count)
		}
		scanned.addRecord(&added)
		visit(added)
	}
	if scanned.Summary != expected {
		return fmt.Errorf("invalid key table: it has hash %s and %d openings, expected %s and %d", scanned.Hash, scanned.OpenedCount, expected.Hash, expected.OpenedCount)
	}
	return nil
}
