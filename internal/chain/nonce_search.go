package chain

import "rowena.example/snownet/internal/chain/wire"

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
	for _, outcome := range outcomes {
		if payment, _ := readTransfer(&reader, header.Format); !isFound && payment.NonceKey() == key && Outcome(outcome).UsesNonce() {
			use, isFound = NonceUse{Payment: payment, Height: header.Height, Outcome: Outcome(outcome)}, true
		}
	}
	if err := reader.Finish(); err != nil {
		return NonceUse{}, false, err
	}
	return use, isFound, nil
}
