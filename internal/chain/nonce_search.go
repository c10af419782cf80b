package chain

import (
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

// FindEncodedNonceUse returns the use of key in an encoded block, given one byte for each outcome.
// It neither hashes nor copies the transfers, so the caller must have verified a checksum of both inputs.
func FindEncodedNonceUse(encodedBlock, outcomes []byte, key NonceKey) (use NonceUse, isFound bool, err error) {
	header, _, err := DecodeHeader(encodedBlock)
	if err != nil {
		return NonceUse{}, false, err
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
		return NonceUse{}, false, err
	}
	for index, outcome := range outcomes {
		fieldsOffset := getFieldsOffset(header.Format, transactions)
		if len(transactions) < fieldsOffset+TransferSize {
			return NonceUse{}, false, fmt.Errorf("transfer %d of block %d is truncated", index, header.Height)
		}
		if decodeNonceKey(transactions[fieldsOffset:]) == key && Outcome(outcome).UsesNonce() {
			reader = wire.NewReader(transactions[:fieldsOffset+TransferSize])
			payment, _ := readTransfer(&reader, header.Format)
			err := reader.Finish()
			return NonceUse{Payment: payment, Height: header.Height, Outcome: Outcome(outcome)}, err == nil, err
		}
		transactions = transactions[fieldsOffset+TransferSize:]
	}
	return NonceUse{}, false, nil
}
