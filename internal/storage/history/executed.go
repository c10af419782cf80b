package history

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

const blockLengthSize = 4

// appendExecuted appends blockLength(4) block outcomeCount(4) and one byte for each outcome.
func appendExecuted(buffer []byte, block chain.ExecutedBlock) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(block.Bytes()))), block.Bytes()...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(block.Outcomes)))
	for _, outcome := range block.Outcomes {
		buffer = append(buffer, byte(outcome))
	}
	return buffer
}

// readExecuted reads what appendExecuted wrote. The block keeps the reader's data.
func readExecuted(reader *wire.Reader) chain.ExecutedBlock {
	block, err := chain.DecodeBlock(reader.ReadBytes(reader.ReadCount(1)))
	if err != nil {
		reader.Fail("%w", err)
		return chain.ExecutedBlock{}
	}
	encodedOutcomes := reader.ReadBytes(reader.ReadCount(1))
	executed := chain.ExecutedBlock{Block: block, Outcomes: make([]chain.Outcome, len(encodedOutcomes))}
	for index, outcome := range encodedOutcomes {
		executed.Outcomes[index] = chain.Outcome(outcome)
	}
	if err := validateOutcomes(executed); err != nil {
		reader.Fail("%w", err)
	}
	return executed
}

func validateOutcomes(block chain.ExecutedBlock) error {
	if err := block.CheckOutcomes(); err != nil {
		return err
	}
	for index, outcome := range block.Outcomes {
		if !outcome.IsFinal() {
			return fmt.Errorf("transfer %d at height %d has unknown outcome %d", index, block.Height, outcome)
		}
	}
	return nil
}

// DecodeBlocks decodes the result of History.ReadEncoded, and checks each body and its outcomes
// against its header. The blocks keep data.
func DecodeBlocks(data []byte) (blocks []chain.ExecutedBlock, err error) {
	for len(data) > 0 {
		reader := wire.NewReader(data)
		blocks = append(blocks, readExecuted(&reader))
		data = reader.ReadRest()
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("history entry %d: %w", len(blocks)-1, err)
		}
	}
	return blocks, nil
}

// decodePayloadHeader decodes only the block's header from what appendExecuted wrote.
func decodePayloadHeader(payload []byte) (chain.Header, chain.Hash, error) {
	return chain.DecodeHeader(payload[min(len(payload), blockLengthSize):])
}
