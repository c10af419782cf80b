package ledger

import (
	"encoding/binary"
	"errors"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// A trace is the input of a block's effects hash, in a form that another release can divide into transfers:
//
//	count(4) offset(4)... effects
//
// Each offset is that of a change to a third account within effects.

const thirdEffectSize = 12

var errMalformedTrace = errors.New("the trace is malformed, or is of another block")

// Balance is that of one account.
type Balance struct {
	Account uint32
	Balance uint64
}

// Effect is what one transfer did.
type Effect struct {
	Outcome chain.Outcome
	// Balances are the sender's and the receiver's afterwards, followed by each change to another account.
	Balances []Balance
}

// GetTraceSize returns how many bytes AppendTrace appends.
func (o *Overlay) GetTraceSize() int { return 4 + 4*len(o.thirdOffsets) + len(o.effects) }

// AppendTrace appends the trace of the transfers that o has executed.
func (o *Overlay) AppendTrace(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(o.thirdOffsets)))
	for _, offset := range o.thirdOffsets {
		buffer = binary.BigEndian.AppendUint32(buffer, offset)
	}
	return append(buffer, o.effects...)
}

// DecodeTrace returns the effect of each of transfers, whose trace it is.
func DecodeTrace(trace []byte, transfers []chain.Transfer) ([]Effect, error) {
	if len(trace) < 4 || int(binary.BigEndian.Uint32(trace)) > len(trace)/4-1 {
		return nil, errMalformedTrace
	}
	headerSize := 4 + 4*int(binary.BigEndian.Uint32(trace))
	offsets, data, offset := trace[4:headerSize], trace[headerSize:], 0
	effects := make([]Effect, len(transfers))
	for index, transfer := range transfers {
		var others []Balance
		for len(offsets) > 0 && int(binary.BigEndian.Uint32(offsets)) == offset && offset+thirdEffectSize <= len(data) {
			others = append(others, Balance{binary.BigEndian.Uint32(data[offset:]), binary.BigEndian.Uint64(data[offset+4:])})
			offsets, offset = offsets[4:], offset+thirdEffectSize
		}
		if offset+effectSize > len(data) {
			return nil, errMalformedTrace
		}
		parties := []Balance{{transfer.From, binary.BigEndian.Uint64(data[offset+1:])}, {transfer.GetReceiver(transfer.OpenedAccount), binary.BigEndian.Uint64(data[offset+9:])}}
		effects[index], offset = Effect{chain.Outcome(data[offset]), slices.Concat(parties, others)}, offset+effectSize
	}
	if len(offsets) > 0 || offset != len(data) {
		return nil, errMalformedTrace
	}
	return effects, nil
}

// FindDifferingAccount returns the first account whose balance differs between two effects of one transfer.
// If only the outcomes differ, that is the sender.
func FindDifferingAccount(x, y Effect) (account uint32, differs bool) {
	if len(x.Balances) < len(y.Balances) {
		x, y = y, x
	}
	for index, balance := range x.Balances {
		if index >= len(y.Balances) || balance != y.Balances[index] {
			return balance.Account, true
		}
	}
	return x.Balances[0].Account, x.Outcome != y.Outcome
}
