package message

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

const (
	// datagramCapacity is the number of bytes for transfers and their ages in one datagram.
	datagramCapacity = MaxDatagramSize - HeaderSize - 8 - 8 - 1 - 4
	ageSize          = 2
	// TransfersPerDatagram is the most that one Transfers holds in a datagram, if their encoded sizes add up
	// to at most TransferBytesPerDatagram.
	TransfersPerDatagram     = datagramCapacity / (1 + chain.TransferSize + ageSize)
	TransferBytesPerDatagram = datagramCapacity - TransfersPerDatagram*ageSize
	// MinTransfersPerDatagram transfers fit in a datagram even if all have references, but no keys.
	MinTransfersPerDatagram = TransferBytesPerDatagram / chain.ReferencedTransferSize
	// TransfersPerMessage is the most that it holds on a stream. An Ack that refuses them all fits in a datagram.
	TransfersPerMessage = 512
)

// The bits of a packet's flags.
const (
	delegatedFlag = 1 << iota
	batchFlag
	verdictsFlag
)

// Transfers is a batch on its way to the proposer.
type Transfers struct {
	// Stamp, unless it is 0, asks for an Ack.
	Stamp uint64
	// OmittedBy, unless it is 0, is a proposer that acknowledged the transfers and left them out of a block with room.
	OmittedBy chain.ValidatorID
	// IsDelegated says that the sender is leaving, and asks the receiver to hold them until they are decided.
	IsDelegated bool
	// IsBatch says that a collector has found them all inside their nonce window, so a proposer keeps them together.
	// Only a batch on a stream has Verdicts.
	IsBatch   bool
	Verdicts  []chain.Verdict
	Transfers []chain.Transfer
	// Ages holds the time since each transfer's client first sent it. The encoding saturates at 65 s.
	Ages []time.Duration
}

// AppendEncoded appends the packet's body.
func (t *Transfers) AppendEncoded(buffer []byte, _ int) []byte {
	var flags byte
	for bit, isSet := range [...]bool{t.IsDelegated, t.IsBatch, len(t.Verdicts) > 0} {
		if isSet {
			flags |= 1 << bit
		}
	}
	if buffer = append(appendUint64s(buffer, t.Stamp, uint64(t.OmittedBy)), flags); len(t.Verdicts) > 0 {
		buffer = chain.AppendVerdicts(buffer, t.Verdicts)
	}
	buffer = chain.AppendTransfers(buffer, t.Transfers)
	for _, age := range t.Ages {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(min(age.Milliseconds(), math.MaxUint16)))
	}
	return buffer
}

// ReadTransfers reads what Transfers.AppendEncoded wrote.
func ReadTransfers(reader *wire.Reader) Transfers {
	t := Transfers{Stamp: reader.ReadUint64(), OmittedBy: chain.ValidatorID(reader.ReadUint64())}
	flags := reader.ReadUint8()
	t.IsDelegated, t.IsBatch = flags&delegatedFlag != 0, flags&batchFlag != 0
	if flags&verdictsFlag != 0 {
		t.Verdicts = chain.ReadVerdicts(reader)
	}
	t.Transfers = chain.ReadTransfers(reader)
	if len(t.Transfers) > TransfersPerMessage {
		reader.Fail("%d transfers exceed the limit of %d", len(t.Transfers), TransfersPerMessage)
	}
	t.Ages = make([]time.Duration, len(t.Transfers))
	for i := range t.Ages {
		t.Ages[i] = time.Duration(reader.ReadUint16()) * time.Millisecond
	}
	return t
}

// DelegatesReceiverKey reports whether payload is a Transfers that delegates a transfer with its receiver's key.
// It decodes no transfer of any other payload.
func DelegatesReceiverKey(payload []byte) bool {
	const flagsOffset = HeaderSize + 8 + 8
	reader := wire.NewReader(payload)
	if kind, _ := ReadHeader(&reader); kind != KindTransfers || len(payload) <= flagsOffset || payload[flagsOffset]&delegatedFlag == 0 {
		return false
	}
	return slices.ContainsFunc(ReadTransfers(&reader).Transfers, func(transfer chain.Transfer) bool { return transfer.HasReceiverKey() })
}
