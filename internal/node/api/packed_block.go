package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"runtime"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// transfersPerPart is the number of a block's transfers that are encoded in one turn, and held as JSON at a time.
const transfersPerPart = 1024

// packedBlock is a client.Block that waits for its client. A usual transfer takes about 15 bytes and its optional
// signature here, against 550 as a client.BlockTransfer and JSON. So a slow reader needs little memory.
type packedBlock struct {
	// Block has no Transfers.
	client.Block
	// parts has at least one element, each with up to transfersPerPart transfers.
	parts [][]byte
}

func packTransfers(executed chain.ExecutedBlock, hasSignatures bool) (parts [][]byte) {
	var part []byte
	for index := range executed.Transfers {
		if index > 0 && index%transfersPerPart == 0 {
			parts, part = append(parts, bytes.Clone(part)), part[:0]
		}
		transfer := &executed.Transfers[index]
		for _, number := range [...]uint64{uint64(transfer.From), uint64(transfer.To), transfer.Amount, transfer.Nonce, transfer.Reference, uint64(transfer.OpenedAccount), uint64(executed.Outcomes[index])} {
			part = binary.AppendUvarint(part, number)
		}
		for _, key := range [...]chain.PublicKey{transfer.PublicKey, transfer.SenderKey} {
			if key.IsZero() {
				part = append(part, 0)
			} else {
				part = key.AppendEncoded(append(part, chain.PublicKeySize))
			}
		}
		if hasSignatures {
			part = append(append(part, byte(len(transfer.Signature))), transfer.Signature[:]...)
		} else {
			part = append(part, 0)
		}
	}
	return append(parts, part)
}

// unpackTransfers decodes one part from packTransfers.
func unpackTransfers(part []byte) []client.BlockTransfer {
	readNumber := func() uint64 {
		number, size := binary.Uvarint(part)
		part = part[size:]
		return number
	}
	readBytes := func() (data []byte) {
		size := readNumber()
		data, part = part[:size], part[size:]
		return data
	}
	readKey := func() (key chain.PublicKey) {
		if data := readBytes(); len(data) > 0 {
			key = chain.NewPublicKey([chain.PublicKeySize]byte(data))
		}
		return key
	}
	const minPackedBytes = 10
	transfers := make([]client.BlockTransfer, 0, min(len(part)/minPackedBytes, transfersPerPart))
	for len(part) > 0 {
		var transfer client.BlockTransfer
		payment := chain.Payment{From: uint32(readNumber()), To: uint32(readNumber()), Amount: readNumber(), Nonce: readNumber(), Reference: readNumber()}
		openedAccount := uint32(readNumber())
		transfer.Status, transfer.Reason = describeOutcome(chain.Outcome(readNumber()))
		payment.PublicKey, transfer.SenderKey = readKey(), readKey()
		transfer.Payment, transfer.Kind = describePayment(payment, openedAccount)
		if data := readBytes(); len(data) > 0 {
			transfer.Signature = (*client.Signature)(data)
		}
		transfers = append(transfers, transfer)
	}
	return transfers
}

// writeBlock passes the JSON line of block to write, one part for each turn of the read budget. The slots in
// held count as idle during each write, for as long as all writes of this block have taken.
func (s *Server) writeBlock(block packedBlock, write func([]byte) error, held ...*slot) error {
	block.Transfers = []client.BlockTransfer{}
	line, err := json.Marshal(block.Block)
	if err != nil {
		return err
	}
	const arrayStart = `"transfers":[`
	offset := bytes.Index(line, []byte(arrayStart)) + len(arrayStart)
	prefix, writeTime := line[:offset], time.Duration(0)
	for index, part := range block.parts {
		for _, slot := range held {
			slot.setIdle(false)
		}
		var data []byte
		// Without a deadline the turn cannot fail, which would end the response within a line.
		if _ = s.readBudget.runTurn(context.Background(), func() { data, err = json.Marshal(unpackTransfers(part)) }); err != nil {
			return err
		}
		runtime.Gosched()
		if data = data[:len(data)-1]; index == 0 {
			data = slices.Concat(prefix, data[1:])
		} else {
			data[0] = ','
		}
		if index == len(block.parts)-1 {
			data = append(append(data, line[offset:]...), '\n')
		}
		idleSince := time.Now().Add(-writeTime)
		for _, slot := range held {
			slot.idleSince.Store(&idleSince)
		}
		if err := write(data); err != nil {
			return err
		}
		writeTime = time.Since(idleSince)
	}
	return nil
}
