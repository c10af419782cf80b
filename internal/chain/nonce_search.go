package chain

import (
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

// ScanPayments calls visit for each transfer of an encoded block, given one byte for each outcome, until visit returns
// false. Only a use whose Outcome.UsesNonce is the one of its nonce. It neither hashes nor copies the transfers, so the caller must have verified a checksum of both inputs.
func ScanPayments(encodedBlock, outcomes []byte, visit func(index int, use NonceUse) bool) (Header, error) {
	return scanPayments(encodedBlock, outcomes, nil, visit)
}

// scanPayments is ScanPayments for the transfers whose encoded fields pass filter, or for all if that is nil. It decodes no other.
func scanPayments(encodedBlock, outcomes []byte, filter func(fields []byte) bool, visit func(index int, use NonceUse) bool) (Header, error) {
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
		tag, fieldsOffset := transferTag, 0
		if header.Format >= Format1 && len(transactions) > 0 {
			tag = transactionTag(transactions[0])
			fieldsOffset = tag.getPrefixSize()
		}
		if len(transactions) < fieldsOffset+TransferSize {
			return header, fmt.Errorf("transfer %d of block %d is truncated", index, header.Height)
		}
		prefix, fields := transactions[:fieldsOffset], transactions[fieldsOffset:]
		if transactions = fields[TransferSize:]; filter != nil && !filter(fields) {
			continue
		}
		use := NonceUse{Height: header.Height, Outcome: Outcome(outcome)}
		if use.Payment.setFields(fields); tag != transferTag {
			use.OpenedAccount = use.Payment.applyPrefix(tag, prefix)
		}
		if !visit(index, use) {
			break
		}
	}
	return header, nil
}

// FindEncodedNonceUse returns the use of key among the inputs of ScanPayments.
func FindEncodedNonceUse(encodedBlock, outcomes []byte, key NonceKey) (use NonceUse, isFound bool, err error) {
	_, err = scanPayments(encodedBlock, outcomes, func(fields []byte) bool { return readNonceKey(fields) == key }, func(_ int, scanned NonceUse) bool {
		if isFound = scanned.Outcome.UsesNonce(); isFound {
			use = scanned
		}
		return !isFound
	})
	return use, isFound, err
}
