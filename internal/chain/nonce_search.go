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
	transfers := reader.ReadBytes(reader.ReadCount(TransferSize) * TransferSize)
	if transferCount := len(transfers) / TransferSize; transferCount != len(outcomes) {
		reader.Fail("block %d has %d transfers, but %d outcomes", header.Height, transferCount, len(outcomes))
	}
	if err := reader.Finish(); err != nil {
		return NonceUse{}, false, err
	}
	for index, outcome := range outcomes {
		if payment := decodePayment(transfers[index*TransferSize:]); payment.NonceKey() == key && Outcome(outcome).UsesNonce() {
			return NonceUse{Payment: payment, Height: header.Height, Outcome: Outcome(outcome)}, true, nil
		}
	}
	return NonceUse{}, false, nil
}
