package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain/wire"
)

const (
	encodingVersion = 1

	minAccountSize     = 2 // two one-byte varints
	typicalAccountSize = 8 // only sizes the output buffer
)

// AppendEncoded appends the encoding that the ledger has under chain.Format0.
func (l *Ledger) AppendEncoded(buffer []byte) []byte {
	buffer = append(buffer, encodingVersion, 0, 0, 0, 0)
	bodyOffset := len(buffer)
	buffer = appendAccounts(buffer, l.accounts, 0, l.ranges.freezeRanges()())
	binary.BigEndian.PutUint32(buffer[bodyOffset-4:], uint32(len(buffer)-bodyOffset))
	return buffer
}

// appendAccounts appends a page of accounts, of which the first has firstIndex.
func appendAccounts(buffer []byte, accounts []account, firstIndex uint32, ranges rangeSet) []byte {
	buffer = slices.Grow(buffer, len(accounts)*typicalAccountSize)
	for _, account := range accounts {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, account.balance), account.nextNonce)
	}
	previous := nonceRange{account: firstIndex}
	for current := range ranges.iterateFrom(previous) {
		if int(current.account-firstIndex) >= len(accounts) {
			break
		} else if current.account != previous.account {
			previous.last = 0
		}
		buffer = binary.AppendUvarint(buffer, uint64(current.account-previous.account))
		buffer = binary.AppendUvarint(buffer, uint64(current.state))
		buffer = binary.AppendUvarint(buffer, current.first-previous.last)
		buffer = binary.AppendUvarint(buffer, current.last-current.first)
		previous = current
	}
	return buffer
}

// Read reads what AppendEncoded wrote for a ledger of accountCount accounts. If the input is
// malformed, it records the error in reader and returns a ledger without accounts.
func Read(reader *wire.Reader, accountCount int) *Ledger {
	if version := reader.ReadUint8(); version != encodingVersion {
		reader.Fail("ledger format version %d is not supported, expected %d", version, encodingVersion)
	}
	ledger, err := decodeBody(reader.ReadBytes(reader.ReadCount(1)), accountCount)
	if err != nil {
		reader.Fail("invalid ledger: %w", err)
		return newEmptyLedger(0)
	}
	return ledger
}

func decodeBody(body []byte, accountCount int) (*Ledger, error) {
	if accountCount > len(body)/minAccountSize {
		return nil, fmt.Errorf("%d bytes are too few for %d accounts", len(body), accountCount)
	}
	ledger := newEmptyLedger(accountCount)
	return ledger, ledger.decodeAccounts(body, 0, accountCount)
}

// decodeAccounts fills the accounts from firstIndex up to endIndex, and their ranges, from a page. Pages must come in order.
func (l *Ledger) decodeAccounts(page []byte, firstIndex, endIndex int) error {
	varints := varintReader{data: page}
	for index := firstIndex; index < endIndex; index++ {
		balance := varints.readVarint()
		l.accounts[index] = account{balance, varints.readVarint()}
		if l.addToSupply(0, balance); l.supplyHigh != 0 {
			return fmt.Errorf("the balances of accounts 0 to %d add up to more than 2^64-1", index)
		}
	}
	if err := l.readRanges(&varints, firstIndex, endIndex); varints.err == nil {
		return err
	}
	return varints.err
}

// readRanges adds the rest of varints to l.ranges.
func (l *Ledger) readRanges(varints *varintReader, firstIndex, endIndex int) error {
	table, previous := &l.ranges, nonceRange{account: uint32(firstIndex)}
	chunk := make([]nonceRange, 0, maxChunkLength)
	for index := 0; !varints.isAtEnd(); index++ {
		accountDelta, state := varints.readVarint(), varints.readVarint()
		if accountDelta >= uint64(endIndex)-uint64(previous.account) || state > uint64(NonceExpired) {
			return fmt.Errorf("nonce range %d has an invalid account delta %d or state %d", index, accountDelta, state)
		}
		isLowest := accountDelta > 0 || index == 0
		if isLowest {
			previous.last = 0
		}
		current := nonceRange{account: previous.account + uint32(accountDelta), state: NonceState(state)}
		current.first = previous.last + varints.readVarint()
		current.last = current.first + varints.readVarint()
		// A used nonce separates any two ranges, unless the second one is maxNonce itself.
		isSeparate := current.first > previous.last && (current.first-previous.last > 1 || current.state == NonceUsed)
		if !isLowest && !isSeparate || !l.isRangeValid(current) {
			return fmt.Errorf("account %d cannot have nonces %d to %d in state %d", current.account, current.first, current.last, state)
		}
		if chunk = append(chunk, current); len(chunk) == maxChunkLength || varints.isAtEnd() {
			table.ranges.appendChunk(chunk)
			chunk = chunk[:0]
		}
		table.countRange(current)
		// No version allows more gaps than version 1 could leave behind, plus the guaranteed ones.
		if table.gapCounts.getCount(current.account) > rules1AccountGaps || table.totals.borrowed > rules1TotalGaps {
			return fmt.Errorf("account %d exceeds the cap of %d gaps, or of %d borrowed by all accounts", current.account, rules1AccountGaps, rules1TotalGaps)
		}
		previous = current
	}
	return nil
}

// isRangeValid reports whether candidate is consistent with its account's next nonce.
func (l *Ledger) isRangeValid(candidate nonceRange) bool {
	nextNonce := l.GetNextNonce(candidate.account)
	switch {
	case candidate.first > candidate.last, candidate.state == NonceExpired && candidate.first != 0:
		return false
	case candidate.state == NonceUsed:
		return candidate.first == maxNonce && nextNonce == maxNonce
	default:
		// The highest used nonce follows every gap; a saturated next nonce may be that nonce itself.
		return candidate.last < nextNonce && (candidate.last+1 < nextNonce || nextNonce == maxNonce)
	}
}

// varintReader reads unsigned varints of minimal length. After an error it returns zeros.
type varintReader struct {
	data   []byte
	offset int
	err    error
}

func (r *varintReader) readVarint() uint64 {
	value, length := binary.Uvarint(r.data[r.offset:])
	if r.offset += length; length <= 0 || length > 1 && r.data[r.offset-1] == 0 {
		r.offset, r.err = len(r.data), errMalformedVarint
		return 0
	}
	return value
}

func (r *varintReader) isAtEnd() bool { return r.offset == len(r.data) }

var errMalformedVarint = errors.New("a varint is truncated, too large or not of minimal length")
