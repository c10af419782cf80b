package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

// ScanPayments calls visit for each transfer of an encoded block, given one byte for each outcome, until visit returns
// false. It neither hashes nor copies the transfers, so the caller must have verified a checksum of both inputs.
func ScanPayments(encodedBlock, outcomes []byte, visit func(index int, payment Payment, outcome Outcome) bool) (Header, error) {
	header, _, err := DecodeHeader(encodedBlock)
	if err != nil {
		return header, err
	}
	reader := wire.NewReader(encodedBlock[header.Size():])
	for range reader.ReadCount(minRosterChangeSize) {
		ReadRosterChange(&reader)
	}
	if transferCount := reader.ReadCount(TransferSize); transferCount != len(outcomes) {
		reader.Fail("block %d has %d transfers, but %d outcomes", header.Height, transferCount, len(outcomes))
	}
	transactions := reader.ReadRest()
	if err := reader.Finish(); err != nil {
		return header, err
	}
	for index, outcome := range outcomes {
		fieldsOffset := getFieldsOffset(header.Format, transactions)
		if len(transactions) < fieldsOffset+TransferSize {
			return header, fmt.Errorf("transfer %d of block %d is truncated", index, header.Height)
		}
		var reference uint64
		if fieldsOffset > referenceSize {
			reference = binary.BigEndian.Uint64(transactions[fieldsOffset-referenceSize:])
		}
		if !visit(index, decodePayment(transactions[fieldsOffset:], reference), Outcome(outcome)) {
			break
		}
		transactions = transactions[fieldsOffset+TransferSize:]
	}
	return header, nil
}

// FindEncodedNonceUse returns the use of key among the inputs of ScanPayments.
func FindEncodedNonceUse(encodedBlock, outcomes []byte, key NonceKey) (use NonceUse, isFound bool, err error) {
	header, err := ScanPayments(encodedBlock, outcomes, func(_ int, payment Payment, outcome Outcome) bool {
		if isFound = payment.NonceKey() == key && outcome.UsesNonce(); isFound {
			use = NonceUse{Payment: payment, Outcome: outcome}
		}
		return !isFound
	})
	if isFound {
		use.Height = header.Height
	}
	return use, isFound, err
}
